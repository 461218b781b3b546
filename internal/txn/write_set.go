package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// maxUnindexedWrites is the size up to which a linear search beats a map.
const maxUnindexedWrites = 8

// writeSet holds the last buffered write of each key.
type writeSet struct {
	// Invariant: packed or writes is empty. Callers use list.
	packed     packedWrites
	writes     []*api.Mutation
	indexByKey map[string]int
	byteCount  int
}

func getWriteBytes(write *api.Mutation) int {
	return len(write.Key) + len(write.Value) + keyOverheadBytes
}

// getWriteMode returns the lock that a logged write implies.
func getWriteMode(write *api.Mutation) lock.Mode {
	if write.Kind == api.MutationKind_MUTATION_KIND_ADD {
		return lock.Increment
	}
	return lock.Exclusive
}

func (s *writeSet) findIndex(key []byte) int {
	if s.indexByKey == nil {
		return slices.IndexFunc(s.writes, func(write *api.Mutation) bool { return bytes.Equal(write.Key, key) })
	}
	if index, found := s.indexByKey[string(key)]; found {
		return index
	}
	return -1
}

// get returns the write of key, or nil.
func (s *writeSet) get(key []byte) *api.Mutation {
	if field, isFound := s.packed.findWrite(key); isFound {
		return api.MustUnmarshalShared(field.content, &api.Mutation{})
	}
	if index := s.findIndex(key); index >= 0 {
		return s.writes[index]
	}
	return nil
}

// list returns all writes.
func (s *writeSet) list() []*api.Mutation {
	s.unpack()
	return s.writes
}

func (s *writeSet) put(write *api.Mutation) {
	s.unpack()
	s.byteCount += getWriteBytes(write)
	if index := s.findIndex(write.Key); index >= 0 {
		s.byteCount -= getWriteBytes(s.writes[index])
		s.writes[index] = write
		return
	}
	s.writes = append(s.writes, write)
	s.extendIndex()
}

func (s *writeSet) extendIndex() {
	if len(s.writes) <= maxUnindexedWrites {
		return
	}
	if s.indexByKey == nil {
		s.indexByKey = make(map[string]int)
	}
	for index := len(s.indexByKey); index < len(s.writes); index++ {
		s.indexByKey[string(s.writes[index].Key)] = index
	}
}

// listRange returns the writes in [start, end), in key order.
func (s *writeSet) listRange(start, end []byte) (writes []*api.Mutation) {
	for _, write := range s.list() {
		if bytes.Compare(start, write.Key) <= 0 && api.IsBeforeEnd(write.Key, end) {
			writes = append(writes, write)
		}
	}
	slices.SortFunc(writes, func(a, b *api.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	return writes
}

// implies reports whether held follows from a write in the set.
func (s *writeSet) implies(held lock.Lock) bool {
	if held.IsRange {
		return false
	}
	if _, isFound := s.packed.findWrite(held.Key); isFound {
		return held.Mode == lock.Exclusive
	}
	write := s.get(held.Key)
	return write != nil && getWriteMode(write) == held.Mode
}
