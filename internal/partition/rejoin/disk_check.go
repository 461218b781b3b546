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
// Invariant: beside a marked or recovering voter, an unmarked replica takes a count only once the reachable
// voters have answered all replicas of its node. One that is marked or has a dropped tail takes a count only after
// the voters with a lower lossLevel. Those two kinds include a member of every quorum if they could hide a commit,
// so no leader precedes the evidence, and no count refutes the original of a disk that the evidence blocks.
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
	// callbacks holds, by node ID, the functions that run once when that node has answered all replicas.
	callbacks map[uint64][]func()
}

// NewDiskCheck returns a DiskCheck without replicas. markReplicas must call ApplyRollback of every Service and
// Machine of the node, each in a later turn of its loop, and then done once their records are durable.
func NewDiskCheck(markReplicas func(done func())) *DiskCheck {
	return &DiskCheck{markReplicas: markReplicas, awaitedCounts: make(map[uint64]int), callbacks: make(map[uint64][]func())}
}

func (c *DiskCheck) addAwaitedCount(nodeID uint64, delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.awaitedCounts[nodeID] += delta; c.awaitedCounts[nodeID] == 0 {
		delete(c.awaitedCounts, nodeID)
		for _, callback := range c.callbacks[nodeID] {
			callback()
		}
		delete(c.callbacks, nodeID)
	}
}

// callAfterAnswers runs callback once nodeID has answered all replicas. callback must not use c.
func (c *DiskCheck) callAfterAnswers(nodeID uint64, callback func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.awaitedCounts[nodeID] == 0 {
		callback()
	} else {
		c.callbacks[nodeID] = append(c.callbacks[nodeID], callback)
	}
}

// findPendingNode returns the node with the most unanswered replicas for which isReachable holds, or 0.
// isPending is set if there is one, or if replicas are being marked.
func (c *DiskCheck) findPendingNode(isReachable func(nodeID uint64) bool) (nodeID uint64, isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maxCount := 0
	for id, count := range c.awaitedCounts {
		if (count > maxCount || count == maxCount && id > nodeID) && isReachable(id) {
			nodeID, maxCount = id, count
		}
	}
	return nodeID, nodeID != 0 || c.isMarking
}

// isMarkingReplicas reports whether the flags of a replica on another loop may be outdated.
func (c *DiskCheck) isMarkingReplicas() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isMarking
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
	// callbackIDs are the nodes for which advanceAfterAnswers has a callback that has not run.
	callbackIDs []uint64
	// countedNonces holds, by node ID, the nonce of the last recovery that has announced a count while it was unmarked.
	countedNonces map[uint64]uint64
	// waitStartTime is when awaitDiskChecks began to wait for the voters' current runs, or 0.
	waitStartTime time.Duration
}

// JoinDiskCheck adds a replica that the node has loaded. It must precede the first message of any replica.
func (m *Machine) JoinDiskCheck() {
	// A founded replica logs its first entry only after a recovery, so any evidence against this one has a higher count.
	if m.target.GetDescriptor().RangeGeneration == 1 && m.log.RecoveryCount == 0 && m.log.GetLastIndex() <= initialIndex {
		return
	}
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

// advanceAfterAnswers ends the wait for the answers of nodeID to the node's other replicas before the next tick.
func (m *Machine) advanceAfterAnswers(nodeID uint64) {
	if nodeID == 0 || slices.Contains(m.diskCheck.callbackIDs, nodeID) {
		return
	}
	m.diskCheck.callbackIDs = append(m.diskCheck.callbackIDs, nodeID)
	m.service.DiskCheck.callAfterAnswers(nodeID, func() {
		m.service.Loop.Post(func() {
			m.diskCheck.callbackIDs = slices.DeleteFunc(m.diskCheck.callbackIDs, func(id uint64) bool { return id == nodeID })
			if !m.isClosed && !m.recovery.hasCount {
				m.SendProbes()
			}
		})
	})
}

// lossLevel orders the voters' counts, so that no two voters wait for each other.
type lossLevel int

const (
	lossLevelNone lossLevel = iota
	lossLevelDroppedTail
	lossLevelMarked
)

func getLossLevel(log *api.RecoveryReply) lossLevel {
	switch {
	case log.GetMarked():
		return lossLevelMarked
	case log.GetHasDroppedTail():
		return lossLevelDroppedTail
	}
	return lossLevelNone
}

// awaitDiskChecks requires the replies of the first round. It reports whether the recovery must still wait,
// and which voters must be asked again. A replica whose other voters are all running and unmarked does not wait.
func (m *Machine) awaitDiskChecks() (voterIDs []uint64, isWaiting bool) {
	newest, logs := m.recovery.newest, m.listKnownLogs()
	mayLackCommit := func(id uint64) bool {
		return id != m.service.NodeID && (logs[id].GetIsRecovering() || getLossLevel(logs[id]) != lossLevelNone)
	}
	if !newest.HasVoter(m.service.NodeID) || !slices.ContainsFunc(newest.Voters, mayLackCommit) {
		return nil, false
	}
	if m.diskCheck.waitStartTime == 0 {
		m.diskCheck.waitStartTime = m.service.Loop.Now()
	}
	waitDuration := m.service.Loop.Now() - m.diskCheck.waitStartTime
	voterIDs = m.listUncheckedVoters(logs, waitDuration)
	return voterIDs, waitDuration < ownCheckTimeout && m.awaitOwnCheck(logs) || voterIDs != nil
}

// awaitOwnCheck reports whether the evidence of the node's other replicas may still mark this one.
func (m *Machine) awaitOwnCheck(logs map[uint64]*api.RecoveryReply) (isWaiting bool) {
	if m.HasLostData() {
		return false
	}
	nodeID, isPending := m.service.DiskCheck.findPendingNode(func(id uint64) bool { return logs[id] != nil || !m.isAbsent(id) })
	m.advanceAfterAnswers(nodeID)
	return isPending
}

// listUncheckedVoters returns the recovering voters with a lower lossLevel whose own checks may still mark them.
func (m *Machine) listUncheckedVoters(logs map[uint64]*api.RecoveryReply, waitDuration time.Duration) (voterIDs []uint64) {
	ownLevel := getLossLevel(logs[m.service.NodeID])
	for _, id := range m.recovery.newest.Voters {
		log := logs[id]
		nonce, hasCount := m.diskCheck.countedNonces[id]
		switch {
		case !log.GetIsRecovering() || getLossLevel(log) >= ownLevel || hasCount && nonce == log.SenderNonce || slices.Contains(m.recovery.abandonedIDs, id):
		case waitDuration < peerCheckTimeout:
			voterIDs = append(voterIDs, id)
		case !m.service.GetView()[id].IsHealthy():
			// Its next process must check its disk too, so it counts as a voter that has not answered.
			delete(m.recovery.replies, id)
			voterIDs = append(voterIDs, id)
		}
	}
	return voterIDs
}
