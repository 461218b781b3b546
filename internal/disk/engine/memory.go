package engine

import (
	"bytes"
	"slices"
	"sync"

	"github.com/google/btree"
)

// treeDegree is small because a write after a snapshot copies whole nodes.
const treeDegree = 8

// row is an item of the tree. Its value is never modified.
type row struct {
	key   string
	value []byte
}

type tree = btree.BTreeG[row]

func isRowLess(a, b row) bool { return a.key < b.key }

// Memory is a deterministic Engine that can simulate a power loss.
type Memory struct {
	// mutex also guards tree.Clone, which modifies its receiver.
	mutex sync.Mutex
	// Invariant: current equals flushed with all of unflushed applied.
	current   *tree
	flushed   *tree
	unflushed []*memoryBatch
}

var _ Engine = (*Memory)(nil)

// NewMemory returns an empty engine.
func NewMemory() *Memory {
	return newMemoryFromTree(btree.NewG(treeDegree, isRowLess))
}

func newMemoryFromTree(rows *tree) *Memory {
	return &Memory{current: rows, flushed: rows.Clone()}
}

// Clone returns an independent engine with the same content, of which the same
// batches are durable.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &Memory{current: m.current.Clone(), flushed: m.flushed.Clone(), unflushed: slices.Clone(m.unflushed)}
}

// Crash returns the engine found after a power loss: everything flushed, and
// the first random % (n+1) of the n later batches. It does not change m.
func (m *Memory) Crash(random uint64) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	rows := m.flushed.Clone()
	for _, batch := range m.unflushed[:random%uint64(len(m.unflushed)+1)] {
		batch.applyTo(rows)
	}
	return newMemoryFromTree(rows)
}

// Get implements Reader.
func (m *Memory) Get(key []byte) ([]byte, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return memorySnapshot{m.current}.Get(key)
}

// NewIterator implements Reader.
func (m *Memory) NewIterator(span Span) Iterator {
	return m.NewSnapshot().NewIterator(span)
}

// NewSnapshot implements Engine.
func (m *Memory) NewSnapshot() Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return memorySnapshot{m.current.Clone()}
}

// NewBatch implements Engine.
func (m *Memory) NewBatch() Batch {
	return &memoryBatch{engine: m}
}

// NewIngestion implements Engine.
func (m *Memory) NewIngestion(spans []Span) Ingestion {
	ingestion := &memoryIngestion{batch: memoryBatch{engine: m}, validator: keyValidator{spans: cloneSpans(spans)}}
	for _, span := range spans {
		ingestion.batch.DeleteRange(span)
	}
	return ingestion
}

// Flush implements Engine.
func (m *Memory) Flush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.flushLocked()
}

func (m *Memory) flushLocked() {
	m.flushed = m.current.Clone()
	m.unflushed = nil
}

// Probe implements Engine.
func (m *Memory) Probe(key []byte) (valueBytes int, isCached bool) {
	value, _ := m.Get(key)
	return len(value), true
}

// IsBacklogged implements Engine. A Memory has no background work.
func (m *Memory) IsBacklogged() bool { return false }

// EstimateSize implements Engine. It returns the exact size of the keys and values.
func (m *Memory) EstimateSize(span Span) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var size uint64
	m.current.AscendRange(row{key: string(span.Start)}, row{key: string(span.End)}, func(item row) bool {
		size += uint64(len(item.key) + len(item.value))
		return true
	})
	return size
}

type memorySnapshot struct {
	rows *tree
}

func (s memorySnapshot) Get(key []byte) ([]byte, bool) {
	item, found := s.rows.Get(row{key: string(key)})
	return bytes.Clone(item.value), found
}

func (s memorySnapshot) NewIterator(span Span) Iterator {
	return &memoryIterator{rows: s.rows, start: string(span.Start), end: string(span.End)}
}

func (s memorySnapshot) Close() {}

// memoryIterator reuses its key and value buffers, as Pebble does, so that the
// simulator exposes a caller that retains them.
type memoryIterator struct {
	rows *tree
	// [start, end) is the part of the span that has not been visited.
	start, end string
	key, value []byte
}

func (i *memoryIterator) Next() bool {
	found := false
	i.rows.AscendRange(row{key: i.start}, row{key: i.end}, func(item row) bool {
		i.key = append(i.key[:0], item.key...)
		i.value = append(i.value[:0], item.value...)
		i.start = item.key + "\x00"
		found = true
		return false
	})
	return found
}

func (i *memoryIterator) Previous() bool {
	found := false
	i.rows.DescendLessOrEqual(row{key: i.end}, func(item row) bool {
		if item.key == i.end {
			return true
		}
		if found = item.key >= i.start; found {
			i.key, i.value, i.end = append(i.key[:0], item.key...), append(i.value[:0], item.value...), item.key
		}
		return false
	})
	return found
}

// StopAtDeletedKeys does nothing, since a deletion leaves no record.
func (i *memoryIterator) StopAtDeletedKeys(int) {}

func (i *memoryIterator) IsDeleted() bool { return false }

func (i *memoryIterator) Key() []byte   { return i.key }
func (i *memoryIterator) Value() []byte { return i.value }

func (i *memoryIterator) Close() {
	clear(i.key)
	clear(i.value)
}

type memoryBatch struct {
	engine *Memory
	writes []func(rows *tree)
}

func (b *memoryBatch) Set(key, value []byte) {
	requireKey(key)
	item := row{key: string(key), value: append([]byte{}, value...)}
	b.writes = append(b.writes, func(rows *tree) { rows.ReplaceOrInsert(item) })
}

func (b *memoryBatch) Delete(key []byte) {
	requireKey(key)
	item := row{key: string(key)}
	b.writes = append(b.writes, func(rows *tree) { rows.Delete(item) })
}

func (b *memoryBatch) DeleteRange(span Span) {
	start, end := row{key: string(span.Start)}, row{key: string(span.End)}
	b.writes = append(b.writes, func(rows *tree) {
		var items []row
		rows.AscendRange(start, end, func(item row) bool {
			items = append(items, item)
			return true
		})
		for _, item := range items {
			rows.Delete(item)
		}
	})
}

func (b *memoryBatch) Commit() {
	if len(b.writes) == 0 {
		return
	}
	b.engine.mutex.Lock()
	defer b.engine.mutex.Unlock()
	b.applyTo(b.engine.current)
	b.engine.unflushed = append(b.engine.unflushed, b)
}

func (b *memoryBatch) applyTo(rows *tree) {
	for _, write := range b.writes {
		write(rows)
	}
}

type memoryIngestion struct {
	batch     memoryBatch
	validator keyValidator
}

func (i *memoryIngestion) Add(key, value []byte) error {
	if err := i.validator.validateKey(key); err != nil {
		return err
	}
	i.batch.Set(key, value)
	return nil
}

func (i *memoryIngestion) Commit() {
	engine := i.batch.engine
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	i.batch.applyTo(engine.current)
	engine.flushLocked()
}

func (i *memoryIngestion) Discard() { i.batch.writes = nil }
