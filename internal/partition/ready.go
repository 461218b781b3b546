package partition

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// isPaused reports whether the replica ignores Raft input and output.
func (r *replica) isPaused() bool {
	return r.raft == nil || r.isRemoved || r.incoming.IsInstalling()
}

func (r *replica) step(message *pb.Message) {
	if r.leader != nil && message.GetFrom() == r.leader.excludedID && message.GetType() == pb.MsgAppResp && message.GetTerm() == r.log.Term {
		return
	}
	// Recovery does not ask a voter whose demotion has committed, so no election may
	// rest on that voter and one other, whose disk could forget the term.
	if message.GetType() == pb.MsgVoteResp && message.GetFrom() == r.findDepartingVoter(r.listPendingDescriptors()...) {
		return
	}
	// Raft rejects only messages from non-members, which are as good as lost.
	_ = r.raft.Step(message)
	r.markDirty()
}

func (r *replica) handleRaftMessage(fromNodeID uint64, envelope *peerpb.RaftMessage) {
	message, err := decodeRaftMessage(envelope.Message)
	if r.isPaused() || err != nil || !r.checkRaftHistory(fromNodeID, message, envelope.History) {
		return
	}
	r.observeRaftSender(fromNodeID, envelope.Marked)
	if r.leader != nil && r.leader.interceptNewerTerm(message) {
		return
	}
	switch message.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		if !r.checkCandidate(message) {
			return
		}
	case pb.MsgPreVoteResp:
		// Raft counts a voter's first answer, and this one may be to an earlier campaign.
		if message.GetReject() && message.GetTerm() <= r.log.Term {
			return
		}
	case pb.MsgApp, pb.MsgHeartbeat:
		message.Entries = raftlog.DecodeEntries(message.GetIndex()+1, envelope.Entries)
		if r.shouldIgnoreLeader(message) {
			return
		}
		if message.GetType() == pb.MsgHeartbeat && !r.checkAcknowledgedIndex(fromNodeID, message.GetCommit()) {
			return
		}
		// A heartbeat's commit index rests on an acknowledgement, which may have come from a
		// clone. Only an entry of the leader's term proves that this log is the same.
		if message.GetType() == pb.MsgHeartbeat && r.log.GetTerm(message.GetCommit()) != message.GetTerm() {
			message.Commit = nil
		}
		r.log.ReplicatedIndex = envelope.ProgressIndex
		r.mergeProgress(envelope.Progress)
		r.updateReceiveLag()
		if message.GetTerm() >= r.log.Term {
			r.setLaggingVoters(envelope.LaggingVoters)
		}
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		if r.leader != nil && message.GetTerm() == r.log.Term && !r.leader.observeResponse(fromNodeID, message, envelope) {
			return
		}
	}
	r.step(message)
	if message.GetType() == pb.MsgVoteResp {
		// The winner must be protected as a leader from the turn's next message on.
		r.processReady()
	}
}

// processReady carries out all of Raft's output.
func (r *replica) processReady() { r.processOutput(false) }

// processOutput is processReady, but with mayDefer a follower that catches up can leave
// some output for the next turn.
func (r *replica) processOutput(mayDefer bool) {
	for meter := r.worker.store.StartMeter(); !r.isPaused(); {
		if r.leader != nil {
			r.leader.submitProposals()
		}
		if !r.raft.HasReady() {
			break
		}
		if mayDefer && r.deferOutput(meter) {
			return
		}
		r.handleReady(r.raft.Ready())
	}
	if r.isPaused() {
		return
	}
	if r.leader != nil {
		r.leader.endTurn()
	} else {
		r.campaignIfAsked()
	}
	r.clearMarkIfCurrent()
	r.log.ReleaseEntries()
}

func (r *replica) handleReady(ready raft.Ready) {
	isNewTerm := false
	if state := ready.HardState; state != nil {
		isNewTerm = state.GetTerm() != r.log.Term
		r.log.Term, r.log.Vote, r.log.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if ready.SoftState != nil {
		r.role, r.leaderID = ready.RaftState, ready.Lead
	}
	if ready.SoftState != nil || isNewTerm {
		r.handleRoleChange(isNewTerm)
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case pb.MsgStorageAppend:
			r.appendEntries(message, ready.MustSync)
		case pb.MsgStorageApply:
			// An entry may end the leadership, and with it the announcements.
			if r.leader != nil && r.leader.announcesCommit {
				r.leader.sendAppends()
			}
			r.applyEntries(message)
		case pb.MsgApp, pb.MsgSnap:
			// The leader's replication sends its own.
		case pb.MsgHeartbeat:
			if r.leader != nil && r.leader.shouldSendHeartbeat(message.GetTo()) {
				r.sendRaftMessage(message)
			}
		default:
			// The heartbeat of commitKnownChange has no sender to answer.
			if message.GetTo() != raft.None {
				r.sendRaftMessage(message)
			}
		}
	}
	r.prefetchEntries(ready.Entries)
	for _, readState := range ready.ReadStates {
		if r.leader != nil {
			r.leader.handleConfirmation(readState.RequestCtx)
		}
	}
}

func (r *replica) handleRoleChange(isNewTerm bool) {
	if r.role != raft.StateLeader || isNewTerm {
		r.closeLeader()
	}
	if r.role == raft.StateLeader && r.leader == nil {
		r.leader = newLeader(r)
	}
	if r.leaderID != 0 && r.leader == nil {
		r.recovery.needsHistoryPoint = false
	}
	r.worker.directory.SetLeader(r.id, r.leaderID, r.log.Term)
	r.updateCounted()
	r.restartElectionTimer(isNewTerm)
	r.dispatchParked()
}

// appendEntries persists Raft's output. A change of the commit index alone is
// written with the next record.
func (r *replica) appendEntries(message *pb.Message, mustSync bool) {
	if message.Snapshot != nil {
		r.installSnapshot(message)
		return
	}
	if mustSync {
		r.log.AppendEntries(message.Entries)
		r.writeRecord(message.Entries)
	}
	if len(message.Responses) > 0 {
		r.log.CallAfterSync(func() { r.deliverResponses(message.Responses) })
	}
}

func (r *replica) deliverResponses(responses []*pb.Message) {
	for _, response := range responses {
		switch {
		case r.isRemoved:
		case response.GetTo() == r.worker.nodeID:
			r.step(response)
		default:
			r.sendRaftMessage(response)
		}
	}
}

func (r *replica) sendRaftMessage(message *pb.Message) {
	// Only the history point shows whether a learner's answer is about the same log.
	if r.leader != nil && r.recovery.needsHistoryPoint && !r.descriptor.HasVoter(message.GetTo()) {
		return
	}
	envelope := &peerpb.RaftMessage{ProgressIndex: r.updateReportedIndex(), Marked: r.isMarked()}
	if r.needsHistory(message) {
		envelope.History = r.describeHistory()
	}
	if message.GetType() == pb.MsgApp || message.GetType() == pb.MsgHeartbeat {
		envelope.ProgressIndex, envelope.Entries, message.Entries = r.log.ReplicatedIndex, raftlog.EncodeEntries(message.Entries), nil
		envelope.LaggingVoters, envelope.Progress = r.lagging.nodeIDs, r.log.Progress
		if r.leader != nil {
			r.leader.getFollower(message.GetTo()).RecordAnnouncement(r.log.ReplicatedIndex)
		}
	}
	if message.GetType() == pb.MsgHeartbeatResp {
		envelope.Liveness = r.describeLiveness()
	}
	envelope.Message = encodeRaftMessage(message)
	r.send(message.GetTo(), getConnectionClass(message), &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Raft{Raft: envelope}})
}

// decodeEntry returns entry for the storage, and its configuration change, if any.
func decodeEntry(entry *pb.Entry) (decoded storage.Entry, change *pb.ConfChangeV2) {
	decoded = storage.Entry{Index: entry.GetIndex(), Term: entry.GetTerm()}
	if raftlog.IsConfiguration(entry) {
		change = api.MustUnmarshal(entry.Data, &pb.ConfChangeV2{})
		decoded.Partition = api.MustUnmarshal(change.Context, &api.Descriptor{})
	} else {
		decoded.Command = api.MustUnmarshalShared(entry.Data, &logpb.Command{})
	}
	return decoded, change
}

func (r *replica) applyEntries(message *pb.Message) {
	r.worker.metrics.Add(metrics.LogEntries, int64(len(message.Entries)))
	for _, entry := range message.Entries {
		if r.isRemoved {
			return
		}
		r.applyEntry(entry)
	}
	r.deliverResponses(message.Responses)
}

func (r *replica) applyEntry(entry *pb.Entry) {
	// The entries of a leader's own term are an empty one and then its proposals.
	isOwn := r.leader != nil && entry.GetTerm() == r.log.Term
	isFirst := entry.GetTerm() > r.state.State.AppliedTerm
	var own proposal
	if isOwn && !isFirst {
		own = r.leader.popProposal()
	}
	decoded := storage.Entry{Index: entry.GetIndex(), Term: entry.GetTerm(), Command: own.command}
	var change *pb.ConfChangeV2
	if own.command == nil && !raftlog.IsConfiguration(entry) {
		decoded.Command = r.worker.commitDecoder.Decode(entry.Data)
	} else if own.command == nil {
		decoded, change = decodeEntry(entry)
	}
	if isBulkCommand(decoded.Command) {
		defer r.worker.chargeBulkSince(r.worker.loop.ReadClock())
	}
	handoff := r.state.Handoff.GetSealedChunks()
	effects := r.state.Apply(decoded, r.worker.loop.Now())
	if effects.Timestamp != 0 {
		r.commitCount++
	}
	if change != nil {
		r.applyMembershipChange(change)
	} else if effects.Child != nil {
		r.applySplit(effects.Child, entry.GetIndex())
	}
	if isOwn && isFirst {
		r.leader.takeOver(handoff)
	} else if isFirst {
		r.closeStandby()
	} else if chunk := decoded.Command.GetHandoff(); chunk != nil {
		r.updateStandby(chunk)
	}
	if own.applied != nil && r.leader != nil {
		own.applied(effects)
	}
}
