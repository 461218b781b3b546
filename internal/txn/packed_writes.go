package txn

import (
	"bytes"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxPackedBytes bounds writeSet.byteCount while its writes are packed, and so the linear
// search for a key to 128 writes.
const maxPackedBytes = 8 << 10

// The field numbers of logpb.TransactionContexts.Contexts, logpb.TransactionContext.Writes, and
// api.Mutation.Key and Value.
const (
	contextsField = 1
	writesField   = 2
	keyField      = 2
	valueField    = 3
)

// encodedField is one field of an encoded message, at [start, end) of it.
type encodedField struct {
	number     protowire.Number
	start, end int
	// content is nil unless the field is length-delimited.
	content []byte
}

// listFields yields the fields of a message that this cluster has encoded.
func listFields(message []byte) iter.Seq[encodedField] {
	return func(yield func(encodedField) bool) {
		for start := 0; start < len(message); {
			number, wireType, tagBytes := protowire.ConsumeTag(message[start:])
			field, rest, valueBytes := encodedField{number: number, start: start}, message[start+tagBytes:], 0
			if wireType == protowire.BytesType {
				field.content, valueBytes = protowire.ConsumeBytes(rest)
			} else {
				valueBytes = protowire.ConsumeFieldValue(number, wireType, rest)
			}
			if valueBytes < 0 {
				panic(protowire.ParseError(valueBytes))
			}
			start += tagBytes + valueBytes
			if field.end = start; !yield(field) {
				return
			}
		}
	}
}

// findField returns the content of a length-delimited field, or nil.
func findField(message []byte, number protowire.Number) []byte {
	for field := range listFields(message) {
		if field.number == number {
			return slices.Clip(field.content)
		}
	}
	return nil
}

// packedWrites are puts and deletes of distinct keys, encoded as the writes of an
// logpb.TransactionContext. The garbage collector sees one object without pointers, and a
// handoff copies it as it is. Its bytes never change, since reads return parts of them.
type packedWrites []byte

func (p packedWrites) findWrite(key []byte) (field encodedField, isFound bool) {
	for field := range listFields(p) {
		if bytes.Equal(findField(field.content, keyField), key) {
			return field, true
		}
	}
	return encodedField{}, false
}

func (p packedWrites) appendWrite(write *api.Mutation) packedWrites {
	p = protowire.AppendVarint(protowire.AppendTag(p, writesField, protowire.BytesType), uint64(write.SizeVT()))
	return api.MustAppend(p, write)
}

func getEncodedWriteBytes(write []byte) int {
	return len(findField(write, keyField)) + len(findField(write, valueField)) + keyOverheadBytes
}

// putPacked is put for the puts and deletes of a statement, after which the transaction may stay
// open for long. It packs them while the set is small.
func (s *writeSet) putPacked(writes []*api.Mutation) {
	addedBytes, encodedBytes := 0, 0
	for _, write := range writes {
		addedBytes += getWriteBytes(write)
		encodedBytes += protowire.SizeTag(writesField) + protowire.SizeBytes(write.SizeVT())
	}
	if len(s.writes) > 0 || s.byteCount+addedBytes > maxPackedBytes {
		for _, write := range writes {
			s.put(write)
		}
		return
	}
	s.byteCount, s.packed = s.byteCount+addedBytes, slices.Grow(s.packed, encodedBytes)
	for _, write := range writes {
		if replaced, isFound := s.packed.findWrite(write.Key); isFound {
			s.byteCount -= getEncodedWriteBytes(replaced.content)
			s.packed = slices.Concat(s.packed[:replaced.start], s.packed[replaced.end:])
		}
		s.packed = s.packed.appendWrite(write)
	}
}

// unpack decodes any packed writes.
func (s *writeSet) unpack() {
	if len(s.packed) == 0 {
		return
	}
	s.writes = api.MustUnmarshalShared(s.packed, &logpb.TransactionContext{}).Writes
	s.packed = nil
	s.extendIndex()
}
