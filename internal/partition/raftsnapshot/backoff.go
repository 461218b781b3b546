package raftsnapshot

import (
	"maps"
	"time"
)

// After a snapshot has not fitted on the disk, its partition ignores offers for a delay that
// doubles within these bounds.
const minRetryDelay, maxRetryDelay = 5 * time.Second, 2 * time.Minute

type offerBackoff struct {
	delay, retryTime time.Duration
}

// backoffTable holds, by ID, the partitions whose last snapshot did not fit.
type backoffTable map[uint64]offerBackoff

// recordFailure also drops the partitions that no longer get offers.
func (b backoffTable) recordFailure(partitionID uint64, now time.Duration) {
	delay := min(max(2*b[partitionID].delay, minRetryDelay), maxRetryDelay)
	b[partitionID] = offerBackoff{delay, now + delay}
	maps.DeleteFunc(b, func(_ uint64, backoff offerBackoff) bool { return now > backoff.retryTime+time.Hour })
}
