package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// permitRequester is a connection that counts its unanswered AcquirePermits and its permits.
type permitRequester struct {
	grantCounter
	pendingCount int
}

func (r *permitRequester) Send(message proto.Message) {
	r.grantCounter.Send(message)
	r.pendingCount--
}

// idleLoop is the window of a loop without work, on a manual clock.
type idleLoop struct {
	permits *Window
	now     time.Duration
}

func newIdleLoop() *idleLoop {
	l := &idleLoop{}
	w := NewWindow(eventloop.New(func() time.Duration { return l.now }, func() {}), &metrics.Counters{}, testPermitCount, 1)
	w.loop.SetEndTurn(w.GrantPermits)
	l.permits = w
	return l
}

func (l *idleLoop) acquirePermits(requester *permitRequester, count uint32) {
	requester.pendingCount++
	body := &api.Request_AcquirePermits{AcquirePermits: &api.AcquirePermits{Count: count}}
	l.permits.HandleAcquire(testCall{requester, &api.Request{Id: 1, Body: body}}, requester)
}

// runFor keeps the most requests pending that a loop accepts of each of requesters.
func (l *idleLoop) runFor(duration time.Duration, requesters ...*permitRequester) {
	for endTime := l.now + duration; l.now < endTime; l.now += time.Millisecond {
		for _, requester := range requesters {
			for range maxPendingAcquireCount - requester.pendingCount {
				l.acquirePermits(requester, math.MaxUint32)
			}
		}
		l.permits.loop.RunTurn()
	}
}

func TestHundredsOfConnectionsWithUnusedPermitsLeaveWindowFree(t *testing.T) {
	for hasUsedLoop, duration := range map[bool]time.Duration{false: 500 * time.Millisecond, true: 3 * time.Second} {
		l, requesters := newIdleLoop(), make([]*permitRequester, 500)
		for index := range requesters {
			if requesters[index] = (&permitRequester{}); hasUsedLoop {
				l.permits.clients.recordCall(requesters[index], 0)
			}
		}
		l.runFor(duration, requesters...)
		other := &permitRequester{}
		l.acquirePermits(other, testPermitCount/2)
		l.runFor(time.Millisecond, requesters...)
		require.EqualValues(t, testPermitCount/2, other.grantedCount, "permits after %v", duration)
	}
}

func TestUseOfPermitEndsThrottling(t *testing.T) {
	l, requester := newIdleLoop(), &permitRequester{}
	l.permits.clients.recordCall(requester, 0)
	l.runFor(2*minUnusedDuration, requester)
	requester.grantedCount = 0
	l.runFor(2*throttledGrantInterval, requester)
	require.EqualValues(t, 2, requester.grantedCount)

	l.permits.RecordPermitUse(requester)
	l.runFor(time.Millisecond)
	require.Greater(t, requester.grantedCount, uint32(testPermitCount/2))
}

func TestFullLoopAnswersRequestForNoPermitsAtOnce(t *testing.T) {
	l, requester := newIdleLoop(), &permitRequester{}
	l.permits.proposalCount = testPermitCount
	l.acquirePermits(requester, 0)
	require.Zero(t, requester.pendingCount)
}

// The transactions of requester hold their permits while they wait for those of other loops.
func TestIdleLoopDoesNotThrottleNewClient(t *testing.T) {
	l, requester := newIdleLoop(), &permitRequester{}
	for index := range 10 {
		l.acquirePermits(requester, testPermitCount)
		l.runFor(5 * targetLoopDelay)
		require.Zero(t, requester.pendingCount, "unanswered requests after request %d", index)
	}
}
