package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// transferContext is Raft's context in the vote requests of a planned switch.
const transferContext = "CampaignTransfer"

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
)

// Message refers to a message between the members of a group.
type Message struct{ raft *pb.Message }

// DecodeMessage reverses Message.Encode.
func DecodeMessage(encoded []byte, entries []*logpb.LogEntry) (Message, error) {
	decoded, err := decodeRaftMessage(encoded)
	message := Message{decoded}
	if message.IsFromLeader() {
		decoded.Entries = raftlog.DecodeEntries(decoded.GetIndex()+1, entries)
	}
	return message, err
}

// Encode takes the entries out of the message, and returns both in the form of a peer message.
func (m Message) Encode() (encoded []byte, entries []*logpb.LogEntry) {
	if m.HasEntries() {
		entries, m.raft.Entries = raftlog.EncodeEntries(m.raft.Entries), nil
	}
	return encodeRaftMessage(m.raft), entries
}

// GetKind returns the type of the message.
func (m Message) GetKind() Kind { return Kind(m.raft.GetType()) }

// GetFrom returns the sender's node ID.
func (m Message) GetFrom() uint64 { return m.raft.GetFrom() }

// GetTo returns the receiver's node ID.
func (m Message) GetTo() uint64 { return m.raft.GetTo() }

// GetTerm returns the sender's term or, in a pre-vote, the term that it seeks.
func (m Message) GetTerm() uint64 { return m.raft.GetTerm() }

// GetCommitIndex returns the commit index of an append or a heartbeat.
func (m Message) GetCommitIndex() uint64 { return m.raft.GetCommit() }

// GetAnsweredIndex returns the last entry of an accepted append, or the one before a rejected append.
func (m Message) GetAnsweredIndex() uint64 { return m.raft.GetIndex() }

// GetRejectionHint returns the newest entry at which the log that has rejected an append may match.
func (m Message) GetRejectionHint() (index, term uint64) {
	return m.raft.GetRejectHint(), m.raft.GetLogTerm()
}

// GetSnapshotIndex returns the applied index in a message from Group.NewSnapshotMessage.
func (m Message) GetSnapshotIndex() uint64 { return m.raft.GetSnapshot().GetMetadata().GetIndex() }

// HasEntries reports whether the message is an append that is not empty.
func (m Message) HasEntries() bool { return len(m.raft.Entries) > 0 }

// IsRejection reports whether the message refuses an append or a vote.
func (m Message) IsRejection() bool { return m.raft.GetReject() }

// IsFromLeader reports whether the message is an append or a heartbeat.
func (m Message) IsFromLeader() bool {
	return m.GetKind() == KindAppend || m.GetKind() == KindHeartbeat
}

// IsResponse reports whether the message answers a leader or a candidate.
func (m Message) IsResponse() bool {
	kind := m.GetKind()
	return kind == KindAppendResponse || kind == KindHeartbeatResponse || kind == KindVoteResponse || kind == KindPreVoteResponse
}

// IsTransferVote reports whether the target of a planned switch asks for a vote.
func (m Message) IsTransferVote() bool {
	return m.GetKind() == KindVote && string(m.raft.Context) == transferContext
}

// GetCandidatePosition returns the end of the log that asks for a vote or a pre-vote.
func (m Message) GetCandidatePosition() *api.LogPosition {
	return &api.LogPosition{Term: m.raft.GetLogTerm(), Index: m.raft.GetIndex()}
}

// GetConnectionClass sends votes and their requests behind the pings, so a node wins only
// if its pings and those of a majority get through. Otherwise the target of a switch could take
// over with pings that are still delayed by a pause or cut, and be suspected at once.
func (m Message) GetConnectionClass() env.Class {
	if m.GetKind() == KindVote || m.GetKind() == KindVoteResponse {
		return env.ClassControl
	}
	return env.ClassData
}

// SetSender attributes a snapshot, whose state is committed, to the leader of a later term.
func (m Message) SetSender(leaderID, term uint64) { m.raft.From, m.raft.Term = &leaderID, &term }

// NewAppend returns a leader's append of entries, which follow previousIndex.
func (g *Group) NewAppend(toNodeID, previousIndex uint64, entries []*raftlog.Entry) Message {
	fields := &struct {
		message                          pb.Message
		kind                             pb.MessageType
		from, to, term                   uint64
		index, previousTerm, commitIndex uint64
	}{
		kind: pb.MsgApp, from: g.nodeID, to: toNodeID, term: g.log.Term,
		index: previousIndex, previousTerm: g.log.GetRetainedTerm(previousIndex), commitIndex: g.log.Commit,
	}
	message := &fields.message
	message.Type, message.From, message.To, message.Term = &fields.kind, &fields.from, &fields.to, &fields.term
	message.Index, message.LogTerm, message.Commit, message.Entries = &fields.index, &fields.previousTerm, &fields.commitIndex, entries
	return Message{message}
}

// NewHeartbeatResponse answers no particular heartbeat, and so confirms no leadership.
func (g *Group) NewHeartbeatResponse(leaderID uint64) Message {
	return Message{&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(g.nodeID), To: &leaderID, Term: new(g.log.Term)}}
}

// NewSnapshotMessage describes a leader's applied state. The receiver passes it to StepMessage
// once it has the data.
func (g *Group) NewSnapshotMessage(toNodeID uint64) Message {
	return Message{&pb.Message{Type: pb.MsgSnap.Enum(), From: new(g.nodeID), To: &toNodeID, Term: new(g.log.Term), Snapshot: g.describeSnapshot()}}
}
