package placement

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

func TestSaturatedNodeLosesLeadersWithoutBalancingDelay(t *testing.T) {
	const partitionCount = 12
	testCases := []struct {
		name          string
		saturation    float64
		balanceAfter  time.Duration
		laggingVoters []uint64
		expected      [3]int
	}{
		{name: "saturated", saturation: 1, balanceAfter: time.Minute, expected: [3]int{6, 3, 3}},
		{name: "lagging third voter", saturation: 1, balanceAfter: time.Minute, laggingVoters: []uint64{3}, expected: [3]int{9, 3, 0}},
		{name: "spare capacity", saturation: 0.1, balanceAfter: time.Minute, expected: [3]int{partitionCount, 0, 0}},
		{name: "balancing turned off", saturation: 1, balanceAfter: time.Hour, expected: [3]int{partitionCount, 0, 0}},
	}
	for _, testCase := range testCases {
		settings := DefaultSettings()
		settings.BalanceAfter = testCase.balanceAfter
		m, history := newModel(t, 3, 0, partitionCount), newTracker(settings)
		for index := range m.Partitions {
			m.Partitions[index].LeaderID = 1
		}
		for now := time.Duration(0); now < 3*time.Second; now += time.Second {
			observed := m.buildObservation(now)
			observed.reports[1].Counters = map[string]uint64{metrics.SaturatedMicroseconds.GetName(): uint64(testCase.saturation * float64(now.Microseconds()))}
			for _, report := range observed.reports {
				for _, replica := range report.Replicas {
					replica.LaggingVoters = testCase.laggingVoters
				}
			}
			for _, action := range history.listDueActions(observed) {
				m.applyAction(action)
			}
		}
		var actual [3]int
		for id := range uint64(partitionCount) {
			actual[m.getPartition(id+1).LeaderID-1]++
		}
		if actual != testCase.expected {
			t.Errorf("%s: the nodes have %v leaders, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
