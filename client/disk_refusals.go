package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// diskFullSettleTimeout bounds the status query after the refusal of a detached commit
	// without statements. An exhausted home may postpone that query until space is freed.
	diskFullSettleTimeout = 250 * time.Millisecond
	// diskRefusalDuration is how long a home is expected to repeat a refusal.
	diskRefusalDuration = 10 * time.Second
)

// diskRefusals holds the homes that have recently refused a first detached statement for a full disk.
type diskRefusals struct {
	mutex sync.Mutex
	// expiryTimesByHomeID holds monotonic times.
	expiryTimesByHomeID map[uint64]time.Duration
}

func (r *diskRefusals) hasRefusal(homeID uint64, now time.Duration) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return now < r.expiryTimesByHomeID[homeID]
}

func (r *diskRefusals) addRefusal(homeID uint64, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.expiryTimesByHomeID == nil {
		r.expiryTimesByHomeID = make(map[uint64]time.Duration)
	}
	r.expiryTimesByHomeID[homeID] = now + diskRefusalDuration
}

// exchangeDetachedStatement is exchangeWithParticipants, but sends a first statement to the other
// participants only after the home's answer if a refusal is likely. They would keep the locks of a
// refused statement until the timeout, since only the home may abort it.
func (t *Txn) exchangeDetachedStatement(ctx context.Context) error {
	c, home := t.client, t.participants[0]
	if home.epoch != 0 {
		return t.exchangeWithParticipants(ctx)
	}
	t.awaitsHome = c.diskRefusals.hasRefusal(home.span.Id, c.platform.GetMonotonicTime())
	err := t.exchangeWithParticipants(ctx)
	if router.IsDiskFull(home.call.Err) {
		c.diskRefusals.addRefusal(home.span.Id, c.platform.GetMonotonicTime())
	}
	return err
}

// getSettleDeadline returns the monotonic deadline of the status query that follows reason, or 0 for none.
func (t *Txn) getSettleDeadline(reason error) time.Duration {
	if t.isDetached() && t.participants[0].epoch == 0 && errors.Is(reason, ErrDiskFull) {
		return t.client.platform.GetMonotonicTime() + diskFullSettleTimeout
	}
	return 0
}
