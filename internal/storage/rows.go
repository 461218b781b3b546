package storage

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

const (
	// maxVisitedKeys ends a page that skips many deleted keys, to bound its time.
	maxVisitedKeys = 4 * api.MaxPageRows
	// maxSkippedRecordCount is how many of the engine's tombstones a page passes, in about 5 ms, before they count as visited keys.
	maxSkippedRecordCount = 1 << 15
	// maxScanBytes ends a page after the row that reaches it. Reading and sending
	// that much takes about 1 ms.
	maxScanBytes = api.MaxPageBytes / 4
)

// Rows reads and writes a partition's rows. A read merges them with the intents and undo
// records in its View.
type Rows struct {
	keySpace
	intents  *Intents
	history  *History
	journal  writeJournal
	retained retainedRows
}

// View selects the data that a read sees. The zero value is the committed state.
type View struct {
	// TransactionID adds that transaction's intents.
	TransactionID []byte
	// Timestamp, if not 0, hides later commits. A pin must cover it.
	Timestamp int64
}

func (v View) includes(owner *logpb.IntentOwner) bool {
	return owner.CommitTimestamp != 0 && (v.Timestamp == 0 || owner.CommitTimestamp <= v.Timestamp)
}

// listLayers returns the intent owners in view, highest precedence first.
func (i *Intents) listLayers(view View) (layers []*logpb.IntentOwner) {
	if own := i.GetOwner(view.TransactionID); own != nil {
		layers = append(layers, own)
	}
	for _, owner := range slices.Backward(i.state.Owners) {
		if view.includes(owner) {
			layers = append(layers, owner)
		}
	}
	return layers
}

// Get returns the value of key. The caller must not modify its bytes.
func (r *Rows) Get(view View, key []byte) *api.Value {
	if view.Timestamp != 0 {
		undo := r.history.newUndoSource(key, api.GetKeySuccessor(key), view.Timestamp)
		defer undo.close()
		if undo.advance() && !undo.isUnchanged {
			return &api.Value{Found: !undo.isDeleted, Value: undo.value}
		}
	}
	for _, owner := range r.intents.listLayers(view) {
		if write := r.intents.getIntent(owner, key); write != nil {
			return GetWrittenValue(write)
		}
	}
	value, found := r.getRow(r.store.formatRowKey(r.table, key))
	return &api.Value{Found: found, Value: value}
}

// GetWrittenValue returns what a read sees after a put or delete.
func GetWrittenValue(write *api.Mutation) *api.Value {
	if write.Kind == api.MutationKind_MUTATION_KIND_DELETE {
		return &api.Value{}
	}
	return &api.Value{Found: true, Value: write.Value}
}

// Scan returns one page of rows. buffered holds the reader's own puts and deletes
// inside the range, in key order.
func (r *Rows) Scan(view View, page *api.RangeRead, buffered []*api.Mutation) (rows []*api.Row, resumeKey []byte) {
	if !api.IsBeforeEnd(page.Start, page.End) {
		return nil, nil
	}
	return r.mergeSources(page, r.openSources(view, page, buffered))
}

// mergeSources returns one page of sources, highest precedence first, and closes them.
func (r *Rows) mergeSources(page *api.RangeRead, sources []*source) (rows []*api.Row, resumeKey []byte) {
	for _, opened := range sources {
		defer opened.close()
	}
	sources = slices.DeleteFunc(sources, func(s *source) bool { return !s.advance() })

	rowLimit := api.MaxPageRows
	if page.Limit > 0 {
		rowLimit = min(rowLimit, int(page.Limit))
	}
	var key []byte
	meter := r.StartMeter()
	for pageBytes, visitedCount := 0, 0; len(sources) > 0; visitedCount++ {
		if len(rows) == rowLimit || pageBytes >= maxScanBytes || visitedCount == maxVisitedKeys || meter.GetBytes() >= maxVisitedBytes {
			return rows, page.GetBoundaryAfter(key)
		}
		first := sources[0]
		for _, other := range sources[1:] {
			if order := bytes.Compare(other.key, first.key); order != 0 && order < 0 != page.Reverse || order == 0 && first.isUnchanged {
				first = other
			}
		}
		key = bytes.Clone(first.key)
		if first.load != nil {
			first.load()
		}
		if !first.isDeleted {
			rows = append(rows, &api.Row{Key: key, Value: bytes.Clone(first.value)})
			pageBytes += len(key) + len(first.value)
		}
		sources = slices.DeleteFunc(sources, func(s *source) bool { return bytes.Equal(s.key, key) && !s.advance() })
	}
	return rows, nil
}

// source is one input of a scan. advance sets the fields to the next key.
type source struct {
	key, value []byte
	isDeleted  bool
	// isUnchanged leaves the key to the sources of lower precedence.
	isUnchanged bool
	advance     func() bool
	// load, if not nil, sets value and isDeleted, so that a hidden value is never read.
	load  func()
	close func()
}

func (s *source) setWrite(write *api.Mutation) {
	s.key, s.value, s.isDeleted = write.Key, write.Value, write.Kind == api.MutationKind_MUTATION_KIND_DELETE
}

// openSources returns the inputs of a scan, highest precedence first.
func (r *Rows) openSources(view View, page *api.RangeRead, buffered []*api.Mutation) []*source {
	sources := []*source{newSliceSource(buffered, page.Reverse, (*source).setWrite)}
	if view.Timestamp != 0 && page.Reverse {
		sources = append(sources, r.history.newReversedUndoSource(page.Start, page.End, view.Timestamp))
	} else if view.Timestamp != 0 {
		sources = append(sources, r.history.newUndoSource(page.Start, page.End, view.Timestamp))
	}
	for _, owner := range r.intents.listLayers(view) {
		if span, ok := r.intents.makeIntentSpan(owner, page.Start, page.End); ok {
			sources = append(sources, newEngineSource(r.store.newIterator(span), page.Reverse, intentPrefixLength, func(s *source, value []byte) {
				s.setWrite(decodeIntent(s.key, value))
			}))
		}
	}
	rows := r.store.newIterator(makeTableSpan(makeRowKey, r.table, page.Start, page.End))
	rows.StopAtDeletedKeys(maxSkippedRecordCount)
	return append(sources, newEngineSource(rows, page.Reverse, len(makeRowKey(r.table, nil)), func(s *source, value []byte) { s.value = value }))
}

func newSliceSource[T any](elements []T, isReversed bool, decode func(*source, T)) *source {
	result := &source{close: func() {}}
	result.advance = func() bool {
		if len(elements) == 0 {
			return false
		}
		if last := len(elements) - 1; isReversed {
			decode(result, elements[last])
			elements = elements[:last]
		} else {
			decode(result, elements[0])
			elements = elements[1:]
		}
		return true
	}
	return result
}

func newEngineSource(iterator engine.Iterator, isReversed bool, prefixLength int, decode func(s *source, value []byte)) *source {
	result, move := &source{close: iterator.Close}, iterator.Next
	if isReversed {
		move = iterator.Previous
	}
	result.load = func() {
		if result.isDeleted = iterator.IsDeleted(); !result.isDeleted {
			decode(result, iterator.Value())
		}
	}
	result.advance = func() bool {
		if !move() {
			return false
		}
		result.key = iterator.Key()[prefixLength:]
		return true
	}
	return result
}

// commitWrite changes what reads see, unlike the resolution of an intent.
func (r *Rows) commitWrite(write *api.Mutation, timestamp int64) {
	r.journal.recordKey(write.Key)
	r.resolveIntentAtKey(write.Key)
	r.writeRow(write, timestamp)
}

func (r *Rows) writeRow(write *api.Mutation, timestamp int64) {
	isIncrement, keepsHistory := write.Kind == api.MutationKind_MUTATION_KIND_ADD, r.history.KeepsUndoRecords()
	var previous *api.Value
	if isIncrement || keepsHistory {
		value, found := r.getRow(r.store.formatRowKey(r.table, write.Key))
		previous = &api.Value{Found: found, Value: value}
	}
	if keepsHistory {
		r.history.saveUndoRecord(write, timestamp, previous)
	}
	value, found := write.Value, write.Kind != api.MutationKind_MUTATION_KIND_DELETE
	if isIncrement {
		value = api.AddToInteger(previous.Value, write.Delta)
	}
	rowKey := r.store.formatRowKey(r.table, write.Key)
	if r.retained.recordWrite(write.Key, value, found); found {
		r.store.set(rowKey, value)
	} else {
		r.store.delete(rowKey)
	}
}

func (r *Rows) resolveIntentAtKey(key []byte) {
	for _, owner := range r.intents.state.Owners {
		if owner.CommitTimestamp == 0 {
			continue
		}
		if write := r.intents.getIntent(owner, key); write != nil {
			r.writeRow(write, owner.CommitTimestamp)
			r.store.delete(r.intents.makeIntentKey(owner.Id, key))
		}
	}
}

// Read returns the values of the keys of read, as ReadValues does, and one page of its range.
func (r *Rows) Read(view View, read *api.Read, stepBytes int) *api.ReadResult {
	result := &api.ReadResult{Values: ReadValues(r, stepBytes, read.Keys, func(key []byte) *api.Value { return r.Get(view, key) })}
	if read.Range != nil {
		result.Rows, result.ResumeKey = r.Scan(view, read.Range, nil)
		result.HasRangeOptions = read.Range.HasOptions()
	}
	return result
}

// ReadWithinLimit is Read, but returns nil once the undo records have taken the meter beyond maxBytes.
// Read itself cannot end among the records of one key.
func (r *Rows) ReadWithinLimit(view View, read *api.Read, stepBytes, maxBytes int) *api.ReadResult {
	limit := &undoLimit{maxReadBytes: r.store.readBytes + maxBytes}
	r.history.limit = limit
	result := r.Read(view, read, stepBytes)
	if r.history.limit = nil; limit.isExceeded {
		return nil
	}
	return result
}

// ReadValues reads keys until the response is full or stepBytes of rows are read.
func ReadValues[T any](rows *Rows, stepBytes int, keys []T, read func(T) *api.Value) []*api.Value {
	values, meter := make([]*api.Value, 0, len(keys)), rows.StartMeter()
	for byteCount := 0; len(values) < len(keys) && byteCount < api.MaxPageBytes && meter.GetBytes() < stepBytes; {
		value := read(keys[len(values)])
		values = append(values, value)
		byteCount += len(value.Value)
	}
	return values
}
