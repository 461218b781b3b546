package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// step is a point in a protocol that the simulator can observe.
type step string

const (
	// A message is sent.
	stepCommitRequest     step = "commit_request"
	stepPreparedResponse  step = "prepared_response"
	stepCommittedResponse step = "committed_response"
	stepAbortedResponse   step = "aborted_response"
	stepStatementResponse step = "statement_response"
	stepFinishRequest     step = "finish_request"
	stepStatusRequest     step = "status_request"
	stepTakeOver          step = "take_over"
	stepVoteRequest       step = "vote_request"
	stepVoteResponse      step = "vote_response"
	stepRecoveryReply     step = "recovery_reply"
	stepSnapshotOffer     step = "snapshot_offer"
	stepSnapshotChunk     step = "snapshot_chunk"

	// A leader or a follower appends a record to its log.
	stepCommitEntry        step = "commit_entry"
	stepPrepareEntry       step = "prepare_entry"
	stepFinishEntry        step = "finish_entry"
	stepSpillEntry         step = "spill_entry"
	stepPromoteEntry       step = "promote_entry"
	stepHandoffChunkEntry  step = "handoff_chunk_entry"
	stepSealEntry          step = "seal_entry"
	stepFirstEntryOfTerm   step = "first_entry_of_term"
	stepSplitEntry         step = "split_entry"
	stepConfigurationEntry step = "configuration_entry"
	stepLogReset           step = "log_reset"

	// A node uses its engine.
	stepEngineFlush     step = "engine_flush"
	stepBeforeIngestion step = "before_ingestion"
	stepAfterIngestion  step = "after_ingestion"
)

var membershipSteps = []step{
	stepVoteRequest, stepVoteResponse, stepFirstEntryOfTerm, stepRecoveryReply, stepSplitEntry, stepConfigurationEntry,
	stepSnapshotOffer, stepSnapshotChunk, stepBeforeIngestion, stepAfterIngestion, stepLogReset,
}

var allSteps = append([]step{
	stepCommitRequest, stepPreparedResponse, stepCommittedResponse, stepAbortedResponse, stepStatementResponse,
	stepFinishRequest, stepStatusRequest, stepTakeOver, stepCommitEntry, stepPrepareEntry, stepFinishEntry,
	stepSpillEntry, stepPromoteEntry, stepHandoffChunkEntry, stepSealEntry, stepEngineFlush,
}, membershipSteps...)

// trigger acts on an occurrence of a step.
type trigger struct {
	step step
	// fire runs inside the turn that takes the step. For a local step, both ends
	// of route are the node. The trigger is removed once fire returns true.
	fire func(route link) bool
}

type partitionTerm struct{ partitionID, term uint64 }

func (c *cluster) addTrigger(observed step, fire func(route link) bool) {
	c.triggers = append(c.triggers, &trigger{observed, fire})
}

func (c *cluster) observeStep(observed step, route link) {
	if observed == "" {
		return
	}
	c.stepCounts[observed]++
	for _, t := range slices.Clone(c.triggers) {
		if t.step == observed && t.fire(route) {
			c.triggers = slices.DeleteFunc(c.triggers, func(other *trigger) bool { return other == t })
		}
	}
}

func (p *process) observeLocalStep(observed step) {
	if !p.hasExited {
		p.observeStep(observed, link{from: p.machine.id, to: p.machine.id})
	}
}

// observeMessage inspects a message that is being sent.
func (c *cluster) observeMessage(route link, message proto.Message) {
	c.traceMessage("send", route, message)
	c.observeStep(classifyMessage(message), route)
}

// observeMessage also checks the messages of a leader, whose node ID a clone may share.
func (p *process) observeMessage(route link, message proto.Message) {
	if peerMessage, ok := message.(*peerpb.PeerMessage); ok && peerMessage.GetRaft() != nil {
		p.traceMessage("send", route, message)
		if len(peerMessage.GetRaft().LaggingVoters) > 0 {
			p.counters["messages_with_lagging_voter"]++
		}
		p.observeRaftMessage(route, peerMessage.PartitionId, decodeRaftMessage(peerMessage))
		return
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); decodeSnapshotChunk(peerMessage).Last {
		newest := partitionTerm{peerMessage.PartitionId, p.newestTerms[peerMessage.PartitionId]}
		if p.leaders[newest] != p {
			p.counters["snapshots_completed_by_former_leader"]++
		}
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); peerMessage.GetSnapshotPull() != nil {
		p.machine.image.acknowledged.observeSnapshotPull(peerMessage.PartitionId)
	}
	p.cluster.observeMessage(route, message)
}

// decodeSnapshotChunk returns an empty chunk for any other message.
func decodeSnapshotChunk(message *peerpb.PeerMessage) *peerpb.SnapshotChunk {
	return api.MustUnmarshal(message.GetSnapshotChunk(), &peerpb.SnapshotChunk{})
}

func (p *process) observeRaftMessage(route link, partitionID uint64, message *raftpb.Message) {
	p.machine.image.acknowledged.observeRaftMessage(partitionID, message)
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// A restarted node that leads a term again counts as a second leader.
		key := partitionTerm{partitionID, message.GetTerm()}
		if previous := p.leaders[key]; previous != nil && previous != p {
			p.reportFailure("partition %d has two leaders in term %d: run %d of node %d and run %d of node %d",
				partitionID, key.term, previous.incarnation, previous.machine.id, p.incarnation, route.from)
		}
		p.leaders[key], p.newestTerms[partitionID] = p, max(p.newestTerms[partitionID], key.term)
	case raftpb.MsgVote:
		p.observeStep(stepVoteRequest, route)
	case raftpb.MsgVoteResp:
		p.observeStep(stepVoteResponse, route)
	}
}

// decodeRaftMessage returns the Raft message inside message, or nil.
func decodeRaftMessage(message proto.Message) *raftpb.Message {
	peerMessage, _ := message.(*peerpb.PeerMessage)
	if peerMessage.GetRaft() == nil {
		return nil
	}
	return api.MustUnmarshal(peerMessage.GetRaft().Message, &raftpb.Message{})
}

// classifyMessage returns the step that sends a message other than a Raft
// message, or "".
func classifyMessage(message proto.Message) step {
	switch message := message.(type) {
	case *peerpb.PeerMessage:
		switch body := message.Body.(type) {
		case *peerpb.PeerMessage_Call:
			return classifyMessage(body.Call.Request)
		case *peerpb.PeerMessage_Response:
			return classifyMessage(body.Response)
		case *peerpb.PeerMessage_TakeOver:
			return stepTakeOver
		case *peerpb.PeerMessage_RecoveryReply:
			return stepRecoveryReply
		case *peerpb.PeerMessage_SnapshotOffer:
			return stepSnapshotOffer
		case *peerpb.PeerMessage_SnapshotChunk:
			return stepSnapshotChunk
		}
	case *api.Request:
		switch message.Body.(type) {
		case *api.Request_Commit:
			return stepCommitRequest
		case *api.Request_Finish:
			return stepFinishRequest
		case *api.Request_Status:
			return stepStatusRequest
		}
	case *api.Response:
		switch message.Outcome.GetState() {
		case api.TransactionState_TRANSACTION_STATE_PREPARED:
			return stepPreparedResponse
		case api.TransactionState_TRANSACTION_STATE_COMMITTED:
			return stepCommittedResponse
		case api.TransactionState_TRANSACTION_STATE_ABORTED:
			return stepAbortedResponse
		}
		if message.Epoch != 0 {
			return stepStatementResponse
		}
	}
	return ""
}

// observeLogRecord inspects a record that is being appended to the log.
func (p *process) observeLogRecord(data []byte) {
	p.updateTraceHash(data)
	for _, record := range api.MustUnmarshal(data, &logpb.LogBatch{}).Records {
		if p.trace != nil {
			p.writeTrace("n%d appends %s", p.machine.id, formatMessage(record.ProtoReflect()))
		}
		if record.ResetLog {
			p.observeLocalStep(stepLogReset)
		}
		for _, entry := range record.Entries {
			p.observeLocalStep(classifyEntry(entry))
		}
	}
}

// classifyEntry returns the step that appends entry, or "".
func classifyEntry(entry *logpb.LogEntry) step {
	if entry.Configuration {
		return stepConfigurationEntry
	}
	switch body := api.MustUnmarshal(entry.Data, &logpb.Command{}).Body.(type) {
	case nil:
		return stepFirstEntryOfTerm
	case *logpb.Command_Commit:
		return stepCommitEntry
	case *logpb.Command_Prepare:
		return stepPrepareEntry
	case *logpb.Command_Finish:
		return stepFinishEntry
	case *logpb.Command_Spill:
		return stepSpillEntry
	case *logpb.Command_ResolveIntentBytes:
		return stepPromoteEntry
	case *logpb.Command_Split:
		return stepSplitEntry
	case *logpb.Command_Handoff:
		if body.Handoff.Seal {
			return stepSealEntry
		}
		return stepHandoffChunkEntry
	}
	return ""
}
