package partition

import "time"

const (
	// noticeTimeout is how long a notice shows that its sender is receiving a snapshot.
	// It covers the loss of several, which are sent every tick.
	noticeTimeout = 5 * tickInterval
	// laggingBudgetFactor multiplies the memory budget of a leader's log while a
	// follower lags, which would otherwise need a snapshot.
	laggingBudgetFactor = 4
)

// catchUp is what a replica knows about other replicas that need a snapshot.
// Followers track it too, because any of them may lead before the transfer ends.
type catchUp struct {
	// noticeDeadlines holds, by node ID, when the last notice expires.
	noticeDeadlines map[uint64]time.Duration
	// retentionDeadline ends the archiving of entries. Notices extend it during the
	// snapshot, and the leader does while the receiver fetches the entries after it.
	retentionDeadline time.Duration
}

func (r *replica) recordSnapshotProgress(nodeID uint64) {
	state, now := &r.catchUp, r.host.Loop.Now()
	if state.noticeDeadlines == nil {
		state.noticeDeadlines = make(map[uint64]time.Duration)
	}
	state.noticeDeadlines[nodeID], state.retentionDeadline = now+noticeTimeout, now+transferTimeout
}

func (r *replica) isReceivingSnapshot(nodeID uint64) bool {
	return r.host.Loop.Now() < r.catchUp.noticeDeadlines[nodeID]
}

func (r *replica) isRetainingLog() bool { return r.host.Loop.Now() < r.catchUp.retentionDeadline }

// extendRetention has no effect unless a snapshot has started the retention.
func (r *replica) extendRetention() {
	if r.isRetainingLog() {
		r.catchUp.retentionDeadline = r.host.Loop.Now() + transferTimeout
	}
}

// getLogBudget returns how many bytes of entries the replica may keep in memory.
func (r *replica) getLogBudget() int {
	h := r.host
	budget := h.set.Settings.ReplicaLogBytes
	if h.logBytes > h.set.Settings.NodeLogBytes {
		budget = min(budget, h.set.Settings.NodeLogBytes/h.replicas.Len())
	}
	if r.log.getBytesAfter(0) > budget && !r.isRetainingLog() && r.leader != nil && r.leader.hasLaggingFollower() {
		return laggingBudgetFactor * h.set.Settings.ReplicaLogBytes
	}
	return budget
}

// compactLog drops applied entries from memory once all replicas have them, or
// once they exceed their budget. The latter are archived while a replica catches up.
func (r *replica) compactLog() {
	// Compacting copies the remaining entries, so it waits for a worthwhile prefix.
	const minPrefixBytes = 16 << 10
	h, log := r.host, r.log
	byteCount, budget := log.getBytesAfter(0), r.getLogBudget()
	index := min(r.replicatedIndex, r.getAppliedIndex())
	isArchiving := r.isRetainingLog() && !h.isDiskFull()
	if isArchiving {
		r.trimArchive(index)
	} else {
		r.deleteArchive()
	}
	findEnd := func(keptBytes int) uint64 {
		return min(max(index, log.findIndexForSize(keptBytes)), r.getAppliedIndex())
	}
	switch remaining := log.getBytesAfter(index); {
	case byteCount > budget && isArchiving:
		// About one page at a time keeps the turn short.
		end := findEnd(max(budget/2, budget-h.Settings.BulkBytes))
		r.archiveEntries(max(index, log.baseIndex), end)
		log.compact(end)
	case byteCount > budget:
		log.compact(findEnd(budget / 2))
	case byteCount-remaining >= max(minPrefixBytes, remaining):
		log.compact(index)
	}
	byteCount = log.getBytesAfter(0)
	h.logBytes += byteCount - r.logBytes
	r.logBytes = byteCount
}
