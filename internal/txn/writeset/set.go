// Package writeset holds the buffered writes of one transaction on one partition.
//
// Up to 8 KiB of an open transaction's writes stay packed, in their handoff encoding. They are then
// one object without pointers for the garbage collector. The old leader of a switch copies them, and
// the new one uses them in place.
package writeset

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// maxUnindexedWrites is the size up to which a linear search beats a map.
const maxUnindexedWrites = 8

// typicalWriteCount writes take one allocation.
const typicalWriteCount = 4

// Set holds the last buffered write of each key.
type Set struct {
	// Invariant: packed or writes is empty. Callers use List.
	packed     packedWrites
	writes     []*api.Mutation
	indexByKey map[string]int
	byteCount  int
}

// KeyOverheadBytes is the estimated memory of one write or lock, without its key and value.
const KeyOverheadBytes = 64

// GetWriteBytes estimates the memory of write.
func GetWriteBytes(write *api.Mutation) int {
	return len(write.Key) + len(write.Value) + KeyOverheadBytes
}

// GetWriteMode returns the lock that a logged write implies.
func GetWriteMode(write *api.Mutation) lock.Mode {
	if write.Kind == api.MutationKind_MUTATION_KIND_ADD {
		return lock.Increment
	}
	return lock.Exclusive
}

func (s *Set) findIndex(key []byte) int {
	if s.indexByKey == nil {
		return slices.IndexFunc(s.writes, func(write *api.Mutation) bool { return bytes.Equal(write.Key, key) })
	}
	if index, found := s.indexByKey[string(key)]; found {
		return index
	}
	return -1
}

// Get returns the write of key, or nil.
func (s *Set) Get(key []byte) *api.Mutation {
	if field, isFound := s.packed.findWrite(key); isFound {
		return api.MustUnmarshalShared(field.Content, &api.Mutation{})
	}
	if index := s.findIndex(key); index >= 0 {
		return s.writes[index]
	}
	return nil
}

// List returns all writes.
func (s *Set) List() []*api.Mutation {
	s.unpack()
	return s.writes
}

// GetBytes estimates the memory of all writes.
func (s *Set) GetBytes() int { return s.byteCount }

// Put replaces any write of the same key.
func (s *Set) Put(write *api.Mutation) {
	s.unpack()
	s.byteCount += GetWriteBytes(write)
	if index := s.findIndex(write.Key); index >= 0 {
		s.byteCount -= GetWriteBytes(s.writes[index])
		s.writes[index] = write
		return
	}
	if s.writes == nil {
		s.writes = make([]*api.Mutation, 0, typicalWriteCount)
	}
	s.writes = append(s.writes, write)
	s.extendIndex()
}

func (s *Set) extendIndex() {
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

// ListRange returns the writes in [start, end), in key order.
func (s *Set) ListRange(start, end []byte) (writes []*api.Mutation) {
	for _, write := range s.List() {
		if api.IsInRange(write.Key, start, end) {
			writes = append(writes, write)
		}
	}
	slices.SortFunc(writes, func(a, b *api.Mutation) int { return bytes.Compare(a.Key, b.Key) })
	return writes
}

// Implies reports whether held follows from a write in the set.
func (s *Set) Implies(held lock.Lock) bool {
	cursor := Cursor{Set: s}
	return cursor.Implies(held)
}

// Cursor tests a series of locks against an unchanging Set. It takes linear time if they have the
// order of the writes, as those of most transactions do.
type Cursor struct {
	Set *Set
	// offset follows the packed write that was found last.
	offset int
}

// Implies reports whether held follows from a write in the set.
func (c *Cursor) Implies(held lock.Lock) bool {
	if held.IsRange {
		return false
	}
	packed := c.Set.packed
	for _, start := range [2]int{c.offset, 0} {
		if field, isFound := packed[start:].findWrite(held.Key); isFound {
			c.offset = start + field.End
			return held.Mode == lock.Exclusive
		}
		packed = packed[:start]
	}
	index := c.Set.findIndex(held.Key)
	return index >= 0 && GetWriteMode(c.Set.writes[index]) == held.Mode
}
