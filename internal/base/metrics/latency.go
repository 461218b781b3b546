package metrics

import (
	"slices"
	"strconv"
	"sync/atomic"
	"time"
)

// CommitLatencyBounds are the upper bounds of the buckets for commits and for log writes. A last
// bucket holds the slower ones.
var CommitLatencyBounds = [...]time.Duration{
	500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond,
	250 * time.Millisecond, time.Second, 5 * time.Second,
}

// GetCommitLatencyName returns the name under which Snapshot reports the commits
// in bucket index, which is at most len(CommitLatencyBounds). Buckets are not cumulative.
func GetCommitLatencyName(index int) string { return "commit_latency_bucket_" + strconv.Itoa(index) }

// ObserveCommitLatency records the time from a commit request's arrival at this
// node to its outcome.
func (c *Counters) ObserveCommitLatency(latency time.Duration) {
	c.commitLatencyCounts.addLatency(latency)
	c.Add(CommitLatencyMicroseconds, latency.Microseconds())
}

// GetSyncLatencyName is GetCommitLatencyName for log writes.
func GetSyncLatencyName(index int) string { return "sync_latency_bucket_" + strconv.Itoa(index) }

// ObserveSyncLatency records the time from the submission of a log write until it is durable.
func (c *Counters) ObserveSyncLatency(latency time.Duration) {
	c.syncLatencyCounts.addLatency(latency)
	c.Add(SyncLatencyMicroseconds, latency.Microseconds())
}

type latencyCounts [len(CommitLatencyBounds) + 1]atomic.Uint64

func (c *latencyCounts) addLatency(latency time.Duration) {
	index, _ := slices.BinarySearch(CommitLatencyBounds[:], latency)
	c[index].Add(1)
}
