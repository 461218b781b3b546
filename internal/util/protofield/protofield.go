// Package protofield reads single fields of an encoded message without decoding it. It panics on
// an invalid encoding, so it is only for messages that this cluster has encoded.
package protofield

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
)

// Field is one field of an encoded message, at [Start, End) of it.
type Field struct {
	Number     protowire.Number
	Start, End int
	// Content is nil unless the field is length-delimited.
	Content []byte
}

// List yields the fields of a message.
func List(message []byte) iter.Seq[Field] {
	return func(yield func(Field) bool) {
		for start := 0; start < len(message); {
			number, wireType, tagBytes := protowire.ConsumeTag(message[start:])
			field, rest, valueBytes := Field{Number: number, Start: start}, message[start+tagBytes:], 0
			if wireType == protowire.BytesType {
				field.Content, valueBytes = protowire.ConsumeBytes(rest)
			} else {
				valueBytes = protowire.ConsumeFieldValue(number, wireType, rest)
			}
			if valueBytes < 0 {
				panic(protowire.ParseError(valueBytes))
			}
			start += tagBytes + valueBytes
			if field.End = start; !yield(field) {
				return
			}
		}
	}
}

// Find returns the content of a length-delimited field, or nil.
func Find(message []byte, number protowire.Number) []byte {
	for field := range List(message) {
		if field.Number == number {
			return slices.Clip(field.Content)
		}
	}
	return nil
}

// DecodeExcept merges all fields of encoded but one into message, which shares their bytes. It
// returns the part of encoded from the first to the last occurrence of the skipped field.
func DecodeExcept(encoded []byte, skipped protowire.Number, message interface{ UnmarshalVTUnsafe([]byte) error }) []byte {
	start, end := len(encoded), 0
	for field := range List(encoded) {
		if field.Number == skipped {
			start, end = min(start, field.Start), field.End
		} else {
			api.MustUnmarshalShared(encoded[field.Start:field.End], message)
		}
	}
	return encoded[min(start, end):end:end]
}
