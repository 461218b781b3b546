package placement

import (
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// minOverloadDuration adds to the second or two that a loop needs to count as saturated.
	minOverloadDuration = time.Second
	// staleLoadDuration is the window of a node's sample.
	staleLoadDuration = 2 * time.Second
	// loadSplitRetryInterval spaces the attempts on a partition whose load split has failed.
	loadSplitRetryInterval = 5 * time.Second
	// Partitions never merge, so load that keeps moving must not keep splitting them. The cluster
	// has a budget of maxLoadSplitsPerNode, and regains one split per node in each loadSplitInterval.
	maxLoadSplitsPerNode, loadSplitInterval = 4, time.Hour
)

// loadTracker holds the history behind the decisions of planHotPartitions.
type loadTracker struct {
	saturationTimes map[loopID]time.Duration
	// shiftTimes holds, by node ID, when an action with ShiftsLoad last ended.
	shiftTimes map[uint64]time.Duration
	// usedBudget is the number of load splits that were not yet regained at budgetTime.
	usedBudget float64
	budgetTime time.Duration
}

type loopID struct {
	nodeID uint64
	index  int
}

// addLoads sets the fields of state that come from the nodes' samples.
func (t *loadTracker) addLoads(state *State, observed observation) {
	previousTimes := t.saturationTimes
	t.saturationTimes = map[loopID]time.Duration{}
	maps.DeleteFunc(t.shiftTimes, func(_ uint64, shiftTime time.Duration) bool { return observed.time-shiftTime >= staleLoadDuration })
	for index := range state.Nodes {
		n := &state.Nodes[index]
		_, n.HasStaleLoad = t.shiftTimes[n.ID]
		for loopIndex, load := range observed.reports[n.ID].GetLoopLoads() {
			isOverloaded := load.IsSaturated() && continueTimer(previousTimes, t.saturationTimes, loopID{n.ID, loopIndex}, observed.time) >= minOverloadDuration
			n.Loops = append(n.Loops, Loop{RequestRate: load.RequestsPerSecond, IsSaturated: load.IsSaturated(), IsOverloaded: isOverloaded})
			for _, sampled := range load.Partitions {
				if partition := state.findPartition(sampled.PartitionId); partition != nil && partition.LeaderID == n.ID && partition.RangeGeneration == sampled.RangeGeneration {
					partition.RequestRate, partition.LoadSplitKey = sampled.RequestsPerSecond, string(sampled.SplitKey)
				}
			}
		}
	}
	nodeCount := float64(len(observed.reports))
	t.usedBudget = max(t.usedBudget-nodeCount*(observed.time-t.budgetTime).Seconds()/loadSplitInterval.Seconds(), 0)
	t.budgetTime, state.CanSplitForLoad = observed.time, t.usedBudget+1 <= maxLoadSplitsPerNode*nodeCount
}

// recordShift takes an action with ShiftsLoad that has ended at now. A failed one may have taken effect.
func (t *loadTracker) recordShift(action Action, hasSucceeded bool, now time.Duration) {
	t.shiftTimes[action.FromID], t.shiftTimes[action.ToID] = now, now
	if action.Kind == ActionSplit && hasSucceeded {
		t.usedBudget++
	}
}

func hasSaturatedLoop(report *api.NodeStatus) bool {
	return slices.ContainsFunc(report.GetLoopLoads(), (*api.LoopLoad).IsSaturated)
}
