package sim

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Step is a point in a protocol that the simulator can observe.
type Step string

const (
	// A message is sent.
	StepCommitRequest     Step = "commit_request"
	StepPreparedResponse  Step = "prepared_response"
	StepCommittedResponse Step = "committed_response"
	stepAbortedResponse   Step = "aborted_response"
	stepStatementResponse Step = "statement_response"
	stepFinishRequest     Step = "finish_request"
	stepStatusRequest     Step = "status_request"
	StepTakeOver          Step = "take_over"
	StepVoteRequest       Step = "vote_request"
	stepVoteResponse      Step = "vote_response"
	StepRecoveryReply     Step = "recovery_reply"
	StepSnapshotOffer     Step = "snapshot_offer"
	StepSnapshotChunk     Step = "snapshot_chunk"

	// A leader or a follower appends a record to its log.
	stepCommitEntry        Step = "commit_entry"
	stepPrepareEntry       Step = "prepare_entry"
	stepFinishEntry        Step = "finish_entry"
	stepSpillEntry         Step = "spill_entry"
	stepPromoteEntry       Step = "promote_entry"
	StepHandoffChunkEntry  Step = "handoff_chunk_entry"
	StepSealEntry          Step = "seal_entry"
	StepFirstEntryOfTerm   Step = "first_entry_of_term"
	StepSplitEntry         Step = "split_entry"
	StepConfigurationEntry Step = "configuration_entry"
	StepLogReset           Step = "log_reset"

	// A node uses its engine.
	stepEngineFlush     Step = "engine_flush"
	StepBeforeIngestion Step = "before_ingestion"
	StepAfterIngestion  Step = "after_ingestion"
)

var membershipSteps = []Step{
	StepVoteRequest, stepVoteResponse, StepFirstEntryOfTerm, StepRecoveryReply, StepSplitEntry, StepConfigurationEntry,
	StepSnapshotOffer, StepSnapshotChunk, StepBeforeIngestion, StepAfterIngestion, StepLogReset,
}

var AllSteps = append([]Step{
	StepCommitRequest, StepPreparedResponse, StepCommittedResponse, stepAbortedResponse, stepStatementResponse,
	stepFinishRequest, stepStatusRequest, StepTakeOver, stepCommitEntry, stepPrepareEntry, stepFinishEntry,
	stepSpillEntry, stepPromoteEntry, StepHandoffChunkEntry, StepSealEntry, stepEngineFlush,
}, membershipSteps...)

// trigger acts on an occurrence of a step.
type trigger struct {
	step Step
	// fire runs inside the turn that takes the step. For a local step, both ends
	// of route are the node. The trigger is removed once fire returns true.
	fire func(route Link) bool
}

type PartitionTerm struct{ partitionID, term uint64 }

func (c *Cluster) AddTrigger(observed Step, fire func(route Link) bool) {
	c.triggers = append(c.triggers, &trigger{observed, fire})
}

func (c *Cluster) observeStep(observed Step, route Link) {
	if observed == "" {
		return
	}
	c.StepCounts[observed]++
	for _, t := range slices.Clone(c.triggers) {
		if t.step == observed && t.fire(route) {
			c.triggers = slices.DeleteFunc(c.triggers, func(other *trigger) bool { return other == t })
		}
	}
}

func (p *Process) observeLocalStep(observed Step) {
	if !p.HasExited {
		p.observeStep(observed, Link{From: p.machine.ID, To: p.machine.ID})
	}
}

// observeMessage inspects a message that is being sent.
func (c *Cluster) observeMessage(route Link, message proto.Message) {
	c.traceMessage("send", route, message)
	c.observeStep(ClassifyMessage(message), route)
}

// observeMessage also checks the messages of a leader, whose node ID a clone may share.
func (p *Process) observeMessage(route Link, message proto.Message) {
	if peerMessage, ok := message.(*peerpb.PeerMessage); ok && peerMessage.GetRaft() != nil {
		p.traceMessage("send", route, message)
		if len(peerMessage.GetRaft().LaggingVoters) > 0 {
			p.Counters["messages_with_lagging_voter"]++
		}
		p.observeRaftMessage(route, peerMessage.PartitionId, DecodeRaftMessage(peerMessage))
		return
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); decodeSnapshotChunk(peerMessage).Last {
		newest := PartitionTerm{peerMessage.PartitionId, p.NewestTerms[peerMessage.PartitionId]}
		if p.Leaders[newest] != p {
			p.Counters["snapshots_completed_by_former_leader"]++
		}
	}
	if peerMessage, _ := message.(*peerpb.PeerMessage); peerMessage.GetSnapshotPull() != nil {
		p.machine.Image.Acknowledged.observeSnapshotPull(peerMessage.PartitionId)
	}
	p.Cluster.observeMessage(route, message)
}

// decodeSnapshotChunk returns an empty chunk for any other message.
func decodeSnapshotChunk(message *peerpb.PeerMessage) *peerpb.SnapshotChunk {
	return api.MustUnmarshal(message.GetSnapshotChunk(), &peerpb.SnapshotChunk{})
}

func (p *Process) observeRaftMessage(route Link, partitionID uint64, message *raftpb.Message) {
	p.machine.Image.Acknowledged.observeRaftMessage(partitionID, message)
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		// A restarted node that leads a term again counts as a second leader.
		key := PartitionTerm{partitionID, message.GetTerm()}
		if previous := p.Leaders[key]; previous != nil && previous != p && !p.machine.MayRepeatTerms {
			p.ReportFailure("partition %d has two leaders in term %d: run %d of node %d and run %d of node %d",
				partitionID, key.term, previous.incarnation, previous.machine.ID, p.incarnation, route.From)
		}
		p.Leaders[key], p.NewestTerms[partitionID] = p, max(p.NewestTerms[partitionID], key.term)
	case raftpb.MsgVote:
		p.observeStep(StepVoteRequest, route)
	case raftpb.MsgVoteResp:
		p.observeStep(stepVoteResponse, route)
	}
}

// DecodeRaftMessage returns the Raft message inside message, or nil.
func DecodeRaftMessage(message proto.Message) *raftpb.Message {
	peerMessage, _ := message.(*peerpb.PeerMessage)
	if peerMessage.GetRaft() == nil {
		return nil
	}
	return api.MustUnmarshal(peerMessage.GetRaft().Message, &raftpb.Message{})
}

// ClassifyMessage returns the step that sends a message other than a Raft
// message, or "".
func ClassifyMessage(message proto.Message) Step {
	switch message := message.(type) {
	case *peerpb.PeerMessage:
		switch body := message.Body.(type) {
		case *peerpb.PeerMessage_Call:
			return ClassifyMessage(body.Call.Request)
		case *peerpb.PeerMessage_Response:
			return ClassifyMessage(body.Response)
		case *peerpb.PeerMessage_TakeOver:
			return StepTakeOver
		case *peerpb.PeerMessage_RecoveryReply:
			return StepRecoveryReply
		case *peerpb.PeerMessage_SnapshotOffer:
			return StepSnapshotOffer
		case *peerpb.PeerMessage_SnapshotChunk:
			return StepSnapshotChunk
		}
	case *api.Request:
		switch message.Body.(type) {
		case *api.Request_Commit:
			return StepCommitRequest
		case *api.Request_Finish:
			return stepFinishRequest
		case *api.Request_Status:
			return stepStatusRequest
		}
	case *api.Response:
		switch message.Outcome.GetState() {
		case api.TransactionState_TRANSACTION_STATE_PREPARED:
			return StepPreparedResponse
		case api.TransactionState_TRANSACTION_STATE_COMMITTED:
			return StepCommittedResponse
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
func (p *Process) observeLogRecord(data []byte) {
	p.updateTraceHash(data)
	for _, record := range api.MustUnmarshal(data, &logpb.LogBatch{}).Records {
		if p.trace != nil {
			p.writeTrace("n%d appends %s", p.machine.ID, FormatMessage(record.ProtoReflect()))
		}
		if record.ResetLog {
			p.observeLocalStep(StepLogReset)
		}
		for offset, entry := range record.Entries {
			if entry.Configuration {
				p.observeLocalStep(StepConfigurationEntry)
				continue
			}
			command := api.MustUnmarshal(entry.Data, &logpb.Command{})
			p.observeRecord(record.PartitionId, record.FirstIndex+uint64(offset), command)
			p.observeLocalStep(classifyCommand(command))
		}
	}
}

// classifyCommand returns the step that appends command, or "".
func classifyCommand(command *logpb.Command) Step {
	switch body := command.Body.(type) {
	case nil:
		return StepFirstEntryOfTerm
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
		return StepSplitEntry
	case *logpb.Command_Handoff:
		if body.Handoff.Seal {
			return StepSealEntry
		}
		return StepHandoffChunkEntry
	}
	return ""
}
