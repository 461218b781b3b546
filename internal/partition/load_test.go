package partition

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/eventloop"
	"github.com/handoffdb/handoffdb/internal/liveness"
	"github.com/handoffdb/handoffdb/internal/txn"
)

func TestBacklogIsQueuedOnlyAfterPeerFails(t *testing.T) {
	const queueDelay = 5 * maxQueueDelay
	testCases := []struct {
		name     string
		peer     liveness.Peer
		duration time.Duration
		expected txn.Load
	}{
		{"failed peer", liveness.Peer{}, backlogDuration / 2, txn.LoadNormal},
		{"degraded peer", liveness.Peer{IsReachable: true, IsDegraded: true}, backlogDuration / 2, txn.LoadNormal},
		{"draining peer", liveness.Peer{IsReachable: true, IsDraining: true}, backlogDuration / 2, txn.LoadHigh},
		{"lasting overload", liveness.Peer{}, 2 * backlogDuration, txn.LoadHigh},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var now time.Duration
			var actual txn.Load
			h := &host{view: liveness.View{2: {IsReachable: true}}}
			h.Loop = eventloop.New(func() time.Duration { return now }, func() {})
			(&Set{hosts: []*host{h}}).SetView(liveness.View{2: testCase.peer})
			for now < testCase.duration {
				h.Loop.RunTurn()
				for range minBacklog {
					h.Loop.Post(func() { actual = h.getLoad() })
				}
				now += queueDelay
			}
			if actual != testCase.expected {
				t.Errorf("the load is %d after %v of queueing for %v, expected %d", actual, testCase.duration, queueDelay, testCase.expected)
			}
		})
	}
}
