package console

import (
	"cmp"
	"maps"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

const (
	// settleDelay is how long after its end a second is shown. The nodes have then
	// recorded it, also with slightly different clocks.
	settleDelay = 500 * time.Millisecond
	// overlapSeconds are requested again, for the nodes that record late.
	overlapSeconds = 10
)

// timeline sums the samples that the nodes have recorded. Its zero value is empty.
type timeline struct {
	// lastSecond is the newest Unix second to show.
	lastSecond int64
	slots      map[int64]*slot
	// silentIDs holds every node, with true if it has not answered the latest poll.
	silentIDs map[uint64]bool
	// needsBackfill is set if a node has returned, which may hold samples that no poll has fetched.
	needsBackfill bool
}

// slot is one second of the timeline.
type slot struct {
	nodeIDs      map[uint64]bool
	commitCounts [len(metrics.CommitLatencyBounds) + 1]uint64
	sum          sample
}

// sample describes the whole cluster in one second.
type sample struct {
	// UnixMilliseconds is the end of the second.
	UnixMilliseconds int64 `json:"time"`
	// NodeCount is the number of nodes that the counts cover. With 0, the second is unknown.
	NodeCount int `json:"nodes"`
	// MemberCount is the number of nodes that the cluster had then, or has now if no node has reported that.
	MemberCount uint32 `json:"members"`
	CommitCount uint64 `json:"commits"`
	// The latencies are in milliseconds, and 0 without commits.
	MedianLatency float64 `json:"p50_ms"`
	TailLatency   float64 `json:"p99_ms"`
	SwitchCount   uint64  `json:"switches"`
	FailoverCount uint64  `json:"failovers"`
	HandoffCount  uint64  `json:"handed_off"`
	RebuildCount  uint64  `json:"rebuilt"`
	AbortCount    uint64  `json:"aborts"`
}

// getCursor returns the GetNodeStatus.activity_after of a poll that starts at now.
func (t *timeline) getCursor(now time.Time) int64 {
	if t.slots == nil || t.needsBackfill {
		return now.Unix() - metrics.ActivitySeconds - 1
	}
	return min(t.lastSecond, now.Unix()) - overlapSeconds
}

func (t *timeline) addNodes(pollTime time.Time, nodes []admin.NodeSummary) {
	if t.slots == nil {
		t.slots = map[int64]*slot{}
	}
	silentIDs := map[uint64]bool{}
	t.lastSecond, t.needsBackfill = pollTime.Add(-settleDelay).Unix(), false
	for _, node := range nodes {
		silentIDs[node.ID] = node.Status == nil
		t.needsBackfill = t.needsBackfill || node.Status != nil && t.silentIDs[node.ID]
		for _, activity := range node.Status.GetActivity() {
			t.addActivity(node.ID, activity)
		}
	}
	t.silentIDs = silentIDs
	maps.DeleteFunc(t.slots, func(second int64, _ *slot) bool {
		return second <= t.lastSecond-metrics.ActivitySeconds || second > t.lastSecond+overlapSeconds
	})
}

// addActivity ignores a sample that an earlier poll has returned.
func (t *timeline) addActivity(nodeID uint64, activity *api.ActivitySample) {
	s := t.slots[activity.UnixSecond]
	if s == nil {
		s = &slot{nodeIDs: map[uint64]bool{}}
		t.slots[activity.UnixSecond] = s
	}
	if s.nodeIDs[nodeID] {
		return
	}
	s.nodeIDs[nodeID] = true
	s.sum.MemberCount = max(s.sum.MemberCount, activity.MemberCount)
	for index, count := range activity.CommitCounts {
		s.commitCounts[min(index, len(s.commitCounts)-1)] += count
		s.sum.CommitCount += count
	}
	s.sum.SwitchCount += activity.SwitchCount
	s.sum.FailoverCount += activity.FailoverCount
	s.sum.HandoffCount += activity.HandoffCount
	s.sum.RebuildCount += activity.RebuildCount
	s.sum.AbortCount += activity.AbortCount
}

// listSamples returns a sample for every second of the retention, oldest first.
func (t *timeline) listSamples() []sample {
	samples := make([]sample, metrics.ActivitySeconds)
	for index := range samples {
		second, result := t.lastSecond-int64(len(samples)-1-index), &samples[index]
		if s := t.slots[second]; s != nil {
			*result = s.sum
			if result.NodeCount = len(s.nodeIDs); result.CommitCount > 0 {
				result.MedianLatency = estimateLatency(s.commitCounts[:], 0.5*float64(result.CommitCount))
				result.TailLatency = estimateLatency(s.commitCounts[:], 0.99*float64(result.CommitCount))
			}
		}
		result.MemberCount = cmp.Or(result.MemberCount, uint32(len(t.silentIDs)))
		result.UnixMilliseconds = second * 1000
	}
	return samples
}

// estimateLatency returns the milliseconds of the commit at rank, which is positive,
// by linear interpolation inside its bucket. The last bucket yields its lower bound.
func estimateLatency(buckets []uint64, rank float64) float64 {
	lowerBound := 0.0
	for index, bound := range metrics.CommitLatencyBounds {
		upperBound, count := bound.Seconds()*1000, float64(buckets[index])
		if rank <= count {
			return lowerBound + (upperBound-lowerBound)*rank/count
		}
		lowerBound, rank = upperBound, rank-count
	}
	return lowerBound
}
