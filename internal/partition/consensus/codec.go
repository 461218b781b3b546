package consensus

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const (
	// transferContext is the library's context in the vote requests of a planned switch.
	transferContext = "CampaignTransfer"
	// roundContextBytes is the size of the context of a heartbeat that has a round, and of its answer.
	roundContextBytes = 8
)

// DecodeMessage reverses Message.Encode.
func DecodeMessage(encoded []byte, entries []*logpb.LogEntry) (Message, error) {
	decoded := &pb.Message{}
	err := proto.Unmarshal(encoded, decoded)
	message := newMessage(decoded)
	if message.kind == KindAppend {
		message.entries = raftlog.DecodeEntries(message.index+1, entries)
	}
	return message, err
}

// Encode returns the message in the library's format, which all releases read, and its entries.
func (m *Message) Encode() (encoded []byte, entries []*logpb.LogEntry) {
	return api.MustMarshal(m.toLibraryMessage()), raftlog.EncodeEntries(m.entries)
}

// newMessage converts a message of the library, without its entries.
func newMessage(source *pb.Message) Message {
	message := Message{
		kind: Kind(source.GetType()), from: source.GetFrom(), to: source.GetTo(), term: source.GetTerm(),
		index: source.GetIndex(), logTerm: source.GetLogTerm(), commitIndex: source.GetCommit(), hintIndex: source.GetRejectHint(),
		isRejection: source.GetReject(), isTransfer: string(source.Context) == transferContext, snapshot: source.Snapshot,
	}
	if len(source.Context) == roundContextBytes {
		message.round = binary.LittleEndian.Uint64(source.Context)
	}
	return message
}

// toLibraryMessage reverses newMessage.
func (m *Message) toLibraryMessage() *pb.Message {
	message := &pb.Message{
		Type: pb.MessageType(m.kind).Enum(), From: omitZero(m.from), To: omitZero(m.to), Term: omitZero(m.term),
		Index: omitZero(m.index), LogTerm: omitZero(m.logTerm), Commit: omitZero(m.commitIndex), RejectHint: omitZero(m.hintIndex),
		Reject: omitZero(m.isRejection), Snapshot: m.snapshot,
	}
	if m.isTransfer {
		message.Context = []byte(transferContext)
	} else if m.round != 0 {
		message.Context = binary.LittleEndian.AppendUint64(nil, m.round)
	}
	return message
}

func omitZero[T comparable](value T) *T {
	if value == *new(T) {
		return nil
	}
	return new(value)
}
