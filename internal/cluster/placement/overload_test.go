package placement

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

func TestLeadersLeaveOverloadedNodeAndStayAway(t *testing.T) {
	const nodeCount, leadersPerNode, commitRate = 9, 50, 30
	testCases := []struct {
		name string
		// The capacities of node 1 and of the others are in leaders.
		firstCapacity, otherCapacity int
		minLeaders, maxLeaders       int
	}{
		{"one slow node", 35, 70, 25, 40},
		{"all overloaded", 35, 35, leadersPerNode - 2, leadersPerNode + 2},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			m, history := newModel(t, nodeCount, 3, nodeCount*leadersPerNode), newTracker(DefaultSettings())
			for index := range m.Partitions {
				m.Partitions[index].CommitRate = commitRate
			}
			shedCounts, transferCount := map[uint64]uint64{}, 0
			for now := time.Duration(0); now < 30*time.Minute; now += 5 * time.Second {
				observed := m.buildObservation(now)
				for id, report := range observed.reports {
					capacity := testCase.otherCapacity
					if id == 1 {
						capacity = testCase.firstCapacity
					}
					// Clients retry, so each payment past the capacity is refused three times.
					shedCounts[id] += uint64(5 * 3 * commitRate * max(len(report.Replicas)-capacity, 0))
					report.Counters = map[string]uint64{metrics.RequestsShed.GetName(): shedCounts[id]}
				}
				if actual := len(observed.reports[1].Replicas); now > 3*time.Minute && (actual < testCase.minLeaders || actual > testCase.maxLeaders) {
					t.Fatalf("node 1 has %d leaders after %v, expected %d to %d", actual, now, testCase.minLeaders, testCase.maxLeaders)
				}
				for _, action := range history.listDueActions(observed) {
					m.applyAction(action)
					transferCount++
				}
			}
			if transferCount > leadersPerNode/2 {
				t.Errorf("%d leaders moved, expected at most %d", transferCount, leadersPerNode/2)
			}
		})
	}
}
