package partition

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// MaxDrainWindow bounds Settings.DrainWindow, so that a commit takes at most a second
	// even if its switch also reaches takeOverTimeout.
	MaxDrainWindow = 500 * time.Millisecond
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

// switchPurpose is what follows a handoff.
type switchPurpose int

const (
	// purposeTransfer makes another voter the leader.
	purposeTransfer switchPurpose = iota
	// purposeNewTerm makes this node the leader of a later term.
	purposeNewTerm
	// purposeSplit stays in phaseCopying until the leader logs or refuses its split.
	purposeSplit
)

// switchSource is what a switcher needs from its leader.
type switchSource interface {
	// The switcher only reads the view, the descriptor and the log.
	getView() liveness.View
	getDescriptor() *api.Descriptor
	getLog() *raftlog.Log
	// getLastProposedIndex includes the proposals that are not in the log yet.
	getLastProposedIndex() uint64
	getFollower(nodeID uint64) *replication.Follower
	isFarBehind(nodeID uint64) bool
	isLagging(nodeID uint64) bool
	// getManager returns the transactions, or nil before the leader has served.
	getManager() *txn.Manager
	isServing() bool
	hasMembershipChange() bool
	// countLeaders returns how many of the loop's partitions each node leads or is taking over.
	countLeaders() map[uint64]int

	// proposeHandoff does not retain chunk.
	proposeHandoff(chunk *logpb.HandoffChunk)
	SendHeartbeats()
	// setCommitAnnouncements selects whether followers get the commit index at once.
	setCommitAnnouncements(isEnabled bool)
	// sendTakeOver asks targetID to campaign once it has the whole log.
	sendTakeOver(targetID uint64)
	forceElection()
	campaignFromTerm(term uint64)
	// cancelSplit refuses a split that is not proposed yet, and ends its copy.
	cancelSplit()
	dispatchParked()
	// markDirty schedules a call of advanceSwitch.
	markDirty()
}

// switcher hands the leadership and the open transactions of one term to another voter.
//
// It performs no I/O and is not safe for concurrent use.
type switcher struct {
	*switchScheduler
	source switchSource
	// attempt is the switch in progress, or nil.
	attempt *switchAttempt
}

// switchAttempt is the progress of one switch.
type switchAttempt struct {
	purpose switchPurpose
	// term is the one after which purposeNewTerm campaigns.
	term uint64
	// uncopiedBytes is the size of the handoff at the last call of skipCopy, and reservedBytes
	// its part of switchScheduler.uncopiedBytes.
	uncopiedBytes, reservedBytes int
	// targetID is this node, except for purposeTransfer.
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

func (s *switcher) isActive() bool { return s.attempt != nil }

func (s *switcher) hasPurpose(purpose switchPurpose) bool {
	return s.attempt != nil && s.attempt.purpose == purpose
}

// isChangingTerm excludes the copy of a split, which yields to any other handoff.
func (s *switcher) isChangingTerm() bool { return s.isActive() && !s.hasPurpose(purposeSplit) }

func (s *switcher) isInPhase(phase switchPhase) bool {
	return s.attempt != nil && s.attempt.phase == phase
}

// hasStartedHandoff reports whether a switch has gone beyond waiting for its target.
func (s *switcher) hasStartedHandoff() bool { return s.isActive() && !s.isInPhase(phaseCatchingUp) }

func (s *switcher) isTarget(nodeID uint64) bool {
	return s.attempt != nil && s.attempt.targetID == nodeID
}

// requestSwitch refuses c, or leaves it to the next leader. targetID is another node.
func (s *switcher) requestSwitch(c *call, targetID uint64) {
	partition, target := s.source.getDescriptor(), s.source.getView()[targetID]
	switch {
	case !partition.HasReplica(targetID):
		refuseCall(c, "node %d has no replica of partition %d, whose voters are %v", targetID, partition.Id, partition.Voters)
	case target.IsDraining && target.IsReachable:
		refuseCall(c, "node %d is drained", targetID)
	case target.IsDegraded && target.IsReachable && !s.canSucceed(targetID):
		refuseCall(c, "node %d is degraded: its disk or network is much slower than those of its peers", targetID)
	case s.isChangingTerm() && s.attempt.targetID != targetID:
		refuseCall(c, "partition %d is switching to node %d", partition.Id, s.attempt.targetID)
	default:
		s.startSwitch(targetID)
		s.attempt.calls = append(s.attempt.calls, c)
	}
}

// switchIfDraining moves leadership off a node that is drained, stalled or degraded,
// and reports whether it has yet to move.
func (s *switcher) switchIfDraining() (isPending bool) {
	if s.source.getView()[s.nodeID].IsPreferredLeader() {
		return false
	}
	s.switchToOtherVoter()
	return true
}

func (s *switcher) switchToOtherVoter() {
	if !s.isChangingTerm() && s.source.isServing() {
		if targetID := s.chooseSuccessor(); targetID != 0 {
			s.startSwitch(targetID)
		}
	}
}

func (s *switcher) startSwitch(targetID uint64) {
	if s.isChangingTerm() {
		return
	}
	s.source.cancelSplit()
	s.attempt = &switchAttempt{targetID: targetID}
	s.metrics.Increment(metrics.SwitchesStarted)
	s.enterPhase(phaseCatchingUp)
	s.probeTarget()
}

func (s *switcher) enterPhase(phase switchPhase) {
	s.recordPhaseTime()
	s.attempt.phase, s.attempt.phaseTime = phase, s.loop.Now()
	// Announcing doubles the messages of each commit, so the long phases do without.
	s.source.setCommitAnnouncements(phase != phaseQueued && phase != phaseCopying)
	s.source.markDirty()
}

func (s *switcher) recordPhaseTime() {
	events := [...]metrics.Event{
		phaseQueued: metrics.SwitchCatchUpMicroseconds, phaseCatchingUp: metrics.SwitchCatchUpMicroseconds,
		phaseCopying: metrics.SwitchCopyMicroseconds, phaseDraining: metrics.SwitchDrainMicroseconds, phaseSealed: metrics.SwitchTransferMicroseconds,
	}
	if s.attempt.phaseTime != 0 && s.isChangingTerm() {
		s.metrics.Add(events[s.attempt.phase], (s.loop.Now() - s.attempt.phaseTime).Microseconds())
	}
}

// probeTarget also gives the target the commit index, so that it applies the log
// before the pause.
func (s *switcher) probeTarget() {
	attempt, target := s.attempt, s.source.getFollower(s.attempt.targetID)
	attempt.probeIndex, attempt.probeResponseCount, attempt.probeTime = s.source.getLog().GetLastIndex(), target.GetResponseCount(), s.loop.Now()
	target.RequestHeartbeat()
	s.source.SendHeartbeats()
}

// advanceSwitch runs at the end of each turn of the leader.
func (s *switcher) advanceSwitch() {
	attempt := s.attempt
	if attempt == nil {
		return
	}
	isTargetReady := s.source.getDescriptor().HasVoter(attempt.targetID) && s.source.getView()[attempt.targetID].AcceptsLeaders()
	if attempt.phase == phaseCatchingUp {
		s.advanceCatchUp(isTargetReady)
	} else if attempt.phase != phaseSealed && attempt.purpose == purposeTransfer && !isTargetReady {
		s.abandonSwitch()
		return
	}
	if attempt.phase == phaseQueued && attempt.purpose != purposeSplit && s.canSkipCopy(attempt.uncopiedBytes) && s.skipCopy() {
		s.releaseCopySlot(s)
	}
	if attempt.phase == phaseCopying {
		s.advanceCopy()
	}
	if attempt.phase == phaseDraining {
		window, elapsed := s.settings.DrainWindow, s.loop.Now()-attempt.phaseTime
		if elapsed >= window || !s.source.getManager().HasRecentContext(window+elapsed) {
			s.sealHandoff()
		}
	} else if attempt.phase == phaseSealed && s.source.getLastProposedIndex() == s.source.getLog().GetLastIndex() {
		if attempt.purpose == purposeNewTerm {
			s.source.campaignFromTerm(attempt.term)
		} else {
			s.announceSeal()
		}
	}
}

func (s *switcher) advanceCatchUp(isTargetReady bool) {
	attempt, target := s.attempt, s.source.getFollower(s.attempt.targetID)
	now := s.loop.Now()
	isCurrent := target.GetResponseCount() > attempt.probeResponseCount && target.GetMatchIndex() >= attempt.probeIndex
	switch {
	case now-attempt.phaseTime > catchUpTimeout:
		s.abandonSwitch()
	case !isCurrent || !isTargetReady || s.source.hasMembershipChange():
	case !s.source.getView()[s.nodeID].IsStalled && s.source.getManager().DelaysSwitch(attempt.phaseTime):
	case now-attempt.probeTime > maxTargetLag+(now-attempt.phaseTime)/4 || s.source.getLog().GetBytesAfter(target.GetAppliedIndex()) > 2*replication.MaxFollowerLagBytes:
		s.probeTarget()
	default:
		s.startHandoff()
	}
}

// startHandoff follows the catch-up.
func (s *switcher) startHandoff() {
	if !s.skipCopy() {
		s.queueCopy()
	}
}

// skipCopy continues without the copy phase if the scheduler has room for the whole handoff.
// A stalled node cannot wait for that room, since its followers are about to campaign.
func (s *switcher) skipCopy() (isSkipped bool) {
	byteCount := s.source.getManager().GetUncopiedBytes()
	s.attempt.uncopiedBytes = byteCount
	isUrgent := s.source.getView()[s.nodeID].IsStalled && byteCount <= s.settings.BulkBytes
	if !s.settings.DisableHandoff && !isUrgent && !s.canSkipCopy(byteCount) {
		return false
	}
	s.attempt.reservedBytes = byteCount
	s.uncopiedBytes += byteCount
	s.source.getManager().StartPacing()
	s.finishCopy()
	return true
}

// finishCopy starts the drain phase, which only a transfer has.
func (s *switcher) finishCopy() {
	if s.hasPurpose(purposeNewTerm) {
		s.sealHandoff()
		return
	}
	s.enterPhase(phaseDraining)
	if window := s.settings.DrainWindow; window > 0 {
		s.loop.After(window, s.source.markDirty)
	}
}

// sealHandoff freezes the transactions and proposes the rest of their handoff.
func (s *switcher) sealHandoff() {
	s.enterPhase(phaseSealed)
	s.metrics.Increment(metrics.SwitchesSealed)
	for _, chunk := range s.source.getManager().Freeze() {
		if !s.settings.DisableHandoff {
			s.proposeChunk(chunk)
		}
	}
}

// proposeChunk does not retain chunk.
func (s *switcher) proposeChunk(chunk *logpb.HandoffChunk) {
	// A leader that is its own target holds the contexts twice.
	if s.hasPurpose(purposeTransfer) || s.hasPurpose(purposeNewTerm) && s.source.getManager().HasMemoryForCopies(1) {
		chunk.TargetId = s.attempt.targetID
	}
	s.metrics.Add(metrics.HandoffBytes, int64(len(chunk.Contexts)))
	s.source.proposeHandoff(chunk)
}

// announceSeal sends TakeOver right behind the handoff's entries, so the target
// makes them and its own vote durable with one sync.
func (s *switcher) announceSeal() {
	attempt := s.attempt
	timeout := takeOverTimeout + time.Duration(s.source.getLog().GetBytesAfter(s.source.getFollower(attempt.targetID).GetMatchIndex()))*time.Second/takeOverBytesPerSecond
	if s.loop.Now()-attempt.phaseTime > timeout || !s.source.getView()[attempt.targetID].IsReachable {
		s.metrics.Increment(metrics.SwitchesTimedOut)
		s.source.forceElection()
	} else if !attempt.isAnnounced {
		attempt.isAnnounced = true
		s.source.sendTakeOver(attempt.targetID)
	}
}

func (s *switcher) tickSwitch() {
	if s.attempt != nil {
		s.attempt.isAnnounced = false
		s.tickCopy()
	}
}

func (s *switcher) abandonSwitch() {
	s.metrics.Increment(metrics.SwitchesAbandoned)
	reason := "has not caught up with"
	if peer := s.source.getView()[s.attempt.targetID]; !peer.AcceptsLeaders() {
		reason = "is unreachable, stalled, full or drained and cannot lead"
	}
	for _, c := range s.attempt.calls {
		refuseCall(c, "node %d %s partition %d", s.attempt.targetID, reason, s.source.getDescriptor().Id)
	}
	s.endSwitch()
	s.discardHandoff()
	s.source.dispatchParked()
}

// discardHandoff revokes the chunks that are logged so far, if any.
func (s *switcher) discardHandoff() {
	if chunk := s.source.getManager().CancelExport(); chunk != nil {
		s.proposeChunk(chunk)
	}
}

func (s *switcher) endSwitch() {
	if s.attempt != nil {
		s.recordPhaseTime()
		s.uncopiedBytes -= s.attempt.reservedBytes
		s.attempt = nil
		s.releaseCopySlot(s)
	}
}
