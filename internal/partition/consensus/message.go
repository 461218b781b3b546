package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// Kind is the type of a Message.
type Kind int32

// The kinds that callers tell apart. A Message may have another.
const (
	KindAppend            = Kind(pb.MsgApp)
	KindAppendResponse    = Kind(pb.MsgAppResp)
	KindHeartbeat         = Kind(pb.MsgHeartbeat)
	KindHeartbeatResponse = Kind(pb.MsgHeartbeatResp)
	KindPreVote           = Kind(pb.MsgPreVote)
	KindPreVoteResponse   = Kind(pb.MsgPreVoteResp)
	KindVote              = Kind(pb.MsgVote)
	KindVoteResponse      = Kind(pb.MsgVoteResp)
	kindSnapshot          = Kind(pb.MsgSnap)
)

// Message is a message between the members of a group.
type Message struct {
	kind                    Kind
	isRejection, isTransfer bool
	from, to, term          uint64
	// index and logTerm are the position before the entries of an append, or the end of a
	// candidate's log. See GetAnsweredIndex and GetRejectionHint for the answer to an append.
	index, logTerm         uint64
	commitIndex, hintIndex uint64
	// round is that of Group.ConfirmLeadership in a heartbeat and its answer, or 0.
	round    uint64
	entries  []raftlog.Entry
	snapshot *pb.Snapshot
}

// GetKind returns the type of the message.
func (m *Message) GetKind() Kind { return m.kind }

// GetFrom returns the sender's node ID.
func (m *Message) GetFrom() uint64 { return m.from }

// GetTo returns the receiver's node ID.
func (m *Message) GetTo() uint64 { return m.to }

// GetTerm returns the sender's term or, in a pre-vote, the term that it seeks.
func (m *Message) GetTerm() uint64 { return m.term }

// GetCommitIndex returns the commit index of an append or a heartbeat.
func (m *Message) GetCommitIndex() uint64 { return m.commitIndex }

// GetAnsweredIndex returns the last entry of an accepted append, or the one before a rejected append.
func (m *Message) GetAnsweredIndex() uint64 { return m.index }

// GetRejectionHint returns the newest entry at which the log that has rejected an append may match.
func (m *Message) GetRejectionHint() (index, term uint64) {
	return m.hintIndex, m.logTerm
}

// GetSnapshotIndex returns the applied index in a message from Group.NewSnapshotMessage.
func (m *Message) GetSnapshotIndex() uint64 { return m.snapshot.GetMetadata().GetIndex() }

// HasEntries reports whether the message is an append that is not empty.
func (m *Message) HasEntries() bool { return len(m.entries) > 0 }

// IsCatchUp reports whether the message is an append with entries that more committed ones follow.
func (m *Message) IsCatchUp() bool {
	return len(m.entries) > 0 && m.commitIndex > m.index+uint64(len(m.entries))
}

// IsRejection reports whether the message refuses an append or a vote.
func (m *Message) IsRejection() bool { return m.isRejection }

// IsFromLeader reports whether the message is an append or a heartbeat.
func (m *Message) IsFromLeader() bool {
	return m.kind == KindAppend || m.kind == KindHeartbeat
}

// IsResponse reports whether the message answers a leader or a candidate.
func (m *Message) IsResponse() bool {
	return m.kind == KindAppendResponse || m.kind == KindHeartbeatResponse || m.kind == KindVoteResponse || m.kind == KindPreVoteResponse
}

// IsTransferVote reports whether the target of a planned switch asks for a vote.
func (m *Message) IsTransferVote() bool {
	return m.kind == KindVote && m.isTransfer
}

// GetCandidatePosition returns the end of the log that asks for a vote or a pre-vote.
func (m *Message) GetCandidatePosition() *api.LogPosition {
	return &api.LogPosition{Term: m.logTerm, Index: m.index}
}

// GetConnectionClass sends votes and their requests behind the pings, so a node wins only
// if its pings and those of a majority get through. Otherwise the target of a switch could take
// over with pings that are still delayed by a pause or cut, and be suspected at once.
func (m *Message) GetConnectionClass() env.Class {
	if m.kind == KindVote || m.kind == KindVoteResponse {
		return env.ClassControl
	}
	return env.ClassData
}

// SetSender attributes a snapshot, whose state is committed, to the leader of a later term.
func (m *Message) SetSender(leaderID, term uint64) { m.from, m.term = leaderID, term }

// NewAppend returns a leader's append of entries, which follow previousIndex.
func (g *Group) NewAppend(toNodeID, previousIndex uint64, entries []raftlog.Entry) Message {
	return Message{
		kind: KindAppend, from: g.nodeID, to: toNodeID, term: g.log.Term,
		index: previousIndex, logTerm: g.log.GetRetainedTerm(previousIndex), commitIndex: g.log.Commit, entries: entries,
	}
}

// ContradictsCommittedEntry reports whether message is a current leader's append that follows another
// entry than this log has committed at that index. Only a majority with old disks elects such a leader.
func (g *Group) ContradictsCommittedEntry(message Message) bool {
	if message.kind != KindAppend || message.term < g.log.Term || message.index > g.log.Commit {
		return false
	}
	// Either log may have dropped the entry, and then has 0 for its term.
	term := g.log.GetTerm(message.index)
	return term != message.logTerm && term != 0 && message.logTerm != 0
}

// NewHeartbeatResponse answers no particular heartbeat, and so confirms no leadership.
func (g *Group) NewHeartbeatResponse(leaderID uint64) Message {
	return Message{kind: KindHeartbeatResponse, from: g.nodeID, to: leaderID, term: g.log.Term}
}

// NewSnapshotMessage describes a leader's applied state. The receiver passes it to StepMessage
// once it has the data.
func (g *Group) NewSnapshotMessage(toNodeID uint64) Message {
	state := g.getAppliedState()
	metadata := &pb.SnapshotMetadata{ConfState: newConfState(state.Partition), Index: new(state.AppliedIndex), Term: new(state.AppliedTerm)}
	return Message{kind: kindSnapshot, from: g.nodeID, to: toNodeID, term: g.log.Term, snapshot: &pb.Snapshot{Metadata: metadata}}
}
