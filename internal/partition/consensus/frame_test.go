package consensus

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

type addressedMessage struct {
	partitionID uint64
	encoded     *peerpb.RaftMessage
}

func encodeMessage(message Message, envelope *peerpb.RaftMessage) *peerpb.RaftMessage {
	complete := proto.CloneOf(envelope)
	complete.Message, complete.Entries = message.Encode()
	return complete
}

func drawFrame(t *rapid.T) (frame []byte, sent []addressedMessage) {
	drawNumber := func() uint64 { return rapid.Uint64().Draw(t, "number") }
	var writer FrameWriter
	for range rapid.IntRange(1, 5).Draw(t, "messageCount") {
		kind := rapid.SampledFrom([]Kind{KindAppend, KindAppendResponse, KindHeartbeat, KindHeartbeatResponse}).Draw(t, "kind")
		message := Message{kind: kind, from: 1, to: 2, term: drawNumber(), index: drawNumber(), logTerm: drawNumber(), commitIndex: drawNumber(), round: drawNumber()}
		for _, byteCount := range rapid.SliceOfN(rapid.IntRange(0, maxRecordEntryBytes/4), 0, 3).Draw(t, "entries") {
			message.entries = append(message.entries, raftlog.Entry{Term: drawNumber(), Data: bytes.Repeat([]byte{byte(drawNumber())}, byteCount)})
		}
		envelope := &peerpb.RaftMessage{ProgressIndex: drawNumber(), Marked: drawNumber()%2 == 0, HasRecoveryCounts: drawNumber()%2 == 0}
		for range rapid.IntRange(0, maxRecordProgressCount).Draw(t, "progressCount") {
			envelope.Progress = append(envelope.Progress, &api.ReplicaProgress{NodeId: drawNumber(), HeldIndex: drawNumber(), RecoveryCount: drawNumber()})
		}
		require.True(t, FitsInFrame(&message, envelope))
		partitionID := drawNumber()
		writer.AddMessage(partitionID, &message, envelope)
		sent = append(sent, addressedMessage{partitionID, encodeMessage(message, envelope)})
	}
	return writer.TakeFrame(), sent
}

func decodeFrame(frame []byte) (received []addressedMessage) {
	var decoder RecordDecoder
	for partitionID, record := range ListRecords(frame) {
		if message, envelope := decoder.DecodeRecord(record, 1, 2); envelope != nil {
			received = append(received, addressedMessage{partitionID, encodeMessage(message, envelope)})
		}
	}
	return received
}

func isEqualMessage(a, b addressedMessage) bool {
	return a.partitionID == b.partitionID && proto.Equal(a.encoded, b.encoded)
}

func TestFrameYieldsItsMessagesOrPrefixIfTruncated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frame, sent := drawFrame(t)
		require.True(t, slices.EqualFunc(sent, decodeFrame(frame), isEqualMessage))

		received := decodeFrame(frame[:rapid.IntRange(0, len(frame)-1).Draw(t, "length")])
		require.Less(t, len(received), len(sent))
		require.True(t, slices.EqualFunc(sent[:len(received)], received, isEqualMessage))

		frame[rapid.IntRange(0, min(len(frame)-1, 200)).Draw(t, "index")] = rapid.Byte().Draw(t, "byte")
		require.NotPanics(t, func() { decodeFrame(frame) })
	})
}

// It finds the fields by reflection, so a new one fails until frames carry or refuse it.
func TestFrameDropsNoFieldOfEnvelope(t *testing.T) {
	var check func(envelope *peerpb.RaftMessage, part protoreflect.Message)
	check = func(envelope *peerpb.RaftMessage, part protoreflect.Message) {
		for index, fields := 0, part.Descriptor().Fields(); index < fields.Len(); index++ {
			switch field := fields.Get(index); {
			case field.Name() == "message" || field.Name() == "entries":
				continue
			case field.Name() == "progress":
				check(envelope, part.Mutable(field).List().AppendMutable().Message())
			case field.IsList():
				part.Mutable(field).List().Append(part.NewField(field).List().NewElement())
			case field.Message() != nil:
				part.Mutable(field)
			case field.Kind() == protoreflect.BoolKind:
				part.Set(field, protoreflect.ValueOfBool(true))
			default:
				part.Set(field, protoreflect.ValueOfUint64(7))
			}
			if message := (Message{kind: KindHeartbeat, from: 1, to: 2}); FitsInFrame(&message, envelope) {
				var writer FrameWriter
				writer.AddMessage(1, &message, envelope)
				require.True(t, proto.Equal(encodeMessage(message, envelope), decodeFrame(writer.TakeFrame())[0].encoded), fields.Get(index).FullName())
			}
			part.Clear(fields.Get(index))
		}
	}
	envelope := &peerpb.RaftMessage{}
	check(envelope, envelope.ProtoReflect())
}

func TestFrameAllocatesOnlyDataOfEntries(t *testing.T) {
	message := Message{kind: KindAppend, entries: []raftlog.Entry{{Data: []byte("first")}, {Data: []byte("second")}}}
	envelope := &peerpb.RaftMessage{Progress: []*api.ReplicaProgress{{NodeId: 1}}}
	var writer FrameWriter
	var decoder RecordDecoder
	require.EqualValues(t, 1, testing.AllocsPerRun(10, func() {
		writer.AddMessage(1, &message, envelope)
		writer.AddMessage(2, &Message{kind: KindAppendResponse}, envelope)
		for _, record := range ListRecords(writer.TakeFrame()) {
			decoder.DecodeRecord(record, 1, 2)
		}
	}))
}
