package partition

import "time"

const (
	// noticeTimeout is how long a notice shows that its sender is receiving a snapshot.
	// It covers the loss of several, which are sent every tick.
	noticeTimeout = 5 * tickInterval
	// catchUpFactor multiplies the log's budget while another replica catches up,
	// which would otherwise need another snapshot.
	catchUpFactor = 4
)

// catchUp is what a replica knows about other replicas that need a snapshot.
// Followers track it too, because any of them may lead before the transfer ends.
type catchUp struct {
	// noticeDeadlines holds, by node ID, when the last notice expires.
	noticeDeadlines map[uint64]time.Duration
	// deadline ends the larger budget of the log, unless the slowest replica first
	// advances beyond index, as it does after its snapshot.
	deadline time.Duration
	index    uint64
}

func (r *replica) recordSnapshotProgress(nodeID uint64) {
	state, now := &r.catchUp, r.host.Loop.Now()
	if state.noticeDeadlines == nil {
		state.noticeDeadlines = make(map[uint64]time.Duration)
	}
	state.noticeDeadlines[nodeID], state.deadline = now+noticeTimeout, now+transferTimeout
}

func (r *replica) isReceivingSnapshot(nodeID uint64) bool {
	return r.host.Loop.Now() < r.catchUp.noticeDeadlines[nodeID]
}

// updateLogBudget returns how many bytes of entries the replica may keep in memory.
func (r *replica) updateLogBudget() int {
	h, state := r.host, &r.catchUp
	budget := h.set.Settings.ReplicaLogBytes
	if h.logBytes > h.set.Settings.NodeLogBytes {
		budget = min(budget, h.set.Settings.NodeLogBytes/h.replicas.Len())
	}
	byteCount := r.log.getBytesAfter(0)
	if byteCount <= budget {
		return budget
	}
	now := h.Loop.Now()
	if now < state.deadline && r.replicatedIndex > state.index {
		state.deadline, state.index = now+transferTimeout, r.replicatedIndex
	}
	if now < state.deadline || r.leader != nil && r.leader.hasLaggingFollower() {
		return catchUpFactor * h.set.Settings.ReplicaLogBytes
	}
	return budget
}
