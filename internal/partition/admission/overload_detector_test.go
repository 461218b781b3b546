package admission

import (
	"testing"
	"time"
)

func TestBacklogOfStallIsLastingOverloadOnlyIfItKeepsGrowing(t *testing.T) {
	const permitRate, staleCount, pauseTime, maxDuration = 10_000, 20_000, time.Hour, time.Minute
	testCases := []struct {
		name                   string
		isStall                bool
		freshCount             int
		idleDuration, expected time.Duration
	}{
		{name: "planned switch", freshCount: permitRate, expected: overloadDuration},
		{name: "earlier stall", isStall: true, idleDuration: maxStaleInterval, freshCount: permitRate, expected: overloadDuration},
		{name: "stall and excess", isStall: true, freshCount: permitRate, expected: stallSlowdown * overloadDuration},
		{name: "stall at the capacity", isStall: true, freshCount: permitRate / 100, expected: maxDuration},
	}
	for _, testCase := range testCases {
		backlog := &permitBacklog{freshCount: testCase.freshCount, staleCount: staleCount, permitRate: permitRate}
		backlog.recordPause(pauseTime, testCase.isStall)
		d, startTime := &overloadDetector{}, pauseTime+testCase.idleDuration
		for now := startTime; !d.isLasting && now-startTime <= maxDuration; now += targetLoopDelay {
			backlog.recordTurn(now, false, true)
			d.recordTurn(now, true, false, true, backlog)
		}
		if actual := (d.updateTime - startTime).Round(maxGrantInterval); actual != testCase.expected {
			t.Errorf("%s: stale calls could wait for %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
