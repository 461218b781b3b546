package engine

import (
	"bytes"
	"runtime"
	"slices"
)

// Narrow implements Snapshot. It replaces each memtable that has been flushed by a copy of its
// records in spans. The database cannot replace it, since the flush included later writes.
func (s *pebbleSnapshot) Narrow(spans []Span) {
	unflushed := s.engine.buffer.state.Load().views
	for index, view := range s.views {
		isUnflushed := slices.ContainsFunc(unflushed, func(other memtableView) bool { return other.table == view.table })
		if !isUnflushed && view.table.memory != nil && !view.isMostlyInside(spans) {
			// The buffer's former states and open iterators share the slice.
			s.views = slices.Clone(s.views)
			s.views[index] = view.copySpans(spans)
		}
	}
}

// Narrow implements Snapshot. A Memory has no memtables.
func (s memorySnapshot) Narrow([]Span) {}

// isMostlyInside reports whether spans have over half of the records of a flushed memtable, so that a copy would save little.
func (v memtableView) isMostlyInside(spans []Span) bool {
	defer runtime.KeepAlive(v.table)
	recordCount := 0
	for _, run := range v.runs {
		for _, span := range spans {
			recordCount += len(run.selectSpan(v.table.records, span))
		}
	}
	return recordCount > v.table.recordCount/2
}

// copySpans returns a view on the heap, only for iterators, that equals v inside spans.
func (v memtableView) copySpans(spans []Span) memtableView {
	defer runtime.KeepAlive(v.table)
	var copied writeBatch
	for _, span := range spans {
		merger := newRunMerger([]memtableView{v}, span.Start, false)
		for ; merger.hasRecord() && bytes.Compare(merger.getKey(), span.End) < 0; merger.skipKey() {
			switch value, found := merger.getValue(); {
			case merger.isInDeletedSpan():
			case found:
				copied.Set(merger.getKey(), value)
			default:
				copied.Delete(merger.getKey())
			}
		}
	}
	// The copied records follow all deleted spans.
	deleted := slices.Clone(v.deleted)
	for index := range deleted {
		deleted[index].offset = 0
	}
	return memtableView{table: &memtable{records: copied.records}, runs: []sortedRun{{offsets: copied.offsets}}, deleted: deleted}
}
