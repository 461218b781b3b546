package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/rejoin"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func newRejoinService(w *worker) *rejoin.Service {
	s := w.replicaStore
	return rejoin.NewService(rejoin.Config{
		NodeID: w.nodeID, JoinAddresses: s.JoinAddresses, Loop: w.loop, Metrics: w.metrics, Logger: s.Logger, Directory: w.directory, IntactRanges: s.intactRanges,
		Receipts:    &s.receipts,
		DiskCheck:   s.diskCheck,
		GetRandom:   w.runtime.GetRandom,
		GetView:     func() liveness.View { return w.view },
		SendMessage: w.sendToPeer,
	})
}

func (r *replica) startRecovery() {
	if r.checkDirectory(); !r.isRemoved {
		r.rejoin.Start()
	}
}

// repeatRecovery replaces a running replica by one that recovers, as after a restart.
func (r *replica) repeatRecovery() {
	if r.processReady(); !r.isPaused() {
		r.reopenReplica().startRecovery()
	}
}

// GetDescriptor implements rejoin.Target.
func (r *replica) GetDescriptor() *api.Descriptor { return r.descriptor }

// ListLaggingVoters implements rejoin.Target.
func (r *replica) ListLaggingVoters() []uint64 { return r.lagging.ListIDs() }

// RequestTicks implements rejoin.Target.
func (r *replica) RequestTicks() { r.worker.activateReplica(r) }

// JoinGroup implements rejoin.Target.
func (r *replica) JoinGroup(announcements []consensus.Message) {
	r.startRaft()
	for _, message := range announcements {
		r.sendRaftMessage(message)
	}
}

func (r *replica) handleRecoveryProbe(fromNodeID uint64, probe *peerpb.RecoveryProbe) {
	if r.processReady(); r.isRemoved || r.incoming.IsInstalling() || !r.checkHistory(fromNodeID, probe.History) {
		return
	}
	if isFloorLowered := r.rejoin.ObserveProbe(fromNodeID, probe); isFloorLowered {
		r.scheduleElection()
	}
	if len(probe.MarkedVoters) > 0 && r.leader != nil {
		r.leader.redirectCalls()
	}
	// A leader sends no probes. The view misses its restart if a delayed append
	// arrives with, or without, the pings of its old process.
	if fromNodeID == r.group.GetLeaderID() {
		r.group.ForgetLeader()
		r.markDirty()
	}
	if r.leader != nil && !r.leader.checkRestartedFollower(fromNodeID, probe) {
		return
	}
	if r.descriptor.NeedsRecoveryCounts() && probe.RecoveryCount > r.getRecoveryCount(fromNodeID) {
		// The recovery may end without this reply, and so without this term.
		r.discardVotesAndConfirmations()
	}
	r.rejoin.AnswerProbe(fromNodeID, probe)
}

func (r *replica) handleRecoveryReply(fromNodeID uint64, reply *api.RecoveryReply) {
	if !r.rejoin.IsAwaitingReply(reply) {
		if r.shouldCampaign() && r.rejoin.RecordProbedPosition(fromNodeID, reply) {
			r.repeatRecovery()
		}
		return
	}
	if r.deleteIfCompared(fromNodeID, reply); r.isRemoved {
		return
	}
	isRecorded, isNewer := r.rejoin.RecordReply(fromNodeID, reply)
	if !isRecorded {
		return
	}
	if len(reply.LaggingVoters) > 0 {
		r.setLaggingVoters(reply.LaggingVoters)
	}
	if isNewer {
		r.removeIfExcluded(reply.Partition)
	}
	if !r.isRemoved {
		r.rejoin.ContinueAfterReply(reply, isNewer)
	}
}

// checkRestartedFollower reports whether the follower still has all entries that
// it acknowledged in this term. Raft cannot take an acknowledgement back, so
// otherwise the leader starts a new term, keeping its transactions.
func (l *leader) checkRestartedFollower(nodeID uint64, probe *peerpb.RecoveryProbe) (isConsistent bool) {
	f := l.getFollower(nodeID)
	f.RecordRestart(probe.AppliedIndex)
	l.worker.activateReplica(l.replica)
	// Raft does not see the acknowledgements of a voter whose demotion is pending.
	match := max(l.replica.group.GetMatchIndex(nodeID), f.GetMatchIndex())
	l.replica.rejoin.RaiseProgress(nodeID, min(match, l.replica.log.Commit), 0)
	if match <= probe.AppliedIndex || probe.Last.GetTerm() == l.replica.log.Term && probe.Last.GetIndex() >= match {
		return true
	}
	l.worker.metrics.Increment(metrics.DiskRollbacksDetected)
	l.excludeFollower(nodeID)
	l.startTermAfter(l.replica.log.Term + 1)
	return false
}

// recordHeldIndexes uses the leader's applied index, since the followers can commit an
// entry before the leader has synced it.
func (l *leader) recordHeldIndexes() {
	l.replica.rejoin.RaiseProgress(l.worker.nodeID, l.replica.getAppliedIndex(), 0)
	l.visitFollowers(func(f *replication.Follower) {
		l.replica.rejoin.RaiseProgress(f.NodeID, min(f.GetMatchIndex(), l.replica.log.Commit), 0)
	})
}
