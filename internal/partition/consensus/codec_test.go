package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
)

// drawRaftMessage finds the fields by reflection, so that it covers those of a later Raft.
func drawRaftMessage(t *rapid.T) *pb.Message {
	message := (&pb.Message{}).ProtoReflect()
	fields := message.Descriptor().Fields()
	for _, index := range rapid.SliceOf(rapid.IntRange(0, fields.Len()-1)).Draw(t, "fields") {
		switch field := fields.Get(index); {
		case field.IsList():
			message.Mutable(field).List().AppendMutable()
		case field.Kind() == protoreflect.MessageKind:
			message.Mutable(field)
		case field.Kind() == protoreflect.Uint64Kind:
			message.Set(field, protoreflect.ValueOfUint64(rapid.Uint64().Draw(t, "number")))
		case field.Kind() == protoreflect.EnumKind:
			message.Set(field, protoreflect.ValueOfEnum(protoreflect.EnumNumber(rapid.Int32().Draw(t, "type"))))
		case field.Kind() == protoreflect.BytesKind:
			message.Set(field, protoreflect.ValueOfBytes([]byte("context")))
		default:
			message.Set(field, protoreflect.ValueOfBool(true))
		}
	}
	return message.Interface().(*pb.Message)
}

func TestRaftCodecMatchesProtobuf(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := drawRaftMessage(t)
		encoded := encodeRaftMessage(message)
		require.Equal(t, api.MustMarshal(message), encoded)

		if len(encoded) > 0 && rapid.Bool().Draw(t, "isDamaged") {
			encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
		}
		expected := &pb.Message{}
		expectedErr := proto.Unmarshal(encoded, expected)
		decoded, err := decodeRaftMessage(encoded)
		require.Equal(t, expectedErr == nil, err == nil, "error is %v, expected %v", err, expectedErr)
		require.True(t, err != nil || proto.Equal(expected, decoded), "decoded %v, expected %v", decoded, expected)
	})
}
