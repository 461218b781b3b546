package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// isPaused reports whether the replica ignores Raft input and output.
func (r *replica) isPaused() bool {
	return !r.group.IsStarted() || r.isRemoved || r.incoming.IsInstalling()
}

func (r *replica) step(message consensus.Message) {
	if r.leader != nil && message.GetFrom() == r.leader.excludedID && message.GetKind() == consensus.KindAppendResponse && message.GetTerm() == r.log.Term {
		return
	}
	// Recovery does not ask a voter whose demotion has committed, so no election may
	// rest on that voter and one other, whose disk could forget the term. Its pre-vote would only
	// start terms that this replica cannot win, each of which postpones the other voter's campaign.
	isVote := message.GetKind() == consensus.KindVoteResponse || message.GetKind() == consensus.KindPreVoteResponse && !message.IsRejection()
	if isVote && message.GetFrom() == membership.FindDepartingVoter(r.descriptor, r.group.ListPendingDescriptors()...) {
		return
	}
	if message.GetKind() == consensus.KindVoteResponse && message.GetTerm() == r.recoveryCounts.abandonedTerm {
		return
	}
	if r.group.StepMessage(message); r.group.HasOutput() {
		r.markDirty()
	}
}

func (r *replica) handleRaftMessage(fromNodeID uint64, envelope *peerpb.RaftMessage) {
	if message, err := consensus.DecodeMessage(envelope.Message, envelope.Entries); err == nil {
		r.handleDecodedMessage(fromNodeID, message, envelope)
	}
}

// handleDecodedMessage retains nothing of envelope that a frame can hold.
func (r *replica) handleDecodedMessage(fromNodeID uint64, message consensus.Message, envelope *peerpb.RaftMessage) {
	if r.isPaused() || !r.checkRaftHistory(fromNodeID, message, envelope.History) {
		return
	}
	if !r.checkRecoveryCounts(fromNodeID, message, envelope) {
		return
	}
	r.rejoin.ObserveSender(fromNodeID, envelope.Marked)
	if r.leader == nil && !message.IsFromLeader() && r.shouldIgnorePeer(message) {
		return
	}
	if r.leader != nil {
		if r.leader.addUnservedTerms(envelope.UnservedTerms); r.leader.interceptNewerTerm(message) {
			return
		}
	}
	switch message.GetKind() {
	case consensus.KindPreVote, consensus.KindVote:
		if !r.checkCandidate(message) {
			return
		}
	case consensus.KindAppend, consensus.KindHeartbeat:
		if r.shouldIgnoreLeader(message) {
			return
		}
		if message.GetKind() == consensus.KindHeartbeat && !r.rejoin.CheckAcknowledgedIndex(fromNodeID, message.GetCommitIndex()) {
			return
		}
		r.log.ReplicatedIndex = envelope.ProgressIndex
		r.rejoin.MergeProgress(envelope.Progress)
		r.receiveLag.updateTarget(r.log.GetLastIndex(), r.getLeaderAppliedIndex(), r.worker.loop.Now())
		if message.GetTerm() >= r.log.Term {
			r.setLaggingVoters(envelope.LaggingVoters)
		}
		r.postponeApply(&message)
	case consensus.KindAppendResponse, consensus.KindHeartbeatResponse:
		if r.leader != nil && message.GetTerm() == r.log.Term && !r.leader.observeResponse(fromNodeID, message, envelope) {
			return
		}
	}
	r.step(message)
	if message.GetKind() == consensus.KindVoteResponse {
		// The winner must be protected as a leader from the turn's next message on.
		r.processReady()
	}
}

// processReady carries out all of Raft's output. That excludes an applyBacklog.
func (r *replica) processReady() { r.processOutput(false) }

// processOutput is processReady, but with mayDefer a follower that catches up can leave
// some output for the next turn.
func (r *replica) processOutput(mayDefer bool) {
	for meter := r.worker.store.StartMeter(); !r.isPaused(); {
		if r.leader != nil {
			r.leader.submitProposals()
		}
		if !r.group.HasOutput() {
			break
		}
		if mayDefer && r.deferOutput(meter) {
			return
		}
		r.handleOutput(r.group.TakeOutput())
	}
	if r.isPaused() {
		return
	}
	if r.leader != nil {
		r.leader.endTurn()
	} else {
		r.campaignIfAsked()
	}
	r.rejoin.ClearLostDataIfCurrent()
	r.log.ReleaseEntries()
}

func (r *replica) handleOutput(output *consensus.Output) {
	if output.IsLeadershipChanged {
		r.handleRoleChange(output.IsNewTerm)
	}
	for _, message := range output.Messages {
		if message.GetKind() != consensus.KindHeartbeat || r.leader != nil && r.leader.shouldSendHeartbeat(message.GetTo()) {
			r.sendRaftMessage(message)
		}
	}
	if output.HasSnapshot {
		r.endApplyBacklog()
		r.installSnapshot(output)
		return
	}
	if output.NeedsRecord {
		r.log.AppendEntries(output.NewEntries)
		r.log.WriteRecord(output.NewEntries)
	}
	if len(output.CommittedEntries) > 0 {
		// An entry may end the leadership, and with it the announcements.
		if r.leader != nil && r.leader.announcesCommit {
			r.leader.sendAppends()
		}
		r.applyEntries(output.CommittedEntries)
	}
	if r.state != nil && !r.isPaused() {
		r.loadNewEntries(output.NewEntries)
	}
	if output.ConfirmedRound != 0 && r.leader != nil {
		r.leader.confirmations.CompleteRound(output.ConfirmedRound)
	}
	if output.NeedsSync() {
		r.log.CallAfterSync(func() { r.deliverResponses(output) })
	} else {
		output.Release()
	}
}

func (r *replica) handleRoleChange(isNewTerm bool) {
	if r.group.GetRole() != consensus.RoleLeader || isNewTerm {
		r.closeLeader()
	}
	if r.group.GetRole() == consensus.RoleLeader && r.leader == nil {
		r.endApplyBacklog()
		r.leader = newLeader(r)
	}
	if r.group.GetLeaderID() != 0 && r.leader == nil {
		r.rejoin.RecordOtherLeader()
	}
	r.worker.directory.SetLeader(r.id, r.group.GetLeaderID(), r.log.Term)
	if leaderID := r.group.GetLeaderID(); leaderID != 0 {
		r.worker.replicaStore.LeaderChanges.RecordLeader(&api.LeaderHint{PartitionId: r.id, LeaderId: leaderID, Term: r.log.Term})
	}
	r.updateCounted()
	r.election.HandleLeadershipChange(isNewTerm)
	r.scheduleElection()
	r.dispatchParked()
}

// deliverResponses ends output, once the replica's records are durable.
func (r *replica) deliverResponses(output *consensus.Output) {
	defer output.Release()
	if r.isRemoved {
		return
	}
	for _, response := range output.Responses {
		if response.GetTo() == r.worker.nodeID {
			r.step(response)
		} else {
			r.sendRaftMessage(response)
		}
	}
	if r.group.RecordSync(output); output.HasSnapshot || r.group.HasOutput() {
		r.markDirty()
	}
}

func (r *replica) sendRaftMessage(message consensus.Message) {
	// Only the history point shows whether a learner's answer is about the same log.
	if r.leader != nil && r.rejoin.NeedsHistoryPoint() && !r.descriptor.HasVoter(message.GetTo()) {
		return
	}
	envelope := &r.worker.envelope
	*envelope = peerpb.RaftMessage{ProgressIndex: r.updateReportedIndex(), Marked: r.rejoin.HasLostData()}
	if r.needsHistory(message) {
		envelope.History = r.rejoin.DescribeHistory()
	}
	if message.IsFromLeader() {
		envelope.ProgressIndex = r.log.ReplicatedIndex
		envelope.LaggingVoters, envelope.Progress = r.lagging.ListIDs(), r.log.Progress
		if r.leader != nil {
			r.leader.getFollower(message.GetTo()).RecordAnnouncement(r.log.ReplicatedIndex)
		}
	}
	if message.IsResponse() {
		envelope.UnservedTerms = r.unservedTerms
	}
	if message.GetKind() == consensus.KindHeartbeatResponse {
		envelope.Liveness = r.describeLiveness()
	}
	r.addRecoveryCounts(message, envelope)
	if consensus.FitsInFrame(&message, envelope) && message.GetTo() != r.worker.nodeID && r.worker.canSendFrames() {
		r.worker.outbox.addToFrame(r.id, &message, envelope)
	} else {
		envelope.Message, envelope.Entries = message.Encode()
		r.send(message.GetTo(), message.GetConnectionClass(), &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Raft{Raft: envelope}})
		envelope.Entries = nil
	}
}

// decodeEntry returns entry for the storage, and its configuration change, if any.
func decodeEntry(entry raftlog.Entry) (decoded storage.Entry, change *consensus.Change) {
	decoded = storage.Entry{Index: entry.Index, Term: entry.Term}
	if entry.IsConfiguration {
		change = consensus.DecodeChange(entry)
		decoded.Partition = change.Partition
	} else {
		decoded.Command = api.MustUnmarshalShared(entry.Data, &logpb.Command{})
	}
	return decoded, change
}

func (r *replica) applyEntries(entries []raftlog.Entry) {
	r.worker.metrics.Add(metrics.LogEntries, int64(len(entries)))
	for _, entry := range entries {
		if r.isRemoved {
			return
		}
		r.applyEntry(entry)
	}
}

func (r *replica) applyEntry(entry raftlog.Entry) {
	// The entries of a leader's own term are an empty one and then its proposals.
	isOwn := r.leader != nil && entry.Term == r.log.Term
	isFirst := entry.Term > r.state.State.AppliedTerm
	var command *logpb.Command
	var applied func(storage.Effects)
	if isOwn && !isFirst {
		command, applied = r.leader.proposals.PopProposal()
	}
	decoded := storage.Entry{Index: entry.Index, Term: entry.Term, Command: command}
	var change *consensus.Change
	if command == nil && !entry.IsConfiguration {
		decoded.Command = r.worker.commitDecoder.Decode(entry.Data)
	} else if command == nil {
		decoded, change = decodeEntry(entry)
	}
	if isBulkCommand(decoded.Command) {
		defer r.worker.chargeBulkSince(r.worker.loop.ReadClock())
	}
	if isFirst || r.consumed != nil || len(r.unservedTerms) > 0 {
		r.updateConsumedHandoff(decoded, isFirst)
	}
	effects := r.state.Apply(decoded, r.worker.loop.Now())
	if effects.Timestamp != 0 {
		r.commitCount++
	}
	if change != nil {
		r.applyMembershipChange(change)
	} else if effects.Child != nil {
		r.applySplit(effects.Child, entry.Index)
	} else if checkID := decoded.Command.GetCheckId(); checkID != 0 {
		r.worker.digests.StartCheck(checkID, r.state)
	}
	if isOwn && isFirst {
		r.leader.takeOver()
	} else if isFirst {
		r.closeStandby()
	} else if chunk := decoded.Command.GetHandoff(); chunk != nil {
		r.updateStandby(chunk)
	}
	if applied != nil && r.leader != nil {
		applied(effects)
	}
}
