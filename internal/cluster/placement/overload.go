package placement

import (
	"math"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

const (
	// penaltyTimeConstant is how long a penalty outlasts its overload. Moving leaders
	// ends the overload, so without that memory they would return at once.
	penaltyTimeConstant = 30 * time.Minute
	// penaltyGain makes up for leaderTolerance, which would leave a node overloaded.
	penaltyGain = 2
	// maxPenalty leaves a node about half of the mean load.
	maxPenalty = 1
)

// overload is what a node's refusals of requests and its permits say about its capacity.
type overload struct {
	time      time.Duration
	shedCount uint64
	// saturatedTime is the node's counter, and isSaturated describes its latest increase.
	saturatedTime time.Duration
	isSaturated   bool
	// shedRate is the smoothed number of refusals per second.
	shedRate float64
	penalty  float64
}

// updatePenalties sets Node.IsSaturated, and Node.Penalty from the recent peak of how much the node's share of
// refused requests exceeded the mean. An overload of all nodes penalizes none.
func (t *tracker) updatePenalties(state *State, observed observation) {
	commitRates := map[uint64]float64{}
	for _, partition := range state.Partitions {
		commitRates[partition.LeaderID] += idleLoad + partition.CommitRate
	}
	fractions, meanFraction := make([]float64, len(state.Nodes)), 0.0
	for index, n := range state.Nodes {
		if report := observed.reports[n.ID]; report != nil {
			shedRate := t.recordRefusals(n.ID, report, observed.time)
			state.Nodes[index].IsSaturated = t.overloads[n.ID].isSaturated
			fractions[index] = shedRate / max(shedRate+commitRates[n.ID], idleLoad)
			meanFraction += fractions[index] / float64(len(observed.reports))
		}
	}
	for index, n := range state.Nodes {
		if history := t.overloads[n.ID]; history != nil {
			history.penalty = max(history.penalty, min(penaltyGain*(fractions[index]-meanFraction), maxPenalty))
			state.Nodes[index].Penalty = history.penalty
		}
	}
}

func (t *tracker) recordRefusals(nodeID uint64, report *api.NodeStatus, now time.Duration) (shedRate float64) {
	history, shedCount := t.overloads[nodeID], report.Counters[metrics.RequestsShed.GetName()]
	saturatedTime := time.Duration(report.Counters[metrics.SaturatedMicroseconds.GetName()]) * time.Microsecond
	if history == nil {
		history = &overload{}
		t.overloads[nodeID] = history
	} else if elapsed := now - history.time; elapsed > 0 && shedCount >= history.shedCount {
		history.shedRate += getSmoothingWeight(elapsed) * (float64(shedCount-history.shedCount)/elapsed.Seconds() - history.shedRate)
		history.penalty *= math.Exp(-elapsed.Seconds() / penaltyTimeConstant.Seconds())
		history.isSaturated = (saturatedTime - history.saturatedTime).Seconds() >= api.MinSaturation*elapsed.Seconds()
	} else {
		history.isSaturated = false
	}
	history.time, history.shedCount, history.saturatedTime = now, shedCount, saturatedTime
	return history.shedRate
}
