package engine

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// Pebble compacts a level only once it is full, so deletions would keep their rows' space,
// and slow down scans, until enough other writes followed.
const (
	garbageCheckInterval = 5 * time.Second
	// garbagePauseFactor limits the collection to a fifth of the time.
	garbagePauseFactor = 4
	// Of the deleted keys in a table, every deletionSampleInterval-th is examined. A span
	// of garbage ends where more than maxLiveRowCount rows lie between two of them.
	deletionSampleInterval, maxLiveRowCount = 16, 64
	// A span is worth a compaction from this many deletions, which cost a scan a
	// millisecond, or from this size.
	minGarbageCount, minGarbageBytes = 10_000, 4 << 20
	// maxDeletionAge bounds how long a memtable keeps a few deletions, which may be those of
	// large rows.
	maxDeletionAge = 2 * time.Minute
)

// collectGarbage compacts the spans that consist mostly of deleted rows, until ctx is done.
// It examines each table once per process.
func (p *Pebble) collectGarbage(ctx context.Context) {
	examined := map[pebble.TableNum]bool{}
	for pause := time.Duration(0); wait.Sleep(ctx, pause) == nil; {
		isScanSlow := false
		select {
		case <-ctx.Done():
			return
		case <-time.After(p.options.garbageCheckInterval):
		case <-p.slowScans:
			isScanSlow = true
		}
		startTime, previous := time.Now(), examined
		if isScanSlow || p.shouldFlushDeletions() {
			p.flushDeletions(ctx)
		}
		levels, err := p.database.SSTables()
		p.options.checkError("list tables", err)
		examined = map[pebble.TableNum]bool{}
		var spans, deletedRanges []Span
		// Pebble drops the bottom level's deletions by itself.
		for _, table := range slices.Concat(levels[:len(levels)-1]...) {
			if table.TableStats.NumDeletions > 0 && !table.Virtual && ctx.Err() == nil {
				if examined[table.FileNum] = true; !previous[table.FileNum] {
					tableSpans, tableRanges := p.listGarbageSpans(&table)
					spans, deletedRanges = append(spans, tableSpans...), append(deletedRanges, tableRanges...)
				}
			}
		}
		// Several tables may each hold a part of one range deletion.
		for _, span := range mergeSpans(deletedRanges) {
			if p.tables.estimateSize(span) >= minGarbageBytes {
				spans = append(spans, span)
			}
		}
		for _, span := range mergeSpans(spans) {
			p.compactSpan(ctx, span, func() bool { return ctx.Err() == nil })
		}
		p.promptBlobRewrite()
		pause = garbagePauseFactor * time.Since(startTime)
	}
}

// promptBlobRewrite makes Pebble look for blob files that have reached blobRewriteAge. It
// does so only after a flush or a compaction, and an empty flush suffices.
func (p *Pebble) promptBlobRewrite() {
	if p.buffer.state.Load().getQueuedCount() > 0 {
		return // That flush may be waiting for space.
	}
	blobs := p.database.Metrics().BlobFiles
	if float64(blobs.ValueSize)-float64(blobs.ReferencedValueSize) > p.options.getGarbageRatio()*float64(blobs.ValueSize) {
		p.options.checkError("flush", p.database.Flush())
	}
}

func (p *Pebble) reportSlowScan() {
	select {
	case p.slowScans <- struct{}{}:
	default:
	}
}

// shouldFlushDeletions reports whether the active memtable may hide much garbage.
func (p *Pebble) shouldFlushDeletions() bool {
	active := p.buffer.state.Load().getActive()
	if active == nil || active.deletionCount+len(active.deleted) == 0 {
		return false
	}
	return active.deletionCount > active.recordCount/4 || time.Since(active.table.creationTime) > maxDeletionAge ||
		slices.ContainsFunc(active.deleted, func(span deletedSpan) bool { return p.tables.estimateSize(span.Span) >= minGarbageBytes })
}

// listGarbageSpans returns the spans around the deletions of a table that are worth a compaction,
// and its range deletions that few rows have refilled.
func (p *Pebble) listGarbageSpans(info *pebble.SSTableInfo) (spans, deletedRanges []Span) {
	deletedKeys, deleted, err := p.tables.sampleDeletions(info)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil // The output of its compaction is examined instead.
	}
	p.options.checkError("read deletions", err)
	live := p.openStoredIterator(p.database, getTableSpan(info))
	defer func() { p.options.checkError("count rows", live.Close()) }()
	// isSparse only moves live forward, so it passes each deleted row once. Spans must ascend.
	isSparse := func(span Span) bool {
		if live.Valid() && bytes.Compare(live.Key(), span.Start) < 0 {
			live.SeekGE(span.Start)
		}
		for rowCount := 0; live.Valid() && bytes.Compare(live.Key(), span.End) < 0; live.Next() {
			if rowCount++; rowCount > maxLiveRowCount {
				return false
			}
		}
		return true
	}
	addSpan := func(span Span, deletionCount int) {
		if deletionCount >= minGarbageCount || p.tables.estimateSize(span) >= minGarbageBytes {
			spans = append(spans, span)
		}
	}
	live.First()
	for _, span := range deleted {
		if isSparse(span.Span) {
			deletedRanges = append(deletedRanges, span.Span)
		}
	}
	live.First()
	for first, last := 0, 0; last < len(deletedKeys); last++ {
		if last+1 == len(deletedKeys) || !isSparse(Span{deletedKeys[last], deletedKeys[last+1]}) {
			addSpan(Span{deletedKeys[first], append(slices.Clip(deletedKeys[last]), 0)}, (last-first)*deletionSampleInterval)
			first = last + 1
		}
	}
	return spans, deletedRanges
}

// mergeSpans returns the union of spans, ascending and disjoint.
func mergeSpans(spans []Span) (merged []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return bytes.Compare(a.Start, b.Start) })
	for _, span := range spans {
		if last := len(merged) - 1; last < 0 || bytes.Compare(merged[last].End, span.Start) < 0 {
			merged = append(merged, span)
		} else if bytes.Compare(merged[last].End, span.End) < 0 {
			merged[last].End = span.End
		}
	}
	return merged
}
