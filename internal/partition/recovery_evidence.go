package partition

import (
	"slices"
	"time"
)

// If all voters of a partition restart together, all their disks may be old. Only a learner, or
// a newer descriptor in another node's directory, can show that. Neither need be running, so
// the recovery waits for them for a bounded time.

const (
	// gossipTimeout covers a running node's next ping to a dead peer, and the pull of its directory.
	gossipTimeout = time.Second
	// learnerTimeout bounds the wait for a healthy learner.
	learnerTimeout = 5 * time.Second
)

// awaitEvidence requires the replies of all voters. It reports whether the recovery must still
// wait, and which learners have not answered. Three unmarked voters without learners do not wait.
func (r *replica) awaitEvidence() (learnerIDs []uint64, isWaiting bool) {
	newest, logs, hasMark := r.recovery.newest, r.listKnownLogs(), false
	for _, id := range newest.Voters {
		if !logs[id].GetIsRecovering() {
			return nil, false
		}
		hasMark = hasMark || logs[id].GetMarked()
	}
	// A sole voter has witnesses instead.
	if len(newest.Voters) == 1 || !hasMark && len(newest.Learners) == 0 {
		return nil, false
	}
	if r.recovery.evidenceStartTime == 0 {
		r.recovery.evidenceStartTime = r.worker.loop.Now()
	}
	learnerIDs = slices.DeleteFunc(slices.Clone(newest.Learners), func(id uint64) bool { return logs[id] != nil })
	timeout := gossipTimeout
	if slices.ContainsFunc(learnerIDs, func(id uint64) bool { return r.worker.view[id].IsHealthy() }) {
		timeout = learnerTimeout
	}
	return learnerIDs, r.worker.loop.Now()-r.recovery.evidenceStartTime < timeout
}
