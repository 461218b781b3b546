package partition

import "time"

const (
	// noticeTimeout is how long a notice shows that its sender is receiving a snapshot.
	// It covers the loss of several, which are sent every tick.
	noticeTimeout = 5 * tickInterval
)

// catchUp is what a replica knows about other replicas that need a snapshot.
// Followers track it too, because any of them may lead before the transfer ends.
type catchUp struct {
	// noticeDeadlines holds, by node ID, when the last notice expires.
	noticeDeadlines map[uint64]time.Duration
}

func (r *replica) recordSnapshotProgress(nodeID uint64) {
	state, now := &r.catchUp, r.host.Loop.Now()
	if state.noticeDeadlines == nil {
		state.noticeDeadlines = make(map[uint64]time.Duration)
	}
	state.noticeDeadlines[nodeID] = now + noticeTimeout
}

func (r *replica) isReceivingSnapshot(nodeID uint64) bool {
	return r.host.Loop.Now() < r.catchUp.noticeDeadlines[nodeID]
}
