package partition

import (
	"testing"
	"time"
)

// saturateDetector reports a saturated loop whose stale queue grows by growth calls per turn. It
// returns the time until the overload is lasting, or maxDuration.
func saturateDetector(d *overloadDetector, growth int, maxDuration time.Duration) time.Duration {
	startTime := d.updateTime
	for count := 50_000; !d.isLasting && d.updateTime-startTime < maxDuration; count += growth {
		d.recordStaleQueue(uint32(count))
		d.recordTurn(d.updateTime+targetLoopDelay, true, true, false)
	}
	return (d.updateTime - startTime).Round(maxGrantInterval)
}

func TestBacklogOfStallIsLastingOverloadOnlyIfItKeepsGrowing(t *testing.T) {
	const maxDuration = time.Minute
	testCases := []struct {
		name                                    string
		proposalLatency, idleDuration, expected time.Duration
		growth                                  int
	}{
		{name: "no stall", proposalLatency: maxBaseLatency, growth: 1, expected: overloadDuration},
		{name: "earlier stall", proposalLatency: time.Second, idleDuration: time.Second, growth: 1, expected: overloadDuration},
		{name: "growing backlog", proposalLatency: time.Second, growth: 1, expected: catchUpDuration},
		{name: "shrinking backlog", proposalLatency: time.Second, growth: -1, expected: maxDuration},
	}
	for _, testCase := range testCases {
		d := &overloadDetector{}
		if d.recordProposal(testCase.proposalLatency); testCase.idleDuration > 0 {
			d.recordTurn(testCase.idleDuration, false, false, false)
		}
		if actual := saturateDetector(d, testCase.growth, maxDuration); actual != testCase.expected {
			t.Errorf("%s: stale calls could wait for %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
