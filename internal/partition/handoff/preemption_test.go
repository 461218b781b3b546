package handoff

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
)

// newOverloadedNode returns a drained node whose requests queue, and its count of executed ones.
func newOverloadedNode(t *testing.T, isStarved bool) (n *testNode, requestCount *int) {
	n, requestCount = newTestNode(), new(int)
	n.view[leaderID] = liveness.Peer{IsReachable: true, IsDraining: true, IsStarved: isStarved}
	var executeRequest func()
	executeRequest = func() {
		*requestCount++
		n.now += time.Millisecond
		n.loop.Schedule(eventloop.ClassStarted, executeRequest)
	}
	for range 2 * maxRequestDelay / time.Millisecond {
		n.loop.Schedule(eventloop.ClassStarted, executeRequest)
	}
	n.runUntil(t, func() bool { return n.loop.GetClassDelay(eventloop.ClassStarted) > maxRequestDelay })
	return n, requestCount
}

func TestCopiesOfStarvedNodePreemptRequests(t *testing.T) {
	const leaderCount, chunkCount = 10, 20
	for _, isStarved := range []bool{false, true} {
		n, requestCount := newOverloadedNode(t, isStarved)
		for range leaderCount {
			n.addLeader(chunkCount).switcher.StartSwitch(targetID)
		}
		n.runUntil(t, func() bool { return n.leaders[0].switcher.IsSealed() })
		require.Equal(t, isStarved, n.scheduler.IsPreempting())
		*requestCount = 0
		for _, l := range n.leaders {
			n.runUntil(t, l.switcher.IsSealed)
			l.switcher.EndSwitch()
		}
		require.Equal(t, isStarved, *requestCount < leaderCount, "%d requests have run", *requestCount)
		require.False(t, n.scheduler.IsPreempting())
	}
}

func TestRequestsRunWhilePreemptingCopyWaitsForItsTarget(t *testing.T) {
	n, requestCount := newOverloadedNode(t, true)
	l := n.addLeader(10 * preemptionWindowChunks)
	l.switcher.StartSwitch(targetID)
	n.runUntil(t, n.scheduler.IsPreempting)
	l.isSilent, l.chunks, *requestCount = true, nil, 0
	n.runUntil(t, func() bool { return *requestCount > 100 })
	require.LessOrEqual(t, len(l.chunks), preemptionWindowChunks)
	n.runUntil(t, func() bool { return !l.switcher.IsActive() })
	require.False(t, n.scheduler.IsPreempting())
}

func TestPreemptingLeaderParksFirstRequests(t *testing.T) {
	n, _ := newOverloadedNode(t, true)
	l := n.addLeader(10 * preemptionWindowChunks)
	l.switcher.StartSwitch(targetID)
	newStatement := func(epoch uint64) *api.Request {
		return &api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: &api.TransactionHeader{Epoch: epoch}}}}
	}
	require.True(t, l.switcher.AdmitRequest(newStatement(0)))
	n.runUntil(t, n.scheduler.IsPreempting)
	require.False(t, l.switcher.AdmitRequest(newStatement(0)))
	require.True(t, l.switcher.AdmitRequest(newStatement(1)))
}

func TestLastingOverloadStartsPreemptionWithoutStarvation(t *testing.T) {
	n, _ := newOverloadedNode(t, false)
	var repeatRequest func()
	repeatRequest = func() { n.loop.Schedule(eventloop.ClassStarted, repeatRequest) }
	for range minOverloadBacklog {
		repeatRequest()
	}
	n.addLeader(100_000).switcher.StartSwitch(targetID)
	startTime := n.now
	n.runUntil(t, n.scheduler.IsPreempting)
	require.InDelta(t, minOverloadDuration, n.now-startTime, float64(minOverloadDuration/10))
}

func TestLongPreemptionAdmitsFirstRequestsOfQueuedPartitions(t *testing.T) {
	n, _ := newOverloadedNode(t, true)
	var last *testLeader
	for range 50 {
		last = n.addLeader(100_000)
		last.switcher.StartSwitch(targetID)
	}
	request := &api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: &api.TransactionHeader{}}}}
	n.runUntil(t, n.scheduler.IsPreempting)
	require.False(t, last.switcher.AdmitRequest(request))
	endTime := n.now + time.Second
	n.runUntil(t, func() bool { return n.now > endTime })
	require.True(t, n.scheduler.IsPreempting())
	require.True(t, last.switcher.AdmitRequest(request))
}
