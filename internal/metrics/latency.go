package metrics

import (
	"slices"
	"strconv"
	"time"
)

// CommitLatencyBounds are the upper bounds of the commit latency buckets. A last
// bucket holds the slower commits.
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
	index, _ := slices.BinarySearch(CommitLatencyBounds[:], latency)
	c.commitLatencyCounts[index].Add(1)
	c.Add(CommitLatencyMicroseconds, latency.Microseconds())
}
