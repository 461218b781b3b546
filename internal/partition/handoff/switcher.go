package handoff

import (
	"cmp"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const (
	// MaxDrainWindow bounds Config.DrainWindow, so that a commit takes about a second
	// if the target of its switch then fails to campaign.
	MaxDrainWindow = 500 * time.Millisecond
	// catchUpTimeout is how long a switch waits for its target, while serving.
	catchUpTimeout = 3 * time.Second
	// maxTargetLag, plus the round trip, is the time within which the target must acknowledge the log's
	// end, since the partition pauses for about that long.
	maxTargetLag = 100 * time.Millisecond
	// maxCongestedLag is the time after which a congested node prefers any target that answers to the least loaded.
	maxCongestedLag = 500 * time.Millisecond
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

// Switcher hands the leadership and the open transactions of one term to another voter.
//
// It performs no I/O and is not safe for concurrent use.
type Switcher struct {
	scheduler    *Scheduler
	config       *Config
	source       Source
	replica      Replica
	transactions Transactions
	load         loadMeter
	// attempt is the switch in progress, or nil.
	attempt *switchAttempt
}

// switchAttempt is the progress of one switch.
type switchAttempt struct {
	purpose switchPurpose
	// term is the one after which purposeNewTerm campaigns.
	term uint64
	// uncopiedBytes is the size of the handoff at the last call of skipCopy, and reservedBytes
	// its part of Scheduler.uncopiedBytes.
	uncopiedBytes, reservedBytes int
	// loadPerByte is the number of recent requests per uncopied byte, as of phaseQueued.
	loadPerByte float64
	// targetID is this node, except for purposeTransfer.
	targetID  uint64
	phase     switchPhase
	phaseTime time.Duration
	// calls are the TransferLeader requests. They succeed on the new leader.
	calls []Call
	// isEvacuation is set if the switch has started only because this node gives up its leaders.
	isEvacuation bool
	copy         handoffCopy

	// The target must reach probeIndex, and answer more than probeResponseCount
	// times, soon after probeTime.
	probeIndex         uint64
	probeResponseCount int
	probeTime          time.Duration
	isAnnounced        bool
	// sealedTickCount is the number of ticks in phaseSealed.
	sealedTickCount int
}

// SetTransactions takes the transactions that the leader begins to serve, or nil once they are closed.
func (s *Switcher) SetTransactions(transactions Transactions) { s.transactions = transactions }

func (s *Switcher) getDescriptor() *api.Descriptor { return s.source.GetLeaderStatus().Partition }

func (s *Switcher) getFollower(nodeID uint64) *replication.Follower {
	return s.replica.Followers.GetFollower(nodeID)
}

func (s *Switcher) getTimings() *liveness.Timings { return s.scheduler.view[s.config.NodeID].Timings }

// IsActive reports whether a switch, or the copy of a split, is in progress.
func (s *Switcher) IsActive() bool { return s.attempt != nil }

func (s *Switcher) hasPurpose(purpose switchPurpose) bool {
	return s.attempt != nil && s.attempt.purpose == purpose
}

// isChangingTerm excludes the copy of a split, which yields to any other handoff.
func (s *Switcher) isChangingTerm() bool { return s.IsActive() && !s.hasPurpose(purposeSplit) }

func (s *Switcher) isInPhase(phase switchPhase) bool {
	return s.attempt != nil && s.attempt.phase == phase
}

// HasStartedHandoff reports whether a switch has gone beyond waiting for its target.
func (s *Switcher) HasStartedHandoff() bool { return s.IsActive() && !s.isInPhase(phaseCatchingUp) }

// IsPaused reports whether new transactions are parked until the switch ends.
func (s *Switcher) IsPaused() bool { return s.isInPhase(phaseDraining) || s.IsSealed() }

// IsSealed reports whether the leader must not serve in this term again.
func (s *Switcher) IsSealed() bool { return s.isInPhase(phaseSealed) }

// IsTransferring reports whether the target is another node.
func (s *Switcher) IsTransferring() bool { return s.hasPurpose(purposeTransfer) }

// GetTarget returns the node that is to serve the transactions next. It requires IsActive.
func (s *Switcher) GetTarget() (nodeID uint64) { return s.attempt.targetID }

// IsTarget reports whether a switch to nodeID is in progress.
func (s *Switcher) IsTarget(nodeID uint64) bool {
	return s.attempt != nil && s.attempt.targetID == nodeID
}

// AdmitRequest reports whether a serving leader may execute request. Otherwise it must park it.
func (s *Switcher) AdmitRequest(request *api.Request) bool {
	s.load.recordRequest(s.config.Loop.Now())
	return s.attempt == nil || s.admitDuringSwitch(request)
}

func (s *Switcher) admitDuringSwitch(request *api.Request) bool {
	header := cmp.Or(request.GetStatement().GetHeader(), request.GetCommit().GetHeader())
	isNewTransaction := header != nil && header.Epoch == 0 && !header.Started
	if s.parksFirstRequests() && (isNewTransaction || request.HasPermit()) {
		// This loop would refuse it, and its client would back off for longer than the switch takes.
		s.attempt.copy.hasParkedStatement = true
		return false
	}
	return s.admitStatement(request.GetStatement()) && (!isNewTransaction || !s.isInPhase(phaseDraining))
}

// RequestSwitch refuses c, or leaves it to the next leader. targetID is another node.
func (s *Switcher) RequestSwitch(c Call, targetID uint64) {
	partition, target := s.getDescriptor(), s.scheduler.view[targetID]
	switch {
	case !partition.HasReplica(targetID):
		refuseCall(c, "node %d has no replica of partition %d, whose voters are %v", targetID, partition.Id, partition.Voters)
	case target.IsDraining && target.IsReachable:
		refuseCall(c, "node %d is drained", targetID)
	case target.IsDegraded && target.IsReachable && !s.CanSucceed(targetID):
		refuseCall(c, "node %d is degraded: its CPU, disk or network is much slower than those of its peers", targetID)
	case len(s.listPreferredReplicas(targetID)) > 0:
		refuseCall(c, "the policy's leader regions prefer nodes %v to node %d", s.listPreferredReplicas(targetID), targetID)
	case s.isChangingTerm() && s.attempt.targetID != targetID:
		refuseCall(c, "partition %d is switching to node %d", partition.Id, s.attempt.targetID)
	default:
		s.StartSwitch(targetID)
		s.attempt.calls, s.attempt.isEvacuation = append(s.attempt.calls, c), false
	}
}

// SwitchIfDraining moves leadership off a node that is drained, stalled, degraded or in a less preferred
// region, and reports whether it has yet to move.
func (s *Switcher) SwitchIfDraining() (isPending bool) {
	if s.scheduler.view[s.config.NodeID].IsPreferredLeader() {
		return s.switchToPreferredRegion()
	}
	if !s.isChangingTerm() {
		if s.SwitchToOtherVoter(); s.IsTransferring() {
			s.attempt.isEvacuation = true
		}
	}
	return true
}

// SwitchToOtherVoter starts a switch to the best successor, if there is one.
func (s *Switcher) SwitchToOtherVoter() {
	if !s.isChangingTerm() && s.source.GetLeaderStatus().IsServing {
		if targetID := s.chooseSuccessor(); targetID != 0 {
			s.StartSwitch(targetID)
		}
	}
}

// StartSwitch starts a switch to targetID, unless another one is in progress.
func (s *Switcher) StartSwitch(targetID uint64) {
	if s.isChangingTerm() {
		return
	}
	s.source.CancelSplit()
	s.attempt = &switchAttempt{targetID: targetID}
	s.config.Metrics.Increment(metrics.SwitchesStarted)
	s.enterPhase(phaseCatchingUp)
	s.probeTarget()
}

// SwitchToOwnTerm starts or continues a handoff to this node's own leadership after term. Without
// canCommit no copy could advance, so it seals at once. After a proposed split, which consumes
// the previous handoff, it logs all contexts again.
func (s *Switcher) SwitchToOwnTerm(term uint64, canCommit bool) {
	isServing := s.source.GetLeaderStatus().IsServing
	if !s.hasPurpose(purposeNewTerm) {
		s.source.CancelSplit()
		s.CancelHandoff()
		s.attempt = &switchAttempt{purpose: purposeNewTerm, targetID: s.config.NodeID}
	}
	switch s.attempt.term = max(s.attempt.term, term); {
	case s.IsSealed():
		s.replica.Wake()
	case !canCommit || !isServing:
		s.sealHandoff()
	case s.isInPhase(phaseCatchingUp):
		s.startHandoff()
	}
}

func (s *Switcher) enterPhase(phase switchPhase) {
	s.recordPhaseTime()
	s.attempt.phase, s.attempt.phaseTime = phase, s.config.Loop.Now()
	// Announcing doubles the messages of each commit, so the long phases do without.
	s.source.SetCommitAnnouncements(phase != phaseQueued && phase != phaseCopying)
	s.replica.Wake()
}

func (s *Switcher) recordPhaseTime() {
	events := [...]metrics.Event{
		phaseQueued: metrics.SwitchCatchUpMicroseconds, phaseCatchingUp: metrics.SwitchCatchUpMicroseconds,
		phaseCopying: metrics.SwitchCopyMicroseconds, phaseDraining: metrics.SwitchDrainMicroseconds, phaseSealed: metrics.SwitchTransferMicroseconds,
	}
	if s.attempt.phaseTime != 0 && s.isChangingTerm() {
		s.config.Metrics.Add(events[s.attempt.phase], (s.config.Loop.Now() - s.attempt.phaseTime).Microseconds())
	}
}

// probeTarget also gives the target the commit index, so that it applies the log
// before the pause.
func (s *Switcher) probeTarget() {
	attempt, target := s.attempt, s.getFollower(s.attempt.targetID)
	attempt.probeIndex, attempt.probeResponseCount, attempt.probeTime = s.replica.Log.GetLastIndex(), target.GetResponseCount(), s.config.Loop.Now()
	target.RequestHeartbeat()
	s.source.SendHeartbeats()
}

// AdvanceSwitch runs at the end of each turn of the leader.
func (s *Switcher) AdvanceSwitch() {
	attempt := s.attempt
	if attempt == nil {
		return
	}
	isTargetReady := s.getDescriptor().HasVoter(attempt.targetID) && s.scheduler.view[attempt.targetID].AcceptsLeaders()
	if attempt.phase == phaseCatchingUp {
		s.advanceCatchUp(isTargetReady)
	} else if attempt.phase != phaseSealed && attempt.purpose == purposeTransfer && !isTargetReady {
		s.abandonSwitch()
		return
	}
	if attempt.phase == phaseQueued && attempt.purpose != purposeSplit && s.scheduler.canSkipCopy(attempt.uncopiedBytes) && s.skipCopy() {
		s.scheduler.releaseCopySlot(s)
	}
	if attempt.phase == phaseCopying {
		s.advanceCopy()
	}
	if attempt.phase == phaseDraining {
		window, elapsed := s.config.DrainWindow, s.config.Loop.Now()-attempt.phaseTime
		if elapsed >= window || !s.transactions.HasRecentContext(window+elapsed) {
			s.sealHandoff()
		}
	} else if attempt.phase == phaseSealed && s.source.GetLeaderStatus().LastProposedIndex == s.replica.Log.GetLastIndex() {
		s.advanceSeal()
	}
	if s.preemptsRequests() && attempt.phase > phaseCopying {
		// An acknowledgement may have made room for another copy.
		s.scheduler.scheduleChunk()
	}
}

func (s *Switcher) advanceCatchUp(isTargetReady bool) {
	attempt, target := s.attempt, s.getFollower(s.attempt.targetID)
	now, roundTrip := s.config.Loop.Now(), s.getTimings().GetLastingRoundTrip(attempt.targetID)
	isCurrent := target.GetResponseCount() > attempt.probeResponseCount && target.GetMatchIndex() >= attempt.probeIndex
	switch {
	case attempt.isEvacuation && s.scheduler.view[s.config.NodeID].IsPreferredLeader():
		// After a stall of several nodes, the first to recover would otherwise get all their leaders.
		s.abandonSwitch()
	case now-attempt.phaseTime > catchUpTimeout+2*roundTrip:
		s.abandonSwitch()
	case !isCurrent && attempt.isEvacuation && s.scheduler.view[s.config.NodeID].IsCongested && now-attempt.probeTime > maxCongestedLag+roundTrip:
		s.replaceLaggingTarget()
	case !isCurrent || !isTargetReady || s.source.GetLeaderStatus().IsChangingMembership:
	case !s.scheduler.view[s.config.NodeID].IsStalled && s.transactions.DelaysSwitch(attempt.phaseTime):
	case s.scheduler.view[s.config.NodeID].IsCongested:
		// The lag is that of this node's link, and already delays each commit.
		s.startHandoff()
	case now-attempt.probeTime > maxTargetLag+roundTrip+(now-attempt.phaseTime)/4 || s.replica.Log.GetBytesAfter(target.GetAppliedIndex()) > 2*replication.MaxFollowerLagBytes:
		s.probeTarget()
	default:
		s.startHandoff()
	}
}

// startHandoff follows the catch-up.
func (s *Switcher) startHandoff() {
	if !s.skipCopy() {
		s.queueCopy()
	}
}

// skipCopy continues without the copy phase if the scheduler has room for the whole handoff.
// A stalled node cannot wait for that room, since its followers are about to campaign.
func (s *Switcher) skipCopy() (isSkipped bool) {
	byteCount := s.transactions.GetUncopiedBytes()
	s.attempt.uncopiedBytes = byteCount
	isUrgent := s.scheduler.view[s.config.NodeID].IsStalled && byteCount <= s.config.ChunkBytes
	if !s.config.DisableHandoff && !isUrgent && !s.scheduler.canSkipCopy(byteCount) {
		return false
	}
	s.attempt.reservedBytes = byteCount
	s.scheduler.uncopiedBytes += byteCount
	s.transactions.StartPacing()
	s.finishCopy()
	return true
}

// finishCopy starts the drain phase, which only a transfer has.
func (s *Switcher) finishCopy() {
	if s.hasPurpose(purposeNewTerm) {
		s.sealHandoff()
		return
	}
	s.enterPhase(phaseDraining)
	if window := s.config.DrainWindow; window > 0 {
		s.config.Loop.After(window, s.replica.Wake)
	}
}

// sealHandoff freezes the transactions and proposes the rest of their handoff.
func (s *Switcher) sealHandoff() {
	s.enterPhase(phaseSealed)
	s.config.Metrics.Increment(metrics.SwitchesSealed)
	for _, chunk := range s.transactions.Freeze() {
		if !s.config.DisableHandoff {
			s.proposeChunk(chunk)
		}
	}
}

// proposeChunk does not retain chunk.
func (s *Switcher) proposeChunk(chunk *logpb.HandoffChunk) {
	// A leader that is its own target holds the contexts twice.
	if s.hasPurpose(purposeTransfer) || s.hasPurpose(purposeNewTerm) && s.transactions.HasMemoryForCopies(1) {
		chunk.TargetId = s.attempt.targetID
	}
	s.config.Metrics.Add(metrics.HandoffBytes, int64(len(chunk.Contexts)))
	s.source.ProposeHandoff(chunk)
}

// Tick repeats a lost TakeOver and checks the copy. AdvanceSwitch must follow.
func (s *Switcher) Tick() {
	if s.attempt != nil {
		if s.attempt.isAnnounced = false; s.IsSealed() {
			s.attempt.sealedTickCount++
		}
		s.tickCopy()
	}
}

func (s *Switcher) abandonSwitch() {
	s.config.Metrics.Increment(metrics.SwitchesAbandoned)
	reason := "has not caught up with"
	if peer := s.scheduler.view[s.attempt.targetID]; !peer.AcceptsLeaders() {
		reason = "is unreachable, stalled, full or drained and cannot lead"
	}
	for _, c := range s.attempt.calls {
		refuseCall(c, "node %d %s partition %d", s.attempt.targetID, reason, s.getDescriptor().Id)
	}
	s.CancelHandoff()
	s.replica.DispatchParked()
}

// CancelHandoff ends the switch, and revokes the chunks that are logged so far, if any.
func (s *Switcher) CancelHandoff() {
	s.EndSwitch()
	if chunk := s.transactions.CancelExport(); chunk != nil {
		s.proposeChunk(chunk)
	}
}

// EndSwitch releases what a switch holds of the Scheduler, when the term ends or a split is proposed.
func (s *Switcher) EndSwitch() {
	if s.attempt != nil {
		s.recordPhaseTime()
		s.scheduler.uncopiedBytes -= s.attempt.reservedBytes
		s.attempt = nil
		s.scheduler.releaseCopySlot(s)
	}
}
