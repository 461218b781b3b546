package admission

import (
	"maps"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
)

const (
	// A connection is throttled after minUnusedGrantCount grants that span minUnusedDuration, without
	// a request that used a permit. That is twice the wait of a fresh call for another loop's permit.
	// One grant from a long queue suffices if the connection had not used the loop recently.
	minUnusedGrantCount = 3
	minUnusedDuration   = time.Second
	// throttledGrantInterval is the time between the single permits of a throttled connection. It
	// answers maxPendingAcquireCount requests within api.MaxPermitRequestDelay.
	throttledGrantInterval = 250 * time.Millisecond
)

// unusedGrants describes the grants to one connection since it last used a permit.
type unusedGrants struct {
	count               int
	firstTime, lastTime time.Duration
	// isNewInLongQueue is set if the clientCounter lacked the connection at a grant from a long queue.
	isNewInLongQueue bool
	// requests are the unanswered AcquirePermits of a throttled connection, oldest first.
	requests []acquireRequest
}

func (g unusedGrants) isThrottled() bool {
	return g.isNewInLongQueue || g.count >= minUnusedGrantCount && g.lastTime-g.firstTime >= minUnusedDuration
}

// grantUsage keeps connections that do not use their permits out of the queues and the window of
// a loop. Enough of them would otherwise make an idle loop appear overloaded.
type grantUsage struct {
	unusedByConnection map[env.Sender]unusedGrants
	// purgeTime is when connections without a recent grant, which may be closed, are next removed.
	purgeTime time.Duration
}

func (u *grantUsage) recordGrant(connection env.Sender, isNewInLongQueue bool, now time.Duration) {
	if u.unusedByConnection == nil {
		u.unusedByConnection = map[env.Sender]unusedGrants{}
	}
	if now >= u.purgeTime {
		u.purgeTime = now + api.IdleTimeout
		maps.DeleteFunc(u.unusedByConnection, func(_ env.Sender, grants unusedGrants) bool {
			return len(grants.requests) == 0 && now-grants.lastTime > api.IdleTimeout
		})
	}
	grants := u.unusedByConnection[connection]
	if grants.count == 0 {
		grants.firstTime = now
	}
	grants.isNewInLongQueue = grants.isNewInLongQueue || isNewInLongQueue
	grants.count, grants.lastTime = grants.count+1, now
	u.unusedByConnection[connection] = grants
}

// RecordPermitUse ends the throttling of client, which has sent a request with a permit.
func (w *Window) RecordPermitUse(client env.Sender) {
	connection := env.GetConnection(client)
	if grants, hasGrants := w.usage.unusedByConnection[connection]; hasGrants {
		delete(w.usage.unusedByConnection, connection)
		for _, request := range grants.requests {
			w.queueAcquire(request)
		}
	}
}

// throttleAcquire takes over c if its connection is throttled.
func (w *Window) throttleAcquire(c acquireRequest) (isThrottled bool) {
	connection := c.source.connection
	grants := w.usage.unusedByConnection[connection]
	if !grants.isThrottled() {
		return false
	}
	if len(grants.requests) >= maxPendingAcquireCount {
		c.Respond(&api.Response{})
		return true
	}
	if len(grants.requests) == 0 {
		w.scheduleThrottledGrant(connection)
	}
	grants.requests = append(grants.requests, c)
	w.usage.unusedByConnection[connection] = grants
	return true
}

// scheduleThrottledGrant gives connection a permit with which it can end its throttling.
func (w *Window) scheduleThrottledGrant(connection env.Sender) {
	w.loop.After(throttledGrantInterval, func() {
		grants := w.usage.unusedByConnection[connection]
		if len(grants.requests) == 0 {
			return
		}
		grants.requests[0].Respond(&api.Response{GrantedPermitCount: 1})
		if grants.requests, grants.lastTime = grants.requests[1:], w.loop.Now(); len(grants.requests) > 0 {
			w.scheduleThrottledGrant(connection)
		}
		w.usage.unusedByConnection[connection] = grants
	})
}
