package rejoin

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

// awaitEvidence requires the replies of the first round. It reports whether the recovery must still
// wait, and which learners have not answered. Three intact voters without learners do not wait.
func (m *Machine) awaitEvidence() (learnerIDs []uint64, isWaiting bool) {
	newest, logs, hasLostData := m.recovery.newest, m.listKnownLogs(), false
	for _, id := range newest.Voters {
		if isOmitted := logs[id] == nil && !slices.Contains(m.recovery.abandonedIDs, id); !isOmitted && !logs[id].GetIsRecovering() {
			return nil, false
		}
		hasLostData = hasLostData || logs[id].GetMarked()
	}
	// A sole voter has witnesses instead.
	if len(newest.Voters) == 1 || !hasLostData && len(newest.Learners) == 0 {
		return nil, false
	}
	if m.recovery.evidenceStartTime == 0 {
		m.recovery.evidenceStartTime = m.service.Loop.Now()
	}
	learnerIDs = slices.DeleteFunc(slices.Clone(newest.Learners), func(id uint64) bool { return logs[id] != nil })
	timeout := gossipTimeout
	if slices.ContainsFunc(learnerIDs, func(id uint64) bool { return m.service.GetView()[id].IsHealthy() }) {
		timeout = learnerTimeout
	}
	return learnerIDs, m.service.Loop.Now()-m.recovery.evidenceStartTime < timeout
}
