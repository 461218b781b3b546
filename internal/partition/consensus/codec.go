package consensus

import (
	"encoding/binary"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// Raft's messages have no generated codec, and package proto allocates each of their
// numbers separately. These functions produce and accept the same bytes. They handle
// appends and their acknowledgements themselves, and leave the others to package proto.

const (
	raftTypeField = 1
	// raftCommitField is the last field of an append or an acknowledgement.
	raftCommitField = 8
)

// listRaftNumbers returns the uint64 fields of message by field number, with nil for others.
func listRaftNumbers(message *pb.Message) [raftCommitField + 1]**uint64 {
	return [...]**uint64{2: &message.To, 3: &message.From, 4: &message.Term, 5: &message.LogTerm, 6: &message.Index, raftCommitField: &message.Commit}
}

func encodeRaftMessage(message *pb.Message) []byte {
	if message.Type == nil || len(message.Entries)+len(message.Responses) > 0 || message.Snapshot != nil || message.Reject != nil ||
		message.RejectHint != nil || message.Context != nil || message.Vote != nil {
		return api.MustMarshal(message)
	}
	const usualBytes = 32
	encoded := binary.AppendUvarint(protowire.AppendTag(make([]byte, 0, usualBytes), raftTypeField, protowire.VarintType), uint64(*message.Type))
	for number, field := range listRaftNumbers(message) {
		if field != nil && *field != nil {
			encoded = binary.AppendUvarint(protowire.AppendTag(encoded, protowire.Number(number), protowire.VarintType), **field)
		}
	}
	return encoded
}

func decodeRaftMessage(encoded []byte) (*pb.Message, error) {
	decoded := &struct {
		message pb.Message
		kind    pb.MessageType
		numbers [raftCommitField + 1]uint64
	}{}
	message := &decoded.message
	fields := listRaftNumbers(message)
	for remainder := encoded; len(remainder) > 0; {
		number, wireType := protowire.DecodeTag(uint64(remainder[0]))
		value, valueBytes := protowire.ConsumeVarint(remainder[1:])
		switch {
		case wireType != protowire.VarintType || valueBytes < 0 || number > raftCommitField || number != raftTypeField && fields[number] == nil:
			return message, proto.Unmarshal(encoded, message)
		case number == raftTypeField:
			decoded.kind, message.Type = pb.MessageType(value), &decoded.kind
		default:
			decoded.numbers[number], *fields[number] = value, &decoded.numbers[number]
		}
		remainder = remainder[1+valueBytes:]
	}
	return message, nil
}
