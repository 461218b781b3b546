package engine

import (
	"bytes"
	"runtime"
	"slices"
	"sort"
)

// mergedRunCount runs of one tier are merged into one of the next. A thousand batches then
// leave an iterator about 20 runs to seek, and each record is merged twice.
const mergedRunCount = 16

// sortedRun orders some records of a memtable. Each batch adds one, of tier 0.
type sortedRun struct {
	// offsets is immutable, and ascends strictly by key.
	offsets []uint32
	tier    int
	// maxOffset is the highest of offsets, and is set only above tier 0.
	maxOffset uint32
}

// selectSpan returns the offsets of the keys in span.
func (r sortedRun) selectSpan(source records, span Span) []uint32 {
	offsets := skipBefore(source, r.offsets, span.Start)
	return offsets[:len(offsets)-len(skipBefore(source, offsets, span.End))]
}

func skipBefore(source records, offsets []uint32, key []byte) []uint32 {
	return offsets[sort.Search(len(offsets), func(index int) bool { return bytes.Compare(source.getKey(offsets[index]), key) >= 0 }):]
}

// findMergeStart returns the index of the first of mergedRunCount runs of one tier, or -1.
// Tiers never ascend along runs.
func findMergeStart(runs []sortedRun) int {
	for start := 0; start+mergedRunCount <= len(runs); start++ {
		if runs[start].tier == runs[start+mergedRunCount-1].tier {
			return start
		}
	}
	return -1
}

// mergeRuns returns one run with the newest record of each key.
func mergeRuns(table *memtable, runs []sortedRun, pause func()) sortedRun {
	defer runtime.KeepAlive(table)
	recordCount := 0
	for _, run := range runs {
		recordCount += len(run.offsets)
	}
	merged := sortedRun{offsets: make([]uint32, 0, recordCount), tier: runs[0].tier + 1}
	for merger := newRunMerger([]memtableView{{table: table, runs: runs}}, nil, false); merger.hasRecord(); merger.skipKey() {
		merged.offsets = append(merged.offsets, merger.cursors[0].offset)
		if len(merged.offsets)%pausedRecordCount == 0 {
			pause()
		}
		merged.maxOffset = max(merged.maxOffset, merger.cursors[0].offset)
	}
	return merged
}

// runCursor is the unread part of a run.
type runCursor struct {
	records records
	offsets []uint32
	// offset is the first of offsets, or the last if isReversed. key is that of its record.
	offset     uint32
	isReversed bool
	key        []byte
	// age is the index of the run's memtable, which is 0 for the newest.
	age int
	// readCount counts the records that the cursor has passed.
	readCount int
	// maxOffset bounds offsets, or is 0 until getMaxOffset has computed it.
	maxOffset uint32
}

func (c *runCursor) isBefore(other *runCursor) bool {
	if order := bytes.Compare(c.key, other.key); order != 0 {
		return order < 0 != c.isReversed
	}
	return c.age < other.age || c.age == other.age && c.offset > other.offset
}

func (c *runCursor) getMaxOffset() uint32 {
	if c.maxOffset == 0 {
		c.maxOffset = slices.Max(c.offsets)
	}
	return c.maxOffset
}

// advance reports whether there is another record.
func (c *runCursor) advance() bool {
	if c.isReversed {
		return c.moveTo(c.offsets[:len(c.offsets)-1])
	}
	if c.readCount++; c.readCount%prefetchCount == 0 {
		c.records.prefetchKeys(c.offsets[1:min(prefetchCount+1, len(c.offsets))])
	}
	return c.moveTo(c.offsets[1:])
}

// seek skips the keys below boundary or, in reverse, all others. It reports whether a record remains.
func (c *runCursor) seek(boundary []byte) bool {
	higher := skipBefore(c.records, c.offsets, boundary)
	if c.isReversed {
		return c.moveTo(c.offsets[:len(c.offsets)-len(higher)])
	}
	return c.moveTo(higher)
}

func (c *runCursor) moveTo(unread []uint32) (hasRecord bool) {
	if c.offsets = unread; len(unread) == 0 {
		return false
	}
	if c.offset = unread[0]; c.isReversed {
		c.offset = unread[len(unread)-1]
	}
	c.key = c.records.getKey(c.offset)
	return true
}

// runMerger yields the newest record of each key in some memtables, in ascending or descending order.
type runMerger struct {
	// views is newest first, and keeps the memtables alive.
	views []memtableView
	// cursors is a heap. container/heap would double the cost of a merge.
	cursors []*runCursor
}

// newRunMerger returns a merger of the keys from boundary on or, if isReversed, of those below it.
func newRunMerger(views []memtableView, boundary []byte, isReversed bool) *runMerger {
	merger := &runMerger{views: views}
	var cursors []runCursor
	for age, view := range views {
		cursors = slices.Grow(cursors, len(view.runs))
		for _, run := range view.runs {
			cursor := runCursor{records: view.table.records, offsets: run.offsets, isReversed: isReversed, age: age, maxOffset: run.maxOffset}
			if cursor.seek(boundary) {
				cursors = append(cursors, cursor)
			}
		}
	}
	merger.cursors = make([]*runCursor, len(cursors))
	for index := range slices.Backward(cursors) {
		merger.cursors[index] = &cursors[index]
		merger.siftDown(index)
	}
	return merger
}

func (m *runMerger) hasRecord() bool { return len(m.cursors) > 0 }

func (m *runMerger) getKey() []byte { return m.cursors[0].key }

// getValue returns the value of the current key, unless its record is a deletion.
func (m *runMerger) getValue() (value []byte, found bool) {
	return m.cursors[0].records.getValue(m.cursors[0].offset)
}

// isInDeletedSpan reports whether a later DeleteRange covers the current record.
func (m *runMerger) isInDeletedSpan() bool {
	cursor := m.cursors[0]
	return m.views[cursor.age].deleted.deletesRecord(cursor.key, cursor.offset) || findDeletedSpan(m.views[:cursor.age], cursor.key) != nil
}

// findDeletedSpan returns a deleted span of any of views that contains key, or nil.
func findDeletedSpan(views []memtableView, key []byte) *deletedSpan {
	for index := range views {
		if span := views[index].deleted.findSpan(key); span != nil {
			return span
		}
	}
	return nil
}

// skipKey moves past all records of the current key.
func (m *runMerger) skipKey() {
	for key := m.getKey(); m.hasRecord() && bytes.Equal(m.getKey(), key); {
		m.reorderCursors(m.cursors[0].advance())
	}
}

// reorderCursors follows a move of the first cursor.
func (m *runMerger) reorderCursors(hasRecord bool) {
	if last := len(m.cursors) - 1; !hasRecord {
		m.cursors[0], m.cursors = m.cursors[last], m.cursors[:last]
	}
	m.siftDown(0)
}

// skipDeletedKey is skipKey, unless a DeleteRange of the current key follows its whole run.
// It then moves only that run, past the span, which also deletes all older records in it.
func (m *runMerger) skipDeletedKey() {
	cursor := m.cursors[0]
	span := findDeletedSpan(m.views[:cursor.age], cursor.key)
	if span == nil {
		if span = m.views[cursor.age].deleted.findSpan(cursor.key); span == nil || cursor.getMaxOffset() >= span.offset {
			m.skipKey()
			return
		}
	}
	if cursor.isReversed {
		m.reorderCursors(cursor.seek(span.Start))
	} else {
		m.reorderCursors(cursor.seek(span.End))
	}
}

func (m *runMerger) siftDown(index int) {
	for cursors := m.cursors; ; {
		child := 2*index + 1
		if child+1 < len(cursors) && cursors[child+1].isBefore(cursors[child]) {
			child++
		}
		if child >= len(cursors) || !cursors[child].isBefore(cursors[index]) {
			return
		}
		cursors[index], cursors[child], index = cursors[child], cursors[index], child
	}
}
