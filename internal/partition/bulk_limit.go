package partition

import "time"

const (
	// bulkBurstBytes and minBulkBytesPerSecond are available however slow a catch-up is. With the
	// burst, a follower stays within the lag that a switch accepts of its target.
	bulkBurstBytes        = maxFollowerLagBytes / 2
	minBulkBytesPerSecond = 1 << 20
	// Bulk entries also get one part in bulkShareDivisor of the bytes that a catch-up delivers.
	bulkShareDivisor = 2
)

// bulkLimiter is a leaky bucket for the bulk entries of a loop's partitions in which one
// node lags. The quorum does not wait for that node, so they could otherwise outrun its catch-up.
type bulkLimiter struct {
	// emptyTime is when the bucket will have drained at minBulkBytesPerSecond.
	emptyTime time.Duration
}

func getBulkDuration(byteCount int) time.Duration {
	return time.Duration(byteCount) * time.Second / minBulkBytesPerSecond
}

func (b *bulkLimiter) isFull(now time.Duration) bool {
	return b.emptyTime-now >= getBulkDuration(bulkBurstBytes)
}

func (b *bulkLimiter) recordProposal(byteCount int, now time.Duration) {
	b.emptyTime = max(b.emptyTime, now) + getBulkDuration(byteCount)
}

// recordCatchUp takes the size of an acknowledged catch-up append or a pulled snapshot chunk.
func (b *bulkLimiter) recordCatchUp(byteCount int) {
	b.emptyTime -= getBulkDuration(byteCount / bulkShareDivisor)
}

// visitBulkLimiters calls visit for each healthy follower that is far behind, and makes progress.
func (l *leader) visitBulkLimiters(visit func(*bulkLimiter)) {
	l.visitFollowers(func(f *follower) {
		isReceivingLog := f.matchIndex >= l.replica.log.GetRetainedBase() && l.isFarBehind(f.nodeID) && f.quietTickCount <= int(lagGracePeriod/tickInterval)
		if peer := l.worker.view[f.nodeID]; (isReceivingLog || l.replica.outgoing.IsPeerReceiving(f.nodeID)) && peer.IsHealthy() && !peer.IsDiskExhausted() {
			visit(&f.window.bulkLimiter)
		}
	})
}

func (l *leader) isBulkLimited() (isLimited bool) {
	l.visitBulkLimiters(func(limiter *bulkLimiter) { isLimited = isLimited || limiter.isFull(l.worker.loop.Now()) })
	return isLimited
}
