package consensus

import (
	"encoding/binary"
	"iter"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// TaskKind says what a Task asks for.
type TaskKind int

const (
	// TaskSend sends Task.GetMessage to its receiver.
	TaskSend TaskKind = iota
	// TaskPersist appends Task.GetEntries to the log and writes a record, if Output.NeedsRecord
	// is set. It is complete once all of the replica's records are durable.
	TaskPersist
	// TaskInstallSnapshot replaces the state and the log by the snapshot of the last such
	// message. It is complete once that is durable.
	TaskInstallSnapshot
	// TaskApply applies Task.GetEntries, which are committed.
	TaskApply
)

// Task is one step that a Group leaves to its caller.
type Task struct {
	Kind TaskKind
	raft *pb.Message
}

// GetMessage returns the message of a TaskSend.
func (t Task) GetMessage() Message { return Message{t.raft} }

// GetEntries returns the entries of a TaskPersist or TaskApply.
func (t Task) GetEntries() []*raftlog.Entry { return t.raft.Entries }

// HasResponses reports whether any message waits for the task.
func (t Task) HasResponses() bool { return len(t.raft.Responses) > 0 }

// ListResponses returns the messages to deliver once the task is complete, and no earlier. Those
// for the replica's own node go to Group.StepMessage.
func (t Task) ListResponses() iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for _, response := range t.raft.Responses {
			if !yield(Message{response}) {
				return
			}
		}
	}
}

// Output is the result of a Group's latest inputs.
type Output struct {
	// IsLeadershipChanged is set if the role, the leader or the term has changed.
	IsLeadershipChanged, IsNewTerm bool
	// NeedsRecord is not set if only the commit index has changed. The next record carries that.
	NeedsRecord bool
	// NewEntries are those that the tasks append.
	NewEntries []*raftlog.Entry

	messages   []*pb.Message
	readStates []raft.ReadState
}

// HasOutput reports whether TakeOutput has anything to return.
func (g *Group) HasOutput() bool { return g.node.HasReady() }

// TakeOutput updates the role, the leader and the log's hard state, and returns what remains to be done.
func (g *Group) TakeOutput() Output {
	ready := g.node.Ready()
	output := Output{NeedsRecord: ready.MustSync, NewEntries: ready.Entries, messages: ready.Messages, readStates: ready.ReadStates}
	if state := ready.HardState; state != nil {
		output.IsNewTerm = state.GetTerm() != g.log.Term
		g.log.Term, g.log.Vote, g.log.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
	}
	if ready.SoftState != nil {
		g.role, g.leaderID = Role(ready.RaftState), ready.Lead
	}
	output.IsLeadershipChanged = ready.SoftState != nil || output.IsNewTerm
	return output
}

// ListTasks returns the tasks in the order in which they must be started.
func (o *Output) ListTasks() iter.Seq[Task] {
	return func(yield func(Task) bool) {
		for _, message := range o.messages {
			if kind, isNeeded := classifyTask(message); isNeeded && !yield(Task{kind, message}) {
				return
			}
		}
	}
}

func classifyTask(message *pb.Message) (kind TaskKind, isNeeded bool) {
	switch message.GetType() {
	case pb.MsgStorageAppend:
		if message.Snapshot != nil {
			return TaskInstallSnapshot, true
		}
		return TaskPersist, true
	case pb.MsgStorageApply:
		return TaskApply, true
	case pb.MsgApp, pb.MsgSnap:
		return TaskSend, false // The caller sends its own.
	}
	// The heartbeat of RaiseCommitIndex has no sender to answer.
	return TaskSend, message.GetTo() != raft.None
}

// ListConfirmedRounds returns the rounds of Group.ConfirmLeadership that a quorum has answered.
func (o *Output) ListConfirmedRounds() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, state := range o.readStates {
			if !yield(binary.BigEndian.Uint64(state.RequestCtx)) {
				return
			}
		}
	}
}
