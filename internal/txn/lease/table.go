package lease

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// maxTickGap bounds how far the clock runs past a Tick. It is twice the interval of the ticks.
const maxTickGap = 200 * time.Millisecond

// Key identifies a transaction in the renewals of its session. It is zero for one without a session.
type Key struct{ SessionID, Number uint64 }

// HasSession reports whether a renewal can name k.
func (k Key) HasSession() bool { return k.SessionID != 0 }

// renewal is the latest of one session.
type renewal struct {
	sequence    uint64
	arrivalTime time.Duration
	clientName  string
	// bounds holds the start and the end of each range of driven numbers.
	bounds []uint64
}

// Table holds the leases of one node. Its methods take the node's monotonic time as now. The zero
// value is ready for use, and it is safe for concurrent use.
type Table struct {
	RoundTrips RoundTrips
	pauses     readPauses

	// The clock is now - pauseDuration, and at most maxTime unless that is 0.
	pauseDuration, maxTime atomic.Int64
	// sweepTime belongs to Tick.
	sweepTime time.Duration

	mutex             sync.RWMutex
	renewalsBySession map[uint64]renewal
}

// GetTime returns the time on the Table's clock.
func (t *Table) GetTime(now time.Duration) time.Duration {
	maxTime := time.Duration(t.maxTime.Load())
	if now -= time.Duration(t.pauseDuration.Load()); maxTime != 0 {
		return min(now, maxTime)
	}
	return now
}

// Tick lets the clock run on, and forgets the expired leases. The calls must not overlap.
func (t *Table) Tick(now time.Duration) {
	tickTime := t.GetTime(now)
	t.pauseDuration.Store(int64(now - tickTime))
	t.maxTime.Store(int64(tickTime + maxTickGap))
	if tickTime-t.sweepTime < api.LeaseTimeout {
		return
	}
	t.sweepTime = tickTime
	t.RoundTrips.sweepSessions(now)
	t.pauses.sweepPauses(tickTime)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.renewalsBySession, func(id uint64, r renewal) bool { return t.GetSilence(id, r.arrivalTime, now) > api.IdleTimeout })
}

// RenewLease records a valid request, unless a later one has overtaken it.
func (t *Table) RenewLease(request *api.RenewLease, clientName string, now time.Duration) {
	bounds := slices.Clone(request.RangeBounds)
	for index := 1; index < len(bounds); index++ {
		bounds[index] += bounds[index-1]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.renewalsBySession == nil {
		t.renewalsBySession = map[uint64]renewal{}
	}
	if request.Sequence > t.renewalsBySession[request.SessionId].sequence {
		t.renewalsBySession[request.SessionId] = renewal{request.Sequence, t.GetTime(now), clientName, bounds}
	}
}

// GetRenewalAge returns the silence since the latest renewal of key's session, if that names key.
func (t *Table) GetRenewalAge(key Key, now time.Duration) (age time.Duration, isNamed bool) {
	t.mutex.RLock()
	latest := t.renewalsBySession[key.SessionID]
	t.mutex.RUnlock()
	// An odd count of bounds is at or below a number inside a range.
	boundCount, _ := slices.BinarySearch(latest.bounds, key.Number+1)
	return t.GetSilence(key.SessionID, latest.arrivalTime, now), boundCount%2 == 1
}

// GetClientName describes the sender of the latest renewal of key's session, or returns "".
func (t *Table) GetClientName(key Key) string {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.renewalsBySession[key.SessionID].clientName
}
