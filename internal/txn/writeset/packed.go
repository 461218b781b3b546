package writeset

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/util/protofield"
)

// maxPackedBytes bounds Set.byteCount while its writes are packed, and so the linear
// search for a key to 128 writes.
const maxPackedBytes = 8 << 10

// The field numbers of logpb.TransactionContext.Writes, and of api.Mutation.Key and Value.
const (
	PackedField = 2
	keyField    = 2
	valueField  = 3
)

// packedWrites are puts and deletes of distinct keys, encoded as the writes of an
// logpb.TransactionContext. The garbage collector sees one object without pointers, and a
// handoff copies it as it is. Its bytes never change, since reads return parts of them.
type packedWrites []byte

func (p packedWrites) findWrite(key []byte) (field protofield.Field, isFound bool) {
	for field := range protofield.List(p) {
		if bytes.Equal(protofield.Find(field.Content, keyField), key) {
			return field, true
		}
	}
	return protofield.Field{}, false
}

func (p packedWrites) appendWrite(write *api.Mutation) packedWrites {
	p = protowire.AppendVarint(protowire.AppendTag(p, PackedField, protowire.BytesType), uint64(write.SizeVT()))
	return api.MustAppend(p, write)
}

func getEncodedWriteBytes(write []byte) int {
	return len(protofield.Find(write, keyField)) + len(protofield.Find(write, valueField)) + KeyOverheadBytes
}

// PutPacked is Put for the puts and deletes of a statement, after which the transaction may stay
// open for long. It packs them while the set is small.
func (s *Set) PutPacked(writes []*api.Mutation) {
	addedBytes, encodedBytes := 0, 0
	for _, write := range writes {
		addedBytes += GetWriteBytes(write)
		encodedBytes += protowire.SizeTag(PackedField) + protowire.SizeBytes(write.SizeVT())
	}
	if len(s.writes) > 0 || s.byteCount+addedBytes > maxPackedBytes {
		for _, write := range writes {
			s.Put(write)
		}
		return
	}
	s.byteCount, s.packed = s.byteCount+addedBytes, slices.Grow(s.packed, encodedBytes)
	for _, write := range writes {
		if replaced, isFound := s.packed.findWrite(write.Key); isFound {
			s.byteCount -= getEncodedWriteBytes(replaced.Content)
			s.packed = slices.Concat(s.packed[:replaced.Start], s.packed[replaced.End:])
		}
		s.packed = s.packed.appendWrite(write)
	}
}

// unpack decodes any packed writes.
func (s *Set) unpack() {
	if len(s.packed) == 0 {
		return
	}
	s.writes = api.MustUnmarshalShared(s.packed, &logpb.TransactionContext{}).Writes
	s.packed = nil
	s.extendIndex()
}

// Export returns the writes without converting them. At least one result is empty.
func (s *Set) Export() (decoded []*api.Mutation, packed []byte) { return s.writes, s.packed }

// ImportPacked returns a Set that shares packed, the encoded writes of a logpb.TransactionContext.
// It reports false if they are too large for that, or one is outside partition.
func ImportPacked(packed []byte, partition *api.Descriptor) (set Set, ok bool) {
	byteCount := 0
	for field := range protofield.List(packed) {
		if byteCount += getEncodedWriteBytes(field.Content); byteCount > maxPackedBytes || !partition.ContainsKey(protofield.Find(field.Content, keyField)) {
			return Set{}, false
		}
	}
	return Set{packed: packed, byteCount: byteCount}, true
}

// ListPackedKeys yields the keys of a result of ImportPacked.
func (s *Set) ListPackedKeys(yield func(key []byte) bool) {
	for field := range protofield.List(s.packed) {
		if !yield(protofield.Find(field.Content, keyField)) {
			return
		}
	}
}
