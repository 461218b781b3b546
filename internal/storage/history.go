package storage

import (
	"bytes"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// History holds a partition's snapshot pins and the earlier values of its rows. Rows are
// updated in place. While a snapshot is pinned, each write also saves an undo record, so
// versions cost nothing while no snapshot needs them.
type History struct {
	keySpace
	// History changes Pins, NamedPins, UndoSequence and UndoCursor of state.
	state *logpb.PartitionState
	clock *Clock
	// pinDeadlines are on this process's monotonic clock. A restart only postpones them.
	pinDeadlines map[uint64]time.Duration
	// limit is nil outside Rows.ReadWithinLimit.
	limit *undoLimit
}

// undoLimit ends the walks of undo records at a value of Store.readBytes. Their results are then wrong.
type undoLimit struct {
	maxReadBytes int
	isExceeded   bool
}

// KeepsUndoRecords reports whether a write saves the row that it replaces. For a named snapshot that begins once the
// clock exceeds its timestamp, since no write has a timestamp above the clock.
func (h *History) KeepsUndoRecords() bool {
	return len(h.state.Pins) > 0 || h.state.Clock > h.getLowestNamedTimestamp()
}

func (h *History) saveUndoRecord(write *api.Mutation, timestamp int64, previous *api.Value) {
	h.state.UndoSequence++
	undoKey := makeUndoKey(makeUndoPrefix(h.table, write.Key), h.state.Clock, h.clock.GetClosedTimestamp(), h.state.UndoSequence)
	h.store.set(undoKey, api.MustMarshal(&logpb.UndoRecord{Timestamp: timestamp, Previous: previous, Delta: write.Delta}))
}

func (h *History) makeUndoSpan(start, end []byte) engine.Span {
	return makeTableSpan(makeUndoPrefix, h.table, start, end)
}

func (h *History) restartUndoTrim() {
	h.state.UndoCursor = makeUndoPrefix(h.table, h.state.Partition.Start)
}

// trimUndoRecords deletes, for each key, the records before the first one that
// the lowest pinned timestamp needs.
func (h *History) trimUndoRecords(maxCount int) {
	span := h.makeUndoSpan(nil, h.state.Partition.End)
	if span.Start = h.state.UndoCursor; len(span.Start) == 0 {
		return
	}
	iterator := h.store.newIterator(span)
	defer iterator.Close()
	h.state.UndoCursor = nil
	var neededPrefix []byte
	run := deletionRun{store: h.store, start: span.Start}
	keepsRecords, lowestTimestamp := h.KeepsUndoRecords(), h.getLowestPinnedTimestamp()
	if !keepsRecords {
		// No record precedes the cursor, so this range deletion replaces the earlier ones.
		run.start = makeUndoPrefix(h.table, h.state.Partition.Start)
	}
	for count := 0; run.advanceIterator(iterator); count++ {
		key := iterator.Key()
		isNeeded := bytes.Equal(getUndoPrefix(key), neededPrefix)
		switch {
		case count >= maxCount && isNeeded:
			h.state.UndoCursor = makePrefixSpan(neededPrefix).End
			return
		case count >= maxCount:
			h.state.UndoCursor = bytes.Clone(key)
			run.deleteBefore(key)
			return
		case isNeeded:
			run.deleteBefore(key)
		case keepsRecords && api.MustUnmarshal(iterator.Value(), &logpb.UndoRecord{}).Timestamp > lowestTimestamp:
			neededPrefix = bytes.Clone(getUndoPrefix(key))
			run.deleteBefore(key)
		default:
			run.addKey(key)
		}
	}
	run.deleteBefore(span.End)
}

// undoCursor moves forward through undo records.
type undoCursor struct {
	store     *Store
	end       []byte
	iterator  engine.Iterator
	hasRecord bool
	limit     *undoLimit
}

// seek moves to the first record at or after key. A hot row has very many records,
// so beyond a few steps it opens a new iterator.
func (c *undoCursor) seek(key []byte) {
	const maxStepCount = 8
	for stepCount := 0; c.hasRecord && bytes.Compare(c.iterator.Key(), key) < 0; stepCount++ {
		if stepCount == maxStepCount {
			c.iterator.Close()
			c.iterator = c.store.newIterator(engine.Span{Start: key, End: c.end})
		}
		c.hasRecord = c.iterator.Next()
	}
}

// readValue returns the value as of timestamp of the key with prefix, or nil if it
// was not written later. It moves to the next key.
func (c *undoCursor) readValue(prefix []byte, timestamp int64) (value *api.Value) {
	c.seek(makeUndoKey(prefix, timestamp, 0, 0))
	for ; c.hasRecord && bytes.Equal(getUndoPrefix(c.iterator.Key()), prefix); c.hasRecord = c.iterator.Next() {
		if value != nil && getUndoClosedTimestamp(c.iterator.Key()) > timestamp {
			c.seek(makePrefixSpan(prefix).End)
			break
		}
		if c.store.readBytes += undoRecordBytes; c.limit != nil && c.store.readBytes > c.limit.maxReadBytes {
			c.limit.isExceeded, c.hasRecord = true, false
			break
		}
		record := api.MustUnmarshal(c.iterator.Value(), &logpb.UndoRecord{})
		if value == nil && record.Timestamp > timestamp {
			value = record.Previous
		} else if value != nil && record.Timestamp <= timestamp {
			// Only increments are applied out of timestamp order.
			value = &api.Value{Found: true, Value: api.AddToInteger(value.Value, record.Delta)}
		}
	}
	return value
}

// newUndoSource yields each key in [start, end) that has undo records, with its
// value as of timestamp if it was written later.
func (h *History) newUndoSource(start, end []byte, timestamp int64) *source {
	span := h.makeUndoSpan(start, end)
	cursor := &undoCursor{store: h.store, end: span.End, iterator: h.store.newIterator(span), limit: h.limit}
	cursor.hasRecord = cursor.iterator.Next()
	result := &source{close: func() { cursor.iterator.Close() }}
	result.advance = func() bool {
		if !cursor.hasRecord {
			return false
		}
		prefix := bytes.Clone(getUndoPrefix(cursor.iterator.Key()))
		value := cursor.readValue(prefix, timestamp)
		result.key, result.value, result.isDeleted, result.isUnchanged = decodeUndoPrefix(prefix), value.GetValue(), !value.GetFound(), value == nil
		return true
	}
	return result
}

// newReversedUndoSource is newUndoSource in descending order. The records of each key must still be read forward.
func (h *History) newReversedUndoSource(start, end []byte, timestamp int64) *source {
	unread, result := h.makeUndoSpan(start, end), &source{close: func() {}}
	result.advance = func() bool {
		iterator := h.store.newIterator(unread)
		defer iterator.Close()
		if !iterator.Previous() {
			return false
		}
		unread.End = bytes.Clone(getUndoPrefix(iterator.Key()))
		key := decodeUndoPrefix(unread.End)
		forward := h.newUndoSource(key, api.GetKeySuccessor(key), timestamp)
		defer forward.close()
		forward.advance()
		result.key, result.value, result.isDeleted, result.isUnchanged = key, forward.value, forward.isDeleted, forward.isUnchanged
		return true
	}
	return result
}
