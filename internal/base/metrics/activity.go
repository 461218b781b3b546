package metrics

import (
	"slices"
	"sync"

	"github.com/handoffdb/handoffdb/api"
)

// ActivitySeconds is how long an ActivityLog retains a sample.
const ActivitySeconds = 300

// ActivityLog retains the increases of a node's main counters by second, so that a
// console can show what happened before it was opened. It is safe for concurrent use,
// and its zero value is empty.
type ActivityLog struct {
	mutex sync.Mutex
	// totals holds the counts at the previous call of Record.
	totals struct {
		events  [eventCount]uint64
		commits [len(CommitLatencyBounds) + 1]uint64
	}
	samples []*api.ActivitySample
}

// Record attributes to unixSecond what counters has counted since the previous call.
func (l *ActivityLog) Record(counters *Counters, unixSecond int64, memberCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	takeIncrease := func(events ...Event) (increase uint64) {
		for _, event := range events {
			total := counters.Get(event)
			increase, l.totals.events[event] = increase+total-l.totals.events[event], total
		}
		return increase
	}
	sample := &api.ActivitySample{
		UnixSecond: unixSecond, SwitchCount: takeIncrease(TakeoversPlanned), FailoverCount: takeIncrease(TakeoversUnplanned),
		HandoffCount: takeIncrease(ContextsHandedOff), RebuildCount: takeIncrease(ContextsRebuilt),
		AbortCount: takeIncrease(AbortsConflict, AbortsTimeout, AbortsSettled, AbortsContextLost), MemberCount: uint32(memberCount),
	}
	for index, previous := range l.totals.commits {
		l.totals.commits[index] = counters.commitLatencyCounts[index].Load()
		sample.CommitCounts = append(sample.CommitCounts, l.totals.commits[index]-previous)
	}
	l.samples = append(l.samples[max(len(l.samples)+1-ActivitySeconds, 0):], sample)
}

// ListAfter returns the samples after unixSecond, which must not be modified.
func (l *ActivityLog) ListAfter(unixSecond int64) []*api.ActivitySample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.samples), func(sample *api.ActivitySample) bool { return sample.UnixSecond <= unixSecond })
}
