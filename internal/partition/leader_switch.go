package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/partition/handoff"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func (w *worker) newSwitchScheduler() *handoff.Scheduler {
	settings := &w.replicaStore.Settings
	return handoff.NewScheduler(handoff.Config{
		NodeID: w.nodeID, LoopCount: w.replicaStore.LoopCount, Loop: w.loop, Metrics: w.metrics, Send: w.sendToPeer, CountLeaders: w.countLeaders,
		DrainWindow: settings.DrainWindow, DisableHandoff: settings.DisableHandoff,
		ChunkBytes: settings.BulkBytes, StepBytes: settings.StepBytes, ReplicaLogBytes: settings.ReplicaLogBytes,
	})
}

// IsPreempting reports whether the handoffs of any loop preempt its requests. It is safe for concurrent use.
func (s *ReplicaStore) IsPreempting() bool {
	return slices.ContainsFunc(s.workers, func(w *worker) bool { return w.switches.IsPreempting() })
}

// GetLeaderStatus implements handoff.Source.
func (l *leader) GetLeaderStatus() handoff.LeaderStatus {
	return handoff.LeaderStatus{
		Partition: l.replica.descriptor, LastProposedIndex: l.getLastProposedIndex(), IsServing: l.isServing(), IsChangingMembership: l.isChangingMembership,
		FailoverAge: l.replica.election.GetFailoverAge(),
	}
}

func (l *leader) getLastProposedIndex() uint64 {
	return l.replica.log.GetLastIndex() + uint64(l.proposals.GetUnsubmittedCount())
}

func (w *worker) countLeaders() map[uint64]int {
	counts := make(map[uint64]int)
	for _, r := range w.replicas.Members() {
		if r.leader != nil && r.leader.switcher.IsActive() {
			counts[r.leader.switcher.GetTarget()]++
		} else {
			counts[r.group.GetLeaderID()]++
		}
	}
	return counts
}

// ProposeHandoff implements handoff.Source.
func (l *leader) ProposeHandoff(chunk *logpb.HandoffChunk) {
	l.proposals.AddHandoffChunk(chunk)
	l.worker.activateReplica(l.replica)
	l.worker.drain.RecordChunk(chunk, l.replica.locateChunk(l.getLastProposedIndex()), l.worker.replicaStore.isStopping.Load())
	if chunk.Seal && l.switcher.IsTransferring() {
		l.keepSealedContexts()
	}
}

// SetCommitAnnouncements implements handoff.Source.
func (l *leader) SetCommitAnnouncements(isEnabled bool) {
	l.announcesCommit = isEnabled || l.isChangingMembership
}

func (l *leader) handleTransferLeader(c *call, targetID uint64) {
	if targetID == l.worker.nodeID {
		l.isAccidental = false
		l.respondWithRoute(c)
	} else if !l.rejectIfOutdated(c, c.request.GetTransferLeader().Term, l.replica.log.Term) {
		l.switcher.RequestSwitch(c, targetID)
	}
}

func (l *leader) forceElection() { l.CampaignFromTerm(l.replica.log.Term + 1) }

// CampaignFromTerm steps down and campaigns. term must exceed the current one.
func (l *leader) CampaignFromTerm(term uint64) {
	l.replica.election.StepDownAndCampaign(term, l.replica.getElectorate())
	l.replica.markDirty()
}
