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
	// evidenceTimeout bounds the wait for a healthy learner, and for peers that are connecting.
	evidenceTimeout = 5 * time.Second
)

// evidenceWait is the state of awaitEvidence.
type evidenceWait struct {
	// startTime is when the wait began, or 0. gossipStartTime is that, or when the last of connectingIDs became healthy.
	startTime, gossipStartTime time.Duration
	// connectingIDs are the peers that were connecting at the last call.
	connectingIDs []uint64
}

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
	wait, view, now := &m.recovery.evidenceWait, m.service.GetView(), m.service.Loop.Now()
	isHealthy := func(id uint64) bool { return view[id].IsHealthy() }
	if wait.startTime == 0 {
		wait.startTime, wait.gossipStartTime = now, now
	} else if slices.ContainsFunc(wait.connectingIDs, isHealthy) {
		wait.gossipStartTime = now
	}
	wait.connectingIDs = view.ListConnectingPeers()
	learnerIDs = slices.DeleteFunc(slices.Clone(newest.Learners), func(id uint64) bool { return logs[id] != nil })
	mayGetEvidence := now-wait.gossipStartTime < gossipTimeout || wait.connectingIDs != nil || slices.ContainsFunc(learnerIDs, isHealthy)
	return learnerIDs, mayGetEvidence && now-wait.startTime < evidenceTimeout
}
