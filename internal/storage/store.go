// Package storage is the replicated state of partitions: rows, transaction
// records and handoffs, and the deterministic function that applies log entries
// to them. Nothing here is safe for concurrent use; each event loop has a Store.
package storage

import (
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/internal/engine"
)

// Store buffers the writes of applied entries in front of the engine. The log
// makes them durable, so they can wait: a prepare record that lives for
// milliseconds never reaches the engine, and a hot row reaches it once per batch.
//
// Invariant: Flush runs only between entries, or before an entry's first write.
// Otherwise a crash could leave an entry half applied.
type Store struct {
	engine      engine.Engine
	bufferLimit int

	writes        map[string]bufferedWrite
	bufferedBytes int
	// deletedSpans apply after writes. Reads do not see them, so the entry that
	// adds one ends with a flush.
	deletedSpans []engine.Span
	modified     []*Partition
}

type bufferedWrite struct {
	value    []byte
	isDelete bool
}

// NewStore returns a store that buffers about bufferLimit bytes.
func NewStore(target engine.Engine, bufferLimit int) *Store {
	return &Store{engine: target, bufferLimit: bufferLimit, writes: make(map[string]bufferedWrite)}
}

// Flush commits the buffered writes to the engine, together with the applied
// index of each partition.
func (s *Store) Flush() {
	if len(s.modified) == 0 {
		return
	}
	for _, partition := range s.modified {
		partition.saveState()
	}
	batch := s.engine.NewBatch()
	var keyBuffer []byte
	for _, key := range slices.Sorted(maps.Keys(s.writes)) {
		keyBuffer = append(keyBuffer[:0], key...)
		if write := s.writes[key]; write.isDelete {
			batch.Delete(keyBuffer)
		} else {
			batch.Set(keyBuffer, write.value)
		}
	}
	for _, span := range s.deletedSpans {
		batch.DeleteRange(span)
	}
	batch.Commit()
	clear(s.writes)
	s.bufferedBytes, s.deletedSpans, s.modified = 0, nil, nil
}

func (s *Store) endEntry() {
	if s.bufferedBytes >= s.bufferLimit || len(s.deletedSpans) > 0 {
		s.Flush()
	}
}

// get returns a value that the caller must not modify.
func (s *Store) get(key []byte) (value []byte, found bool) {
	if write, isBuffered := s.writes[string(key)]; isBuffered {
		return write.value, !write.isDelete
	}
	return s.engine.Get(key)
}

// set retains value.
func (s *Store) set(key, value []byte) {
	s.writes[string(key)] = bufferedWrite{value: value}
	s.bufferedBytes += len(key) + len(value)
}

func (s *Store) delete(key []byte) {
	s.writes[string(key)] = bufferedWrite{isDelete: true}
	s.bufferedBytes += len(key)
}

func (s *Store) deleteSpan(span engine.Span) { s.deletedSpans = append(s.deletedSpans, span) }

func (s *Store) newIterator(span engine.Span) engine.Iterator {
	s.Flush()
	return s.engine.NewIterator(span)
}

// visitValues calls visit with each value under prefix.
func visitValues(reader engine.Reader, prefix []byte, visit func(value []byte)) {
	iterator := reader.NewIterator(makePrefixSpan(prefix))
	defer iterator.Close()
	for iterator.Next() {
		visit(iterator.Value())
	}
}
