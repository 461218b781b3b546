package replication

import "time"

// MaxFollowerLagBytes is how far a healthy follower may be behind before bulk
// writes are rate-limited for it.
const MaxFollowerLagBytes = 4 << 20

const (
	// bulkBurstBytes and minBulkBytesPerSecond are available however slow a catch-up is. With the
	// burst, a follower stays within the lag that a switch accepts of its target.
	bulkBurstBytes        = MaxFollowerLagBytes / 2
	minBulkBytesPerSecond = 1 << 20
	// Bulk entries also get one part in bulkShareDivisor of the bytes that a catch-up delivers.
	bulkShareDivisor = 2
)

// BulkLimiter is a leaky bucket for the bulk entries of a loop's partitions in which one
// node lags. The quorum does not wait for that node, so they could otherwise outrun its catch-up.
type BulkLimiter struct {
	// emptyTime is when the bucket will have drained at minBulkBytesPerSecond.
	emptyTime time.Duration
}

func getBulkDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minBulkBytesPerSecond
}

// IsFull reports whether bulk entries must wait.
func (b *BulkLimiter) IsFull(now time.Duration) bool {
	return b.emptyTime-now >= getBulkDuration(bulkBurstBytes)
}

// RecordProposal takes the size of a proposed bulk entry.
func (b *BulkLimiter) RecordProposal(byteCount int, now time.Duration) {
	b.emptyTime = max(b.emptyTime, now) + getBulkDuration(byteCount)
}

// RecordCatchUp takes the size of an acknowledged catch-up append or a pulled snapshot chunk.
func (b *BulkLimiter) RecordCatchUp(byteCount int) {
	b.emptyTime -= getBulkDuration(byteCount / bulkShareDivisor)
}
