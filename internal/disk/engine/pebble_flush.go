package engine

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Pebble marks the tables that it creates with these categories. So does createStagedTable.
const flushCategory, compactionCategory = "pebble-memtable-flush", "pebble-compaction"

// maxAlignedTableCount bounds the tables of a flush that end at an old boundary.
const maxAlignedTableCount = 8 * tablesPerMemtable

// bufferedWrite is the last write to a key in a memtable.
type bufferedWrite struct {
	key, value []byte
	isDelete   bool
}

// listWrites yields, in key order, the writes that follow the view's deleted spans.
func (v memtableView) listWrites() iter.Seq[bufferedWrite] {
	return func(yield func(bufferedWrite) bool) {
		defer runtime.KeepAlive(v.table)
		for merger := newRunMerger([]memtableView{v}, nil, false); merger.hasRecord(); merger.skipKey() {
			if value, found := merger.getValue(); !merger.isInDeletedSpan() && !yield(bufferedWrite{merger.getKey(), value, !found}) {
				return
			}
		}
	}
}

// writeMemtable stores view in the database, atomically and durably. It then updates the value
// cache, which no Get of these keys consults until the memtable is dropped.
func (p *Pebble) writeMemtable(view memtableView) {
	p.reclaimBeforeFlush(context.Background(), view.table.usedBytes)
	if view.table.usedBytes <= p.options.maxBatchFlushBytes || view.table.hasMostlySeparatedValues() {
		p.options.checkError("flush", p.commitMemtable(view))
	} else {
		for err := p.ingestMemtable(view); err != nil; err = p.ingestMemtable(view) {
			p.options.checkJobError("flush", err)
			time.Sleep(noSpaceDelay)
		}
	}
	p.tables.refresh()
	p.values.applyMemtable(view, p.pacer.startJob())
}

// commitMemtable copies view into one batch. Only Pebble's own flush moves large values to
// blob files, and it needs fewer syncs than an ingestion.
func (p *Pebble) commitMemtable(view memtableView) (err error) {
	batch := p.database.NewBatchWithSize(view.table.usedBytes)
	for _, span := range view.deleted {
		err = errors.Join(err, batch.DeleteRange(span.Start, span.End, nil))
	}
	for write := range view.listWrites() {
		if write.isDelete {
			err = errors.Join(err, batch.Delete(write.key, nil))
		} else {
			err = errors.Join(err, batch.Set(write.key, write.value, nil))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close(), p.database.Flush())
}

// ingestMemtable writes view as tables, without a copy in memory.
func (p *Pebble) ingestMemtable(view memtableView) error {
	tables := &flushedTables{engine: p, deleted: view.deleted, oldBoundaries: p.flushBoundaries, minTableBytes: uint64(view.table.usedBytes/maxAlignedTableCount + 1)}
	err := tables.writeTables(view)
	if err == nil {
		err = p.database.Ingest(context.Background(), tables.paths)
	}
	if err != nil {
		return errors.Join(err, tables.removeTables())
	}
	p.flushBoundaries = tables.boundaries
	return nil
}

// flushedTables divides a memtable into tables that do not overlap.
type flushedTables struct {
	engine *Pebble
	// deleted holds the spans that no finished table includes.
	deleted deletedSpans
	// boundaries holds the first key of each table but the first, and oldBoundaries those of
	// the previous flush that lie ahead. Tables that end at the same keys can be compacted
	// without their neighbours.
	boundaries, oldBoundaries [][]byte
	// minTableBytes follows the memtable, so a partly filled one keeps the boundaries too.
	minTableBytes uint64
	paths         []string
	// writer writes the last of paths. It is nil between tables.
	writer *sstable.Writer
	// byteCount is the size of the writes in that table, and firstByte begins its last key.
	byteCount uint64
	firstByte byte
}

func (t *flushedTables) writeTables(view memtableView) (err error) {
	if err := t.startTable(); err != nil {
		return err
	}
	for write := range view.listWrites() {
		if boundary := t.findBoundary(write.key); boundary != nil {
			var deleted deletedSpans
			deleted, t.deleted = t.deleted.splitAt(boundary)
			t.boundaries = append(t.boundaries, boundary)
			if err := errors.Join(t.finishTable(deleted), t.startTable()); err != nil {
				return err
			}
		}
		t.byteCount, t.firstByte = t.byteCount+uint64(len(write.key)+len(write.value)), write.key[0]
		if write.isDelete {
			err = t.writer.Delete(write.key)
		} else {
			err = t.writer.Set(write.key, write.value)
		}
		if err != nil {
			return err
		}
	}
	return t.finishTable(t.deleted)
}

// findBoundary returns the start of a new table if key belongs in one, or nil.
func (t *flushedTables) findBoundary(key []byte) (boundary []byte) {
	for len(t.oldBoundaries) > 0 && bytes.Compare(t.oldBoundaries[0], key) <= 0 {
		boundary, t.oldBoundaries = t.oldBoundaries[0], t.oldBoundaries[1:]
	}
	switch targetBytes := t.engine.options.getFlushedTableBytes(); {
	case boundary != nil && t.byteCount >= t.minTableBytes:
		return boundary
	case t.byteCount >= 3*targetBytes/2, boundary == nil && len(t.oldBoundaries) == 0 && t.byteCount >= targetBytes:
		return bytes.Clone(key)
	case key[0] != t.firstByte && t.byteCount >= targetBytes/16:
		// A table that reaches into another kind of data would be compacted with all of it.
		return []byte{key[0]}
	}
	return nil
}

func (t *flushedTables) startTable() error {
	writer, path, err := t.engine.createStagedTable(t.engine.fileSystem, t.engine.flushOptions)
	if err != nil {
		return err
	}
	t.writer, t.paths, t.byteCount = writer, append(t.paths, path), 0
	return nil
}

// finishTable adds deleted, which does not affect the table's own keys, and syncs it.
func (t *flushedTables) finishTable(deleted deletedSpans) (err error) {
	for _, span := range deleted {
		err = errors.Join(err, t.writer.DeleteRange(span.Start, span.End))
	}
	err, t.writer = errors.Join(err, t.writer.Close()), nil
	return err
}

func (t *flushedTables) removeTables() (err error) {
	if t.writer != nil {
		_ = t.writer.Close() // It may repeat the error that ended the flush.
	}
	for _, path := range t.paths {
		err = errors.Join(err, t.engine.fileSystem.RemoveAll(path))
	}
	return err
}
