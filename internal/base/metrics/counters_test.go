package metrics

import (
	"testing"
	"time"
)

func TestEveryEventHasItsOwnName(t *testing.T) {
	counts := new(Counters).Snapshot()
	if _, hasEmptyName := counts[""]; hasEmptyName || len(counts) != int(eventCount)+2*(len(CommitLatencyBounds)+1) {
		t.Errorf("names are %q, expected a distinct one for each event", eventNames)
	}
}

func TestLatencyBoundIsInclusive(t *testing.T) {
	for latency, expected := range map[time.Duration]int{0: 0, CommitLatencyBounds[1]: 1, CommitLatencyBounds[1] + 1: 2, time.Hour: len(CommitLatencyBounds)} {
		var counters Counters
		counters.ObserveCommitLatency(latency)
		if counters.Snapshot()[GetCommitLatencyName(expected)] != 1 {
			t.Errorf("latency %v is not in bucket %d", latency, expected)
		}
	}
}
