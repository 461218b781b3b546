package server_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/handoffdb/handoffdb/api"
)

// messageGenerator fills any message, from domains that are small enough for requests to share
// their transactions, sequence numbers and keys.
type messageGenerator struct {
	*rand.Rand
	// startTime is that of most transaction IDs, in Unix nanoseconds.
	startTime int64
	// partitionID is 1 or 2. That partition holds most keys, and is the home of most transactions.
	partitionID uint64
	// One in anomalyDivisor values is missing or extreme.
	anomalyDivisor int
}

func drawElement[T any](g *messageGenerator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *messageGenerator) drawAnomaly() bool { return g.IntN(g.anomalyDivisor) == 0 }

// drawScalar returns regular, or sometimes one of extremes.
func drawScalar[T any](g *messageGenerator, regular T, extremes ...T) T {
	if g.drawAnomaly() {
		return drawElement(g, extremes...)
	}
	return regular
}

func (g *messageGenerator) drawPartitionID() uint64 {
	return drawScalar(g, drawElement(g, g.partitionID, g.partitionID, 1+g.Uint64N(2)), 0, 99, api.MetadataPartitionID, math.MaxUint64)
}

func (g *messageGenerator) fillMessage(message protoreflect.Message) {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); !g.drawAnomaly() && (!field.HasPresence() || field.Name() == "header" || g.IntN(2) == 0) {
			g.fillField(message, field)
		}
	}
	if g.drawAnomaly() {
		message.SetUnknown(g.drawUnknownField())
	}
}

func (g *messageGenerator) fillField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch message.Clear(field); {
	case field.IsMap():
	case field.Name() == "participants" && field.Message() == nil:
		for _, id := range drawElement(g, []uint64{1, 2}, []uint64{g.drawPartitionID()}, []uint64{1, g.drawPartitionID()}) {
			message.Mutable(field).List().Append(protoreflect.ValueOf(id))
		}
	case field.IsList():
		list := message.Mutable(field).List()
		for range drawScalar(g, g.IntN(3), 0, 10, 10, 10, 500) {
			list.Append(g.drawValue(field, list.NewElement()))
		}
	default:
		message.Set(field, g.drawValue(field, message.NewField(field)))
	}
}

func (g *messageGenerator) drawValue(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.MessageKind:
		g.fillMessage(zero.Message())
		return zero
	case protoreflect.BytesKind:
		return protoreflect.ValueOf(g.drawBytes(field.Name()))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(drawScalar(g, g.drawTransactionID().String(), "", "\x00\n"))
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(g.IntN(8) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(drawScalar(g, protoreflect.EnumNumber(g.IntN(field.Enum().Values().Len())*drawElement(g, 0, 0, 1)), -1, 99))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOf(drawScalar(g, drawElement(g, 0, g.startTime, g.startTime+1e9), math.MinInt64, -1, math.MaxInt64))
	case protoreflect.Sint64Kind:
		return protoreflect.ValueOf(drawScalar(g, g.Int64N(3)-1, math.MinInt64, math.MaxInt64))
	case protoreflect.Uint32Kind:
		if field.Name() == "timeout_ms" {
			// A long, valid timeout would let a transaction keep its locks beyond the test.
			return protoreflect.ValueOf(drawScalar[uint32](g, 300, 0, 1, math.MaxUint32))
		}
		return protoreflect.ValueOf(drawScalar(g, g.Uint32N(3), math.MaxUint32))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		if field.Name() == "epoch" {
			return protoreflect.ValueOf(drawScalar[uint64](g, 0, 1))
		}
		return protoreflect.ValueOf(drawScalar(g, drawElement[uint64](g, 0, 1, 1, 1, 1, 1, 2, 2), 1<<32, 1<<32+1, math.MaxUint64))
	}
	return zero
}

func (g *messageGenerator) drawTransactionID() api.TransactionID {
	return api.NewTransactionID(drawScalar(g, g.startTime, -1, 0, math.MaxInt64), g.Uint64N(6), g.drawPartitionID())
}

func (g *messageGenerator) drawBytes(name protoreflect.Name) []byte {
	keyPrefix := []string{"a", "x"}[g.partitionID-1]
	switch name {
	case "id", "transaction_id", "transaction_ids", "fenced_ids":
		id := g.drawTransactionID()
		return id[:drawScalar(g, len(id), 0, 1)]
	case "value":
		if g.drawAnomaly() && g.IntN(4) == 0 {
			return make([]byte, drawElement(g, api.LargeMessageBytes, 300<<10))
		}
		return []byte(drawElement(g, "", "", "7", "9223372036854775807", "text"))
	case "end":
		return []byte(drawScalar(g, keyPrefix+"9", "", "\x00", "\xff"))
	}
	longestKey := keyPrefix + strings.Repeat("k", api.MaxKeyBytes-len(keyPrefix))
	return []byte(drawScalar(g, keyPrefix+drawElement(g, "1", "1\x00", "2", "3", "4"), "", "\x00", "\xff", longestKey, longestKey+"kk"))
}

func (g *messageGenerator) drawUnknownField() []byte {
	return drawElement(g, listUnknownFields(1000)...)
}

// listUnknownFields returns a field of each wire type, and a malformed group.
func listUnknownFields(number protowire.Number) [][]byte {
	newTag := func(wireType protowire.Type) []byte { return protowire.AppendTag(nil, number, wireType) }
	return [][]byte{
		protowire.AppendVarint(newTag(protowire.VarintType), math.MaxUint64),
		protowire.AppendFixed32(newTag(protowire.Fixed32Type), 1),
		protowire.AppendFixed64(newTag(protowire.Fixed64Type), 1),
		protowire.AppendBytes(newTag(protowire.BytesType), nil),
		protowire.AppendBytes(newTag(protowire.BytesType), make([]byte, api.LargeMessageBytes)),
		protowire.AppendTag(newTag(protowire.StartGroupType), number, protowire.EndGroupType),
		protowire.AppendTag(newTag(protowire.StartGroupType), number+1, protowire.EndGroupType),
	}
}

// mutateMessage replaces one field, or the unknown fields, at any depth.
func (g *messageGenerator) mutateMessage(message protoreflect.Message) {
	message = g.drawNestedMessage(message)
	if fields := message.Descriptor().Fields(); fields.Len() > 0 && g.IntN(8) != 0 {
		g.fillField(message, fields.Get(g.IntN(fields.Len())))
	} else {
		message.SetUnknown(g.drawUnknownField())
	}
}

// drawNestedMessage returns message, or one that it contains at any depth.
func (g *messageGenerator) drawNestedMessage(message protoreflect.Message) protoreflect.Message {
	candidates, fields := []protoreflect.Message{message}, message.Descriptor().Fields()
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case field.Message() == nil || field.IsMap() || !message.Has(field):
		case field.IsList():
			candidates = append(candidates, g.drawNestedMessage(message.Mutable(field).List().Get(0).Message()))
		default:
			candidates = append(candidates, g.drawNestedMessage(message.Mutable(field).Message()))
		}
	}
	return drawElement(g, candidates...)
}

// corruptEncoding usually returns encoded, and otherwise truncates it, repeats it or flips a bit.
func (g *messageGenerator) corruptEncoding(encoded []byte) []byte {
	if len(encoded) == 0 || g.IntN(3*g.anomalyDivisor) != 0 {
		return encoded
	}
	index, flipped := g.IntN(len(encoded)), slices.Clone(encoded)
	flipped[index] ^= 1 << g.IntN(8)
	return drawElement(g, encoded[:index], slices.Concat(encoded, encoded), flipped)
}
