package engine

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/handoffdb/handoffdb/internal/disk/volume"
)

// compactionSplitter halves each compaction that has failed for lack of space.
//
// A compaction takes every table that overlaps one of its inputs, so tables with unequal
// boundaries can chain it across a whole level. Pebble would repeat it without end, and
// run no other meanwhile.
type compactionSplitter struct {
	// splitKeys passes keys to splitTables. Listeners run under Pebble's mutex, so they cannot split.
	splitKeys chan []byte
}

func newCompactionSplitter() compactionSplitter { return compactionSplitter{make(chan []byte, 1)} }

func (s compactionSplitter) handleCompactionEnd(info pebble.CompactionInfo) {
	if !volume.IsOutOfSpace(info.Err) {
		return
	}
	var tables []pebble.TableInfo
	for _, level := range info.Input {
		tables = append(tables, level.Tables...)
	}
	if key := findSplitKey(tables); key != nil {
		select {
		case s.splitKeys <- bytes.Clone(key):
		default: // The compaction will fail again.
		}
	}
}

// findSplitKey returns the last key of one of tables, up to which about half of their bytes end.
// It returns nil if all end at one key.
func findSplitKey(tables []pebble.TableInfo) (key []byte) {
	slices.SortFunc(tables, func(a, b pebble.TableInfo) int { return bytes.Compare(a.Largest.UserKey, b.Largest.UserKey) })
	var totalBytes, endedBytes uint64
	for _, table := range tables {
		totalBytes += table.Size
	}
	for _, table := range tables {
		if endedBytes >= totalBytes/2 || bytes.Equal(table.Largest.UserKey, tables[len(tables)-1].Largest.UserKey) {
			break
		}
		key, endedBytes = table.Largest.UserKey, endedBytes+table.Size
	}
	return key
}

// splitTables runs until ctx is done.
func (s compactionSplitter) splitTables(ctx context.Context, database *pebble.DB, options *PebbleOptions) {
	for {
		select {
		case key := <-s.splitKeys:
			options.checkJobError("split tables", splitTablesAfter(database, key))
		case <-ctx.Done():
			return
		}
	}
}

// splitTablesAfter replaces each table that extends across key by two virtual ones, which takes
// no space. It excises one key with a random suffix of 128 bits, so no row or snapshot changes.
func splitTablesAfter(database *pebble.DB, key []byte) error {
	unusedKey := slices.Concat(key, []byte{0}, []byte(rand.Text()))
	return database.Excise(context.Background(), pebble.KeyRange{Start: unusedKey, End: append(slices.Clip(unusedKey), 0)})
}
