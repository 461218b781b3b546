package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// An assigned rerun time cannot be withdrawn. Turns that are much longer than usual may end with their
// cause, so the reruns are then spaced as if it had ended. Each one that comes too early is refused again,
// and keeps its position by its age. See journal/bugs/rerun-times-outlast-their-cause.md.

// maxEarlyRerunDelay bounds the delay of a rerun during slow turns, unless the key's best rate needs a longer one.
const maxEarlyRerunDelay = 500 * time.Millisecond

// turnBaseline is the usual time for which the transactions of one event loop hold their locks.
type turnBaseline struct {
	mean time.Duration
	// minMean is the lowest mean. It rises once per second, so that it doubles in 45 s.
	minMean, riseTime time.Duration
}

func (b *turnBaseline) recordHoldTime(holdTime, now time.Duration) {
	const meanDivisor, riseDivisor = 16, 64
	if b.minMean == 0 {
		b.mean, b.minMean = holdTime, holdTime
	}
	if now >= b.riseTime {
		b.minMean, b.riseTime = b.minMean+b.minMean/riseDivisor, now+time.Second
	}
	b.mean += (holdTime - b.mean) / meanDivisor
	b.minMean = min(b.minMean, b.mean)
}

// isSlow reports whether turnTime is unusual.
func (b *turnBaseline) isSlow(turnTime time.Duration) bool {
	return b.minMean != 0 && turnTime > slowdownFactor*b.minMean
}

// earlyReruns holds the reruns of one key that were assigned during slow turns, and are not yet due.
type earlyReruns struct {
	// times is in ascending order, and has not been empty since startTime.
	times     []time.Duration
	startTime time.Duration
}

// refuseDuringSlowTurns aborts c, which would wait for queueWait in a queue with slow turns. Once those
// have lasted for half of rerunTimeout, a first attempt gets a rerun only if they may also continue.
func (k *keyQueues) refuseDuringSlowTurns(c *transaction, isRerun bool, queueWait, rerunTimeout time.Duration) {
	queue, reruns, now := c.wait.queue, &c.wait.queue.earlyReruns, k.leader.Loop.Now()
	dueCount, _ := slices.BinarySearch(reruns.times, now)
	if reruns.times = reruns.times[dueCount:]; len(reruns.times) == 0 {
		reruns.startTime = now
	}
	rerunTime := max(queue.lastRerunTime+k.baseline.minMean, now+min(queueWait/2, maxEarlyRerunDelay))
	expectedWait := rerunTime - now + maxRerunQueueWait
	if !isRerun && now-reruns.startTime > rerunTimeout/2 {
		expectedWait = max(expectedWait, 2*(queueWait+time.Duration(len(reruns.times))*queue.turnTime))
	}
	isScheduled := expectedWait <= api.GetLockWaitTimeout(rerunTimeout)
	if isScheduled {
		queue.lastRerunTime, reruns.times = rerunTime, append(reruns.times, rerunTime)
	}
	k.refuseWaiter(c, &api.BusyKey{Key: queue.key, RetryAfterMs: api.ConvertToMilliseconds(rerunTime - now), RerunScheduled: isScheduled})
}
