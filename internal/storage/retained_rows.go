package storage

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/api"
)

// The additions of a commit are evaluated in one callback, and applied in one, since other
// additions may change their rows at any time. Their rows are therefore loaded beforehand,
// and retained in memory, where writeRow keeps them current.

const (
	// maxRetainedBytes bounds the values that a partition retains, and that one RowLoader reads.
	maxRetainedBytes = 4 * api.MaxAddedBytes
	// jobKeyCount is the number of rows that one job of a RowLoader reads.
	jobKeyCount = 64
)

// retainedRows are those of one partition.
type retainedRows struct {
	rowsByKey map[string]*retainedRow
	byteCount int
	entries   []retainedEntries
}

// Invariant: if isLoaded is set, value and found are those of the applied row.
type retainedRow struct {
	key                        string
	value                      []byte
	found, isLoaded            bool
	referenceCount, writeCount int
}

// retainedEntries keeps the rows of some entries until those are applied, and the
// transactions that they prepare have outcomes.
type retainedEntries struct {
	loader                *RowLoader
	firstIndex, lastIndex uint64
	preparedIDs           []api.TransactionID
}

func (r *retainedRows) setValue(row *retainedRow, value []byte, found bool) {
	r.byteCount -= len(row.value)
	if row.value, row.found, row.isLoaded = nil, found, r.byteCount+len(value) <= maxRetainedBytes; row.isLoaded {
		row.value = bytes.Clone(value)
		r.byteCount += len(value)
	}
}

// recordWrite must follow each write to the row of key.
func (r *retainedRows) recordWrite(key, value []byte, found bool) {
	if row := r.rowsByKey[string(key)]; row != nil {
		row.writeCount++
		r.setValue(row, value, found)
	}
}

// getRow takes the result of makeRowKey. The caller must not modify the value.
func (r *Rows) getRow(rowKey []byte) (value []byte, found bool) {
	const prefixLength = 2
	if row := r.retained.rowsByKey[string(rowKey[prefixLength:])]; row != nil && row.isLoaded {
		r.store.readBytes += len(row.value) + pointReadBytes
		return row.value, row.found
	}
	return r.store.get(rowKey)
}

// GetRetainedBytes returns the size of the values that all RowLoaders of r retain.
func (r *Rows) GetRetainedBytes() int { return r.retained.byteCount }

// FitsInStep reports whether any rowCount rows can be read within stepBytes, and so need no RowLoader.
func FitsInStep(rowCount, stepBytes int) bool { return rowCount*api.MaxValueBytes <= stepBytes }

// RowLoader retains rows from their load until Release.
type RowLoader struct {
	source *Rows
	// keys are those whose load has not started.
	keys         [][]byte
	rows         []*retainedRow
	maxBytes     int64
	loadedBytes  atomic.Int64
	runningCount int
}

// NewRowLoader returns a loader for keys, which stops once their values exceed maxBytes.
func (r *Rows) NewRowLoader(keys [][]byte, maxBytes int) *RowLoader {
	return &RowLoader{source: r, keys: keys, maxBytes: int64(maxBytes)}
}

// NewEntryLoader is NewRowLoader for the unapplied entries from firstIndex to lastIndex.
// The partition releases it.
func (r *Rows) NewEntryLoader(keys [][]byte, firstIndex, lastIndex uint64) *RowLoader {
	loader := r.NewRowLoader(keys, maxRetainedBytes)
	r.retained.entries = append(r.retained.entries, retainedEntries{loader: loader, firstIndex: firstIndex, lastIndex: lastIndex})
	return loader
}

// releaseEntryLoaders follows the application of entry.
func (r *Rows) releaseEntryLoaders(entry Entry, prepared *PreparedSet) {
	for index := range r.retained.entries {
		retained := &r.retained.entries[index]
		if record := entry.Command.GetPrepare(); record != nil && retained.firstIndex <= entry.Index && entry.Index <= retained.lastIndex {
			retained.preparedIDs = append(retained.preparedIDs, api.TransactionID(record.Id))
		}
		for len(retained.preparedIDs) > 0 && prepared.Get(retained.preparedIDs[0]) == nil {
			retained.preparedIDs = retained.preparedIDs[1:]
		}
	}
	r.retained.entries = slices.DeleteFunc(r.retained.entries, func(retained retainedEntries) bool {
		isFinished := retained.lastIndex <= entry.Index && len(retained.preparedIDs) == 0
		if isFinished {
			retained.loader.Release()
		}
		return isFinished
	})
}

func (l *RowLoader) isOverLimit() bool { return l.loadedBytes.Load() > l.maxBytes }

func (l *RowLoader) hasUnstartedKeys() bool { return len(l.keys) > 0 && !l.isOverLimit() }

// IsComplete reports whether nothing remains to be loaded.
func (l *RowLoader) IsComplete() bool { return l.runningCount == 0 && !l.hasUnstartedKeys() }

func (l *RowLoader) retainNextRow() (row *retainedRow, rowKey []byte) {
	retained, key := &l.source.retained, l.keys[0]
	if row = retained.rowsByKey[string(key)]; row == nil {
		if retained.rowsByKey == nil {
			retained.rowsByKey = make(map[string]*retainedRow)
		}
		row = &retainedRow{key: string(key)}
		retained.rowsByKey[row.key] = row
	}
	row.referenceCount++
	l.keys, l.rows = l.keys[1:], append(l.rows, row)
	return row, makeRowKey(l.source.table, key)
}

func (l *RowLoader) loadOnLoop(row *retainedRow, rowKey []byte) {
	value, found := l.source.getRow(rowKey)
	l.source.retained.setValue(row, value, found)
	l.loadedBytes.Add(int64(len(value)))
}

// LoadStep loads rows on the loop, until a Meter reaches stepBytes.
func (l *RowLoader) LoadStep(stepBytes int) {
	for meter := l.source.StartMeter(); l.hasUnstartedKeys() && meter.GetBytes() < stepBytes; {
		l.loadOnLoop(l.retainNextRow())
	}
}

// LoadInBackground loads the remaining rows, which must exist, with up to jobCount concurrent
// jobs. addJob must call run outside the loop, and then done on it. The last done calls completed.
func (l *RowLoader) LoadInBackground(jobCount int, addJob func(run, done func()), completed func()) {
	for l.runningCount < jobCount && l.hasUnstartedKeys() {
		l.runningCount++
		run, done := l.newJob()
		addJob(run, func() {
			done()
			l.runningCount--
			if l.LoadInBackground(jobCount, addJob, completed); l.IsComplete() {
				completed()
			}
		})
	}
}

// newJob starts the load of the next keys. The engine has the applied value of a row that is
// not in the store's buffer, so the result of run is current unless the row is written before done.
func (l *RowLoader) newJob() (run, done func()) {
	type rowRead struct {
		row           *retainedRow
		writeCount    int
		rowKey, value []byte
		found         bool
	}
	var reads []rowRead
	store := l.source.store
	for count := 0; count < jobKeyCount && l.hasUnstartedKeys(); count++ {
		row, rowKey := l.retainNextRow()
		if store.writes.findWrite(rowKey) != nil || row.isLoaded {
			l.loadOnLoop(row, rowKey)
		} else {
			reads = append(reads, rowRead{row: row, writeCount: row.writeCount, rowKey: rowKey})
		}
	}
	reader, readCount := store.engine, 0
	return func() {
			for ; readCount < len(reads) && !l.isOverLimit(); readCount++ {
				read := &reads[readCount]
				read.value, read.found = reader.Get(read.rowKey)
				l.loadedBytes.Add(int64(len(read.value)))
			}
		}, func() {
			for _, read := range reads[:readCount] {
				if read.row.referenceCount > 0 && read.row.writeCount == read.writeCount {
					l.source.retained.setValue(read.row, read.value, read.found)
				}
			}
		}
}

// Release drops the rows, and starts no further job. l may be nil.
func (l *RowLoader) Release() {
	if l == nil {
		return
	}
	retained := &l.source.retained
	for _, row := range l.rows {
		if row.referenceCount--; row.referenceCount == 0 {
			retained.byteCount -= len(row.value)
			delete(retained.rowsByKey, row.key)
		}
	}
	if l.keys, l.rows = nil, nil; len(retained.rowsByKey) == 0 {
		retained.rowsByKey = nil
	}
}
