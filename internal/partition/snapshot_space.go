package partition

import (
	"maps"
	"time"
)

// After a snapshot has not fitted on the disk, its partition ignores offers for a delay that
// doubles within these bounds.
const minSnapshotRetryDelay, maxSnapshotRetryDelay = 5 * time.Second, 2 * time.Minute

type snapshotBackoff struct {
	delay, retryTime time.Duration
}

// snapshotBackoffs holds, by ID, the partitions whose last snapshot did not fit.
type snapshotBackoffs map[uint64]snapshotBackoff

// recordFailure also drops the partitions that no longer get offers.
func (b snapshotBackoffs) recordFailure(partitionID uint64, now time.Duration) {
	delay := min(max(2*b[partitionID].delay, minSnapshotRetryDelay), maxSnapshotRetryDelay)
	b[partitionID] = snapshotBackoff{delay, now + delay}
	maps.DeleteFunc(b, func(_ uint64, backoff snapshotBackoff) bool { return now > backoff.retryTime+time.Hour })
}

// lacksSnapshotSpace reports whether the replica waits before it tries another snapshot.
func (r *replica) lacksSnapshotSpace() bool {
	return r.worker.loop.Now() < r.worker.snapshotBackoffs[r.id].retryTime
}
