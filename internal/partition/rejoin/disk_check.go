package rejoin

import (
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A rollback affects the node's whole log, so evidence in one partition marks all recovering replicas
// of the node. model/disk_check.pml checks these invariants.
//
// Invariant: beside a marked voter, an unmarked replica takes a count only once the reachable voters have
// answered all replicas of its node. A marked one takes a count only after the unmarked voters. Those two
// kinds include a member of every quorum if they could hide a commit, so no leader precedes the evidence.
//
// Invariant: the replica with the evidence is marked last, so a restart in between repeats the detection.

const (
	// ownCheckTimeout bounds the wait for a healthy node that does not answer another replica of this node.
	ownCheckTimeout = 5 * time.Second
	// peerCheckTimeout bounds the wait for a voter whose recovery does not advance.
	peerCheckTimeout = 2 * ownCheckTimeout
)

// DiskCheck is the comparison of a node's disk with the evidence of all its partitions. It is safe for concurrent use.
type DiskCheck struct {
	markReplicas func(done func())

	mutex sync.Mutex
	// awaitedCounts holds, by node ID, the number of loaded replicas that this voter has not answered.
	awaitedCounts map[uint64]int
	// hasRollback is set from the first evidence, and isMarking until markReplicas has called done.
	hasRollback, isMarking bool
	// callbacks run once, when a node has answered all replicas.
	callbacks []func()
}

// NewDiskCheck returns a DiskCheck without replicas. markReplicas must call ApplyRollback of every Service and
// Machine of the node, each in a later turn of its loop, and then done once their records are durable.
func NewDiskCheck(markReplicas func(done func())) *DiskCheck {
	return &DiskCheck{markReplicas: markReplicas, awaitedCounts: make(map[uint64]int)}
}

func (c *DiskCheck) addAwaitedCount(nodeID uint64, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.awaitedCounts[nodeID] += delta; c.awaitedCounts[nodeID] == 0 {
		delete(c.awaitedCounts, nodeID)
		for _, callback := range c.callbacks {
			callback()
		}
		c.callbacks = nil
	}
}

// callAfterAnswers runs callback when the next node has answered all replicas. callback must not use c.
func (c *DiskCheck) callAfterAnswers(callback func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callbacks = append(c.callbacks, callback)
}

// isPending reports whether replicas are being marked, or one awaits a node for which isReachable holds.
func (c *DiskCheck) isPending(isReachable func(nodeID uint64) bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for nodeID := range c.awaitedCounts {
		if isReachable(nodeID) {
			return true
		}
	}
	return c.isMarking
}

// isMarkingReplicas reports whether the flags of a replica on another loop may be outdated.
func (c *DiskCheck) isMarkingReplicas() bool {
	return c.isPending(func(uint64) bool { return false })
}

// startMarking marks the node's replicas and then calls done on any goroutine, unless an earlier call has done so.
func (c *DiskCheck) startMarking(done func()) (isStarted bool) {
	c.mutex.Lock()
	if isStarted = !c.hasRollback; isStarted {
		c.hasRollback, c.isMarking = true, true
	}
	c.mutex.Unlock()
	if isStarted {
		c.markReplicas(func() {
			c.mutex.Lock()
			c.isMarking = false
			c.mutex.Unlock()
			done()
		})
	}
	return isStarted
}

// diskCheckState is one replica's part of the DiskCheck.
type diskCheckState struct {
	// awaitedIDs are its contributions to DiskCheck.awaitedCounts.
	awaitedIDs []uint64
	// isMarkDeferred is set while the other replicas are marked for its evidence. Its own mark is then
	// in its messages but not in its log, and its recovery does not advance.
	isMarkDeferred bool
	// hasCallback is set until the callback of advanceAfterAnswers has run.
	hasCallback bool
	// countedNonces holds, by node ID, the nonce of the last recovery that has announced a count while it was unmarked.
	countedNonces map[uint64]uint64
	// waitStartTime is when awaitDiskChecks began to wait for the voters' current runs, or 0.
	waitStartTime time.Duration
}

// JoinDiskCheck adds a replica that the node has loaded. It must precede the first message of any replica.
func (m *Machine) JoinDiskCheck() {
	for _, id := range m.getNewestDescriptor().Voters {
		if id != m.service.NodeID {
			m.diskCheck.awaitedIDs = append(m.diskCheck.awaitedIDs, id)
			m.service.DiskCheck.addAwaitedCount(id, 1)
		}
	}
}

// releaseAwaitedVoters removes the voters from the DiskCheck whose evidence the replica has compared or will not get.
func (m *Machine) releaseAwaitedVoters() {
	m.diskCheck.awaitedIDs = slices.DeleteFunc(m.diskCheck.awaitedIDs, func(id uint64) bool {
		isReleased := m.isClosed || m.log.HasLostData && !m.log.IsUnconfirmedCopy || m.recovery.hasCount || m.recovery.replies[id] != nil || !m.recovery.newest.HasVoter(id)
		if isReleased {
			m.service.DiskCheck.addAwaitedCount(id, -1)
		}
		return isReleased
	})
}

// provesRollback reports whether expected, which the log lacks, shows that the process which wrote the
// disk has written more. A higher count shows only that another disk has served this partition since,
// as when the original is put back. A dropped tail explains a missing entry too.
func (m *Machine) provesRollback(expected *api.ReplicaProgress) bool {
	return m.hasState() && !m.recovery.hasCount && !m.log.HasDroppedTail && expected.GetRecoveryCount() == m.log.RecoveryCount
}

// markAllReplicas marks the node's other replicas, and then this one. It reports false if another replica has started that.
func (m *Machine) markAllReplicas() (isStarted bool) {
	m.diskCheck.isMarkDeferred = m.service.DiskCheck.startMarking(func() {
		m.service.Loop.Post(func() {
			if m.diskCheck.isMarkDeferred = false; !m.isClosed {
				m.RecordLostData()
				m.SendProbes()
			}
		})
	})
	m.publishFlags()
	return m.diskCheck.isMarkDeferred
}

// ApplyRollback marks a recovering replica for another one's evidence. One that has joined its group has a floor from intact voters.
func (m *Machine) ApplyRollback() {
	if !m.group.IsStarted() && !m.diskCheck.isMarkDeferred {
		m.RecordLostData()
	}
}

// recordPeerCount ends the wait for the sender of a probe with a count, without another round trip.
func (m *Machine) recordPeerCount(nodeID, nonce uint64) {
	if m.group.IsStarted() || m.recovery.hasCount {
		return
	}
	if m.diskCheck.countedNonces == nil {
		m.diskCheck.countedNonces = make(map[uint64]uint64)
	}
	if m.diskCheck.countedNonces[nodeID] = nonce; m.recovery.isAwaitingVoterChecks {
		m.advanceRecovery()
	}
}

// advanceAfterAnswers ends the wait for the node's other replicas before the next tick.
func (m *Machine) advanceAfterAnswers() {
	if m.diskCheck.hasCallback {
		return
	}
	m.diskCheck.hasCallback = true
	m.service.DiskCheck.callAfterAnswers(func() {
		m.service.Loop.Post(func() {
			if m.diskCheck.hasCallback = false; !m.isClosed && !m.recovery.hasCount {
				m.SendProbes()
			}
		})
	})
}

// awaitDiskChecks requires the replies of the first round. It reports whether the recovery must still wait,
// and which voters must be asked again. Voters without a marked one do not wait.
func (m *Machine) awaitDiskChecks() (voterIDs []uint64, isWaiting bool) {
	newest, logs := m.recovery.newest, m.listKnownLogs()
	if !newest.HasVoter(m.service.NodeID) || !slices.ContainsFunc(newest.Voters, func(id uint64) bool { return logs[id].GetMarked() }) {
		return nil, false
	}
	if m.diskCheck.waitStartTime == 0 {
		m.diskCheck.waitStartTime = m.service.Loop.Now()
	}
	waitDuration := m.service.Loop.Now() - m.diskCheck.waitStartTime
	if !m.HasLostData() {
		// No peer is healthy at a start.
		isReachable := func(id uint64) bool {
			return logs[id] != nil || m.service.GetView()[id].IsHealthy() || m.recovery.tickCount < omitUnhealthyTickCount
		}
		if isWaiting = waitDuration < ownCheckTimeout && m.service.DiskCheck.isPending(isReachable); isWaiting {
			m.advanceAfterAnswers()
		}
		return nil, isWaiting
	}
	for _, id := range newest.Voters {
		log := logs[id]
		nonce, hasCount := m.diskCheck.countedNonces[id]
		switch {
		case !log.GetIsRecovering() || log.GetMarked() || hasCount && nonce == log.SenderNonce || slices.Contains(m.recovery.abandonedIDs, id):
		case waitDuration < peerCheckTimeout:
			voterIDs = append(voterIDs, id)
		case !m.service.GetView()[id].IsHealthy():
			// Its next process must check its disk too, so it counts as a voter that has not answered.
			delete(m.recovery.replies, id)
			voterIDs = append(voterIDs, id)
		}
	}
	return voterIDs, voterIDs != nil
}
