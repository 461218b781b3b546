package partition

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

const (
	// catchUpTimeout is how long a switch waits for its target, while serving.
	catchUpTimeout = 3 * time.Second
	// maxTargetLag is the time within which the target must acknowledge the log's
	// end, since the partition pauses for about that long.
	maxTargetLag = 100 * time.Millisecond
	// takeOverTimeout is how long a sealed leader waits for the target's campaign
	// before it forces an election. takeOverBytesPerSecond extends it by the log
	// that the target has yet to receive.
	takeOverTimeout        = 400 * time.Millisecond
	takeOverBytesPerSecond = 20 << 20
)

type switchPhase int

const (
	// phaseCatchingUp waits for proof that the target is live and current.
	phaseCatchingUp switchPhase = iota
	// phaseQueued waits for its turn to copy.
	phaseQueued
	// phaseCopying logs the open transactions while still serving, so that the pause
	// does not grow with their number. A small handoff skips it.
	phaseCopying
	// phaseDraining parks new transactions and lets recent ones finish.
	phaseDraining
	// phaseSealed has proposed the handoff. It ends only with a new term, because a
	// delayed TakeOver could depose a leader that had resumed.
	phaseSealed
)

// leaderSwitch is a planned switch at the old leader.
type leaderSwitch struct {
	// targetID is this node if the switch only starts a new term.
	targetID  uint64
	phase     switchPhase
	phaseTime time.Duration
	// calls are the TransferLeader requests. They succeed on the new leader.
	calls []*call
	copy  handoffCopy

	// The target must reach probeIndex, and answer more than probeResponseCount
	// times, soon after probeTime.
	probeIndex         uint64
	probeResponseCount int
	probeTime          time.Duration
	isAnnounced        bool
}

func (l *leader) handleTransferLeader(c *call, targetID uint64) {
	target := l.host.view[targetID]
	switch {
	case targetID == l.host.set.NodeID:
		l.respondWithRoute(c)
	case !l.descriptor.HasReplica(targetID):
		refuseCall(c, "node %d has no replica of partition %d, whose voters are %v", targetID, l.id, l.descriptor.Voters)
	case target.IsDraining && target.IsReachable:
		refuseCall(c, "node %d is drained", targetID)
	case target.IsDegraded && target.IsReachable && !l.canSucceed(targetID):
		refuseCall(c, "node %d is degraded: its disk or network is much slower than those of its peers", targetID)
	case l.change != nil && l.change.targetID != targetID:
		refuseCall(c, "partition %d is switching to node %d", l.id, l.change.targetID)
	default:
		l.startSwitch(targetID)
		l.change.calls = append(l.change.calls, c)
	}
}

// switchIfDraining moves leadership off a node that is drained, stalled or degraded,
// and reports whether it has yet to move.
func (l *leader) switchIfDraining() (isPending bool) {
	if l.host.view[l.host.set.NodeID].IsPreferredLeader() {
		return false
	}
	l.switchToOtherVoter()
	return true
}

func (l *leader) switchToOtherVoter() {
	if l.change == nil && l.isServing() {
		if targetID := l.chooseSuccessor(); targetID != 0 {
			l.startSwitch(targetID)
		}
	}
}

// chooseSuccessor returns a voter with a recent log, or 0. It prefers the target of
// the background copy, and otherwise rotates.
func (l *leader) chooseSuccessor() (nodeID uint64) {
	targets := slices.DeleteFunc(slices.Clone(l.descriptor.Voters), func(id uint64) bool { return !l.canSucceed(id) })
	if current := slices.DeleteFunc(slices.Clone(targets), l.isFarBehind); len(current) > 0 {
		targets = current
	}
	switch {
	case len(targets) == 0:
		return 0
	case slices.Contains(targets, l.background.targetID):
		return l.background.targetID
	}
	l.host.switchCount++
	return targets[l.host.switchCount%len(targets)]
}

// canSucceed accepts a degraded voter only if this node cannot stay the leader, and
// has no other choice.
func (l *leader) canSucceed(nodeID uint64) bool {
	view, self := l.host.view, l.host.set.NodeID
	if !view[nodeID].IsDegraded {
		return l.isAvailableVoter(nodeID)
	}
	isBetter := func(id uint64) bool { return l.isAvailableVoter(id) && !view[id].IsDegraded }
	mustLeave := !view[self].AcceptsLeaders() || self == l.descriptor.Leaving
	return mustLeave && l.isAvailableVoter(nodeID) && !slices.ContainsFunc(l.descriptor.Voters, isBetter)
}

func (l *leader) isAvailableVoter(nodeID uint64) bool {
	isLeaving := nodeID == l.descriptor.Leaving && len(l.descriptor.Voters) > 2
	return nodeID != l.host.set.NodeID && l.descriptor.HasVoter(nodeID) && !isLeaving && l.host.view[nodeID].AcceptsLeaders()
}

func (l *leader) isFarBehind(nodeID uint64) bool {
	match := l.getFollower(nodeID).matchIndex
	return match < max(l.log.baseIndex, 1) || l.log.getBytesAfter(match) > maxFollowerLagBytes
}

func (l *leader) startSwitch(targetID uint64) {
	if l.change != nil {
		return
	}
	l.change = &leaderSwitch{targetID: targetID}
	l.host.Metrics.Increment(metrics.SwitchesStarted)
	l.enterPhase(phaseCatchingUp)
	l.probeTarget()
}

// startNewTerm hands the transactions off to this node's own next term.
func (l *leader) startNewTerm() {
	if l.isServing() {
		l.endSwitch()
		l.change = &leaderSwitch{targetID: l.host.set.NodeID}
		l.sealHandoff()
	}
	l.processReady()
	if l.session != 0 {
		l.forceElection()
	}
}

func (l *leader) enterPhase(phase switchPhase) {
	l.recordPhaseTime()
	l.change.phase, l.change.phaseTime = phase, l.host.Loop.Now()
	// Announcing doubles the messages of each commit, so the long phases do without.
	l.announcesCommit = phase != phaseQueued && phase != phaseCopying || l.isChangingMembership
	l.markDirty()
}

func (l *leader) recordPhaseTime() {
	events := [...]metrics.Event{
		phaseQueued: metrics.SwitchCatchUpMicroseconds, phaseCatchingUp: metrics.SwitchCatchUpMicroseconds,
		phaseCopying: metrics.SwitchCopyMicroseconds, phaseDraining: metrics.SwitchDrainMicroseconds, phaseSealed: metrics.SwitchTransferMicroseconds,
	}
	if l.change.phaseTime != 0 {
		l.host.Metrics.Add(events[l.change.phase], (l.host.Loop.Now() - l.change.phaseTime).Microseconds())
	}
}

// probeTarget also gives the target the commit index, so that it applies the log
// before the pause.
func (l *leader) probeTarget() {
	change, target := l.change, l.getFollower(l.change.targetID)
	change.probeIndex, change.probeResponseCount, change.probeTime = l.log.getLastIndex(), target.responseCount, l.host.Loop.Now()
	target.needsHeartbeat = true
	l.sendHeartbeats()
}

func (l *leader) advanceSwitch() {
	h, change := l.host, l.change
	isTargetReady := l.descriptor.HasVoter(change.targetID) && h.view[change.targetID].AcceptsLeaders()
	if change.phase == phaseCatchingUp {
		l.advanceCatchUp(isTargetReady)
	} else if change.phase != phaseSealed && !isTargetReady {
		l.abandonSwitch()
		return
	}
	if change.phase == phaseCopying {
		l.advanceCopy()
	}
	if change.phase == phaseDraining {
		window, elapsed := h.set.Settings.DrainWindow, h.Loop.Now()-change.phaseTime
		if elapsed >= window || !l.manager.HasRecentContext(window+elapsed) {
			l.sealHandoff()
		}
	} else if change.phase == phaseSealed && change.targetID != h.set.NodeID && len(l.unsubmitted) == 0 {
		l.announceSeal()
	}
}

func (l *leader) advanceCatchUp(isTargetReady bool) {
	h, change, target := l.host, l.change, l.getFollower(l.change.targetID)
	now := h.Loop.Now()
	isCurrent := target.responseCount > change.probeResponseCount && target.matchIndex >= change.probeIndex
	switch {
	case now-change.phaseTime > catchUpTimeout:
		l.abandonSwitch()
	case !isCurrent || !isTargetReady || l.isChangingMembership || l.split != nil:
	case now-change.probeTime > maxTargetLag+(now-change.phaseTime)/4 || l.log.getBytesAfter(target.appliedIndex) > 2*maxFollowerLagBytes:
		l.probeTarget()
	default:
		l.startHandoff()
	}
}

// startHandoff follows the catch-up, and skips the copy phase if little is uncopied.
func (l *leader) startHandoff() {
	if l.background.targetID != l.change.targetID {
		l.discardHandoff()
	}
	if settings := &l.host.set.Settings; settings.DisableHandoff || l.manager.GetUncopiedBytes() <= settings.BulkBytes {
		l.startDrainPhase()
	} else {
		l.queueCopy()
	}
}

func (l *leader) startDrainPhase() {
	l.enterPhase(phaseDraining)
	if window := l.host.set.Settings.DrainWindow; window > 0 {
		l.host.Loop.After(window, l.markDirty)
	}
}

// sealHandoff freezes the transactions and proposes the rest of their handoff.
func (l *leader) sealHandoff() {
	l.enterPhase(phaseSealed)
	l.host.Metrics.Increment(metrics.SwitchesSealed)
	for _, chunk := range l.manager.Freeze() {
		if !l.host.set.Settings.DisableHandoff {
			l.proposeChunk(chunk)
		}
	}
}

// proposeChunk does not retain chunk.
func (l *leader) proposeChunk(chunk *api.HandoffChunk) {
	if l.change != nil && l.change.phase >= phaseCopying {
		chunk.TargetId = l.change.targetID
	}
	l.host.Metrics.Add(metrics.HandoffBytes, int64(len(chunk.Contexts)))
	l.proposeEntry(l.encodeCommand(&api.Command{Body: &api.Command_Handoff{Handoff: chunk}}), proposal{})
}

// announceSeal sends TakeOver right behind the handoff's entries, so the target
// makes them and its own vote durable with one sync.
func (l *leader) announceSeal() {
	h, change := l.host, l.change
	timeout := takeOverTimeout + time.Duration(l.log.getBytesAfter(l.getFollower(change.targetID).matchIndex))*time.Second/takeOverBytesPerSecond
	if h.Loop.Now()-change.phaseTime > timeout || !h.view[change.targetID].IsReachable {
		h.Metrics.Increment(metrics.SwitchesTimedOut)
		l.forceElection()
	} else if !change.isAnnounced {
		change.isAnnounced = true
		request := &api.TakeOver{Term: l.log.term, SealIndex: l.log.getLastIndex()}
		l.send(change.targetID, env.ClassData, &api.PeerMessage{Body: &api.PeerMessage_TakeOver{TakeOver: request}})
	}
}

func (l *leader) tickSwitch() {
	if l.change != nil {
		l.change.isAnnounced = false
		l.tickCopy()
	}
}

// forceElection steps down and campaigns. Raft has no call for stepping down, so
// the leader is shown a message from the next term.
func (l *leader) forceElection() {
	l.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(l.host.set.NodeID), Term: new(l.log.term + 1)})
	l.host.Metrics.Increment(metrics.Campaigns)
	_ = l.raft.Campaign()
}

func (l *leader) abandonSwitch() {
	l.host.Metrics.Increment(metrics.SwitchesAbandoned)
	reason := "has not caught up with"
	if peer := l.host.view[l.change.targetID]; !peer.AcceptsLeaders() {
		reason = "is unreachable, stalled, full or drained and cannot lead"
	}
	for _, c := range l.change.calls {
		refuseCall(c, "node %d %s partition %d", l.change.targetID, reason, l.id)
	}
	l.endSwitch()
	l.discardHandoff()
	l.dispatchParked()
}

// discardHandoff revokes the chunks that are logged so far, if any.
func (l *leader) discardHandoff() {
	l.endBackgroundCopy()
	if chunk := l.manager.CancelExport(); chunk != nil {
		l.proposeChunk(chunk)
	}
}

func (l *leader) endSwitch() {
	if l.change != nil {
		l.recordPhaseTime()
		l.change = nil
		l.releaseCopySlot()
	}
}
