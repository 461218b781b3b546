package partition

import "time"

// noticeTimeout is how long a notice shows that its sender is receiving a snapshot.
// It covers the loss of several, which are sent every tick.
const noticeTimeout = 5 * tickInterval

// snapshotNotices holds, by node ID, when the last notice of a snapshot's receiver expires.
// Followers track them too, because any of them may lead before the transfer ends.
type snapshotNotices map[uint64]time.Duration

func (r *replica) recordSnapshotProgress(nodeID uint64) {
	if r.notices == nil {
		r.notices = snapshotNotices{}
	}
	r.notices[nodeID] = r.worker.loop.Now() + noticeTimeout
}

func (r *replica) isReceivingSnapshot(nodeID uint64) bool {
	return r.worker.loop.Now() < r.notices[nodeID]
}
