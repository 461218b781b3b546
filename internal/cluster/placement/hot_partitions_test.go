package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// newHotModel returns three one-loop nodes, of which node 1 is overloaded by partitions 1 and up with rates.
func newHotModel(t *testing.T, otherRate float64, rates ...float64) *model {
	m := newModel(t, 3, 0, 16)
	m.runUntilStable()
	m.CanSplitForLoad = true
	m.getNode(1).Loops = []Loop{{IsSaturated: true, IsOverloaded: true}}
	m.getNode(2).Loops, m.getNode(3).Loops = []Loop{{RequestRate: otherRate + 1}}, []Loop{{RequestRate: otherRate}}
	for index, rate := range rates {
		partition := m.getPartition(uint64(index + 1))
		partition.LeaderID, partition.RequestRate, partition.LoadSplitKey = 1, rate, "key"
		m.getNode(1).Loops[0].RequestRate += rate
	}
	return m
}

func TestHotPartitionIsMovedOrSplit(t *testing.T) {
	split := []Action{{Kind: ActionSplit, PartitionID: 1, FromID: 1, ToID: 3, ShiftsLoad: true}}
	testCases := []struct {
		name      string
		rates     []float64
		otherRate float64
		change    func(*model)
		expected  []Action
	}{
		{name: "one partition", rates: []float64{1000}, expected: split},
		{name: "two partitions", rates: []float64{600, 400}, expected: []Action{{Kind: ActionTransferLeader, PartitionID: 1, FromID: 1, ToID: 3, ShiftsLoad: true}}},
		{name: "pinned leaders", rates: []float64{600, 400}, change: func(m *model) { m.getPartition(1).IsPinned, m.getPartition(2).IsPinned = true, true }, expected: split},
		{name: "no spare capacity", rates: []float64{1000}, otherRate: 800},
		{name: "no split key", rates: []float64{1000}, change: func(m *model) { m.getPartition(1).LoadSplitKey = "" }},
		{name: "no budget", rates: []float64{1000}, change: func(m *model) { m.CanSplitForLoad = false }},
		{name: "stale sample", rates: []float64{1000}, change: func(m *model) { m.getNode(1).HasStaleLoad = true }},
		{name: "short overload", rates: []float64{1000}, change: func(m *model) { m.getNode(1).Loops[0].IsOverloaded = false }},
		{name: "degraded peers", rates: []float64{1000}, change: func(m *model) { m.getNode(2).IsDegraded, m.getNode(3).IsDegraded = true, true }},
		{name: "balancing turned off", rates: []float64{1000}, change: func(m *model) { m.settings.BalanceAfter = time.Hour }},
		{name: "even load on many loops", rates: []float64{1000}, change: func(m *model) { m.getNode(2).Loops = slices.Repeat([]Loop{{RequestRate: 1000}}, 15) }},
	}
	for _, testCase := range testCases {
		m := newHotModel(t, testCase.otherRate, testCase.rates...)
		if testCase.change != nil {
			testCase.change(m)
		}
		actual := slices.DeleteFunc(Plan(m.State, m.settings), func(action Action) bool { return action.IsBalancing })
		for index, action := range actual {
			if action.LoadSplit != nil {
				actual[index].ToID, actual[index].LoadSplit = selectChildLeader(action, 17), nil
			}
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the plan is %+v, expected %+v", testCase.name, actual, testCase.expected)
		}
	}
}

func TestLoadThatKeepsMovingExhaustsSplitBudget(t *testing.T) {
	const nodeCount, hourCount = 3, 3
	m, history, splitCount := newModel(t, nodeCount, 0, 1), newTracker(DefaultSettings()), 0
	for now := time.Duration(0); now < hourCount*time.Hour; now += 5 * time.Second {
		observed := m.buildObservation(now)
		for _, report := range observed.reports {
			report.LoopLoads = []*api.LoopLoad{{}}
		}
		observed.reports[m.getPartition(1).LeaderID].LoopLoads = []*api.LoopLoad{{
			Saturation: 1, RequestsPerSecond: 1000, Partitions: []*api.PartitionLoad{{PartitionId: 1, RangeGeneration: 1, RequestsPerSecond: 1000, SplitKey: []byte("key")}},
		}}
		for _, action := range history.listDueActions(observed) {
			history.recordResult(action, nil, now)
			splitCount++
		}
	}
	if expected := nodeCount * (maxLoadSplitsPerNode + hourCount); splitCount < expected-1 || splitCount > expected {
		t.Errorf("%d hours caused %d splits, expected %d", hourCount, splitCount, expected)
	}
}

func TestChildGoesToNodeWithRoomOnItsLoop(t *testing.T) {
	action := Action{PartitionID: 1, FromID: 1, LoadSplit: &LoadSplit{ChildRate: 500, Candidates: []Node{
		{ID: 1, Loops: []Loop{{RequestRate: 100}, {RequestRate: 1000, IsSaturated: true}}},
		{ID: 2, Loops: []Loop{{RequestRate: 200}, {RequestRate: 600}}},
		{ID: 3, Loops: []Loop{{RequestRate: 900}, {RequestRate: 300}}},
	}}}
	for childID, expected := range map[uint64]uint64{2: 1, 3: 3} {
		if actual := selectChildLeader(action, childID); actual != expected {
			t.Errorf("partition %d goes to node %d, expected %d", childID, actual, expected)
		}
	}
}
