package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

const testPermitCount = 64

// runLogBoundLoad keeps the window of a loop full for 5 minutes. The processor is free, and the
// log applies ratePerSecond proposals, none before baseLatency. It returns the rate and the
// highest latency of the last second.
func runLogBoundLoad(ratePerSecond int, baseLatency time.Duration) (appliedCount int, maxLatency time.Duration) {
	const duration = 5 * time.Minute
	var now time.Duration
	w := &Window{loop: eventloop.New(func() time.Duration { return now }, func() {}), metrics: &metrics.Counters{}, minSize: testPermitCount}
	w.loop.SetEndTurn(w.GrantPermits)
	var proposalTimes []time.Duration
	for ; now < duration; now += time.Millisecond {
		w.loop.RunTurn()
		for count := 0; count < ratePerSecond/1000 && len(proposalTimes) > 0 && now-proposalTimes[0] >= baseLatency; count++ {
			if w.RecordApply(proposalTimes[0]); now >= duration-time.Second {
				appliedCount, maxLatency = appliedCount+1, max(maxLatency, now-proposalTimes[0])
			}
			proposalTimes = proposalTimes[1:]
		}
		for w.getFreeCount() > 0 {
			w.queuedCount.Add(1)
			w.RecordDequeue(&api.Request{Permit: api.Permit_PERMIT_GRANTED})
			w.proposalCount++
			proposalTimes = append(proposalTimes, now)
		}
	}
	return appliedCount, maxLatency
}

func TestWindowFollowsRateAndLatencyOfLog(t *testing.T) {
	const maxLatency = 400 * time.Millisecond
	for _, rate := range []int{1000, 10_000} {
		for _, baseLatency := range []time.Duration{time.Millisecond, 150 * time.Millisecond} {
			if actualRate, actualLatency := runLogBoundLoad(rate, baseLatency); actualRate < rate*9/10 || actualLatency > maxLatency {
				t.Errorf("a log of %d/s and %v applied %d/s within %v, expected at least 90%% within %v", rate, baseLatency, actualRate, actualLatency, maxLatency)
			}
		}
	}
}

func TestOverloadedLoopRefusesOnlyNewWorkWithoutGrant(t *testing.T) {
	newCommit := func(permit api.Permit, sequence uint64) *api.Request {
		header := &api.TransactionHeader{Started: true, Sequence: sequence}
		return &api.Request{Permit: permit, Body: &api.Request_Commit{Commit: &api.Commit{Header: header, Participants: []uint64{1, 2}}}}
	}
	newStatement := func(isStarted bool) *api.Request {
		return &api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: &api.TransactionHeader{Started: isStarted}}}}
	}
	testCases := []struct {
		name     string
		request  *api.Request
		expected bool
	}{
		{"assumed permit", newCommit(api.Permit_PERMIT_ASSUMED, 1), true},
		{"granted permit", newCommit(api.Permit_PERMIT_GRANTED, 1), false},
		{"resent request", newCommit(api.Permit_PERMIT_EXEMPT, 1), false},
		{"one-shot commit of an older client", newCommit(api.Permit_PERMIT_UNSPECIFIED, 2), true},
		{"commit after statements of an older client", newCommit(api.Permit_PERMIT_UNSPECIFIED, 3), false},
		{"first statement of an older client", newStatement(false), true},
		{"later statement of an older client", newStatement(true), false},
	}
	for _, testCase := range testCases {
		w := &Window{minSize: testPermitCount, proposalCount: burstFactor * testPermitCount}
		if w.IsOverloaded(testCase.request) {
			t.Errorf("%s: refused within the burst allowance", testCase.name)
		}
		w.proposalCount += testPermitCount
		if actual := w.IsOverloaded(testCase.request); actual != testCase.expected {
			t.Errorf("%s: IsOverloaded() = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestClientsShareAssumedPermits(t *testing.T) {
	type connection struct {
		env.Sender
		index int
	}
	for clientCount, expected := range map[int]uint32{1: testPermitCount, 3: testPermitCount, 19: 10, 3000: 1} {
		w := &Window{minSize: testPermitCount}
		for index := range 2 * clientCount {
			w.clients.recordCall(connection{index: index % clientCount}, time.Second)
		}
		var response api.Response
		if w.DescribeWindow(&api.Request{}, &response); response.FreePermitCount != expected {
			t.Errorf("each of %d clients may assume %d permits, expected %d", clientCount, response.FreePermitCount, expected)
		}
	}
}
