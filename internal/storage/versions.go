package storage

import (
	"bytes"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Rows are updated in place. While a snapshot is pinned, each write also saves
// an undo record, so versions cost nothing while no snapshot needs them.

func (p *Partition) writeRow(write *api.Mutation, timestamp int64) {
	rowKey := makeRowKey(p.table, write.Key)
	// write.Key would retain the whole entry.
	p.journal.recordKey(rowKey[len(rowKey)-len(write.Key):])
	isIncrement := write.Kind == api.MutationKind_MUTATION_KIND_ADD
	var previous *api.Value
	if isIncrement || len(p.State.Pins) > 0 {
		value, found := p.getRow(rowKey)
		previous = &api.Value{Found: found, Value: value}
	}
	if len(p.State.Pins) > 0 {
		p.State.UndoSequence++
		undoKey := makeUndoKey(makeUndoPrefix(p.table, write.Key), p.State.Clock, p.GetClosedTimestamp(), p.State.UndoSequence)
		p.store.set(undoKey, api.MustMarshal(&logpb.UndoRecord{Timestamp: timestamp, Previous: previous, Delta: write.Delta}))
	}
	value, found := write.Value, write.Kind != api.MutationKind_MUTATION_KIND_DELETE
	if isIncrement {
		value = addIncrement(previous.Value, write.Delta)
	}
	if p.retained.recordWrite(write.Key, value, found); found {
		p.store.set(rowKey, value)
	} else {
		p.store.delete(rowKey)
	}
}

// addIncrement relies on the leader's check that value is absent or an integer with
// room for delta.
func addIncrement(value []byte, delta int64) []byte {
	number, suffix, _ := api.ParseInteger(value)
	return api.FormatInteger(number+delta, suffix)
}

// GetPin returns the pin of snapshotID, or nil.
func (p *Partition) GetPin(snapshotID uint64) *logpb.SnapshotPin {
	for _, pin := range p.State.Pins {
		if pin.Pin.SnapshotId == snapshotID {
			return pin
		}
	}
	return nil
}

// FindExpiredPin returns a pin whose timeout has passed, or nil.
func (p *Partition) FindExpiredPin(now time.Duration) *logpb.SnapshotPin {
	for _, pin := range p.State.Pins {
		if now >= p.pinDeadlines[pin.Pin.SnapshotId] {
			return pin
		}
	}
	return nil
}

func (p *Partition) applyPin(pin *api.Pin, isUnopened bool, now time.Duration) {
	if previous := p.GetPin(pin.SnapshotId); previous == nil {
		p.State.Pins = append(p.State.Pins, &logpb.SnapshotPin{Pin: pin, Timestamp: p.State.Clock, IsUnopened: isUnopened})
	} else if previous.RemainingMs != 0 {
		p.unsharePin(previous).RemainingMs = 0
	}
	p.pinDeadlines[pin.SnapshotId] = now + time.Duration(pin.TimeoutMs)*time.Millisecond
}

func (p *Partition) applyPinOpening(opening *logpb.PinOpening) {
	switch pin := p.GetPin(opening.SnapshotId); {
	case !pin.GetIsUnopened():
	case opening.ReportedTimestamp == 0:
		pin = p.unsharePin(pin)
		pin.IsUnopened, pin.ReportedTimestamps = false, nil
	case len(pin.ReportedTimestamps) == 0:
		p.unsharePin(pin).ReportedTimestamps = []int64{opening.ReportedTimestamp}
	}
}

func (p *Partition) applyUnpin(snapshotID uint64) {
	index := slices.Index(p.State.Pins, p.GetPin(snapshotID))
	if index < 0 {
		return
	}
	p.State.Pins = slices.Delete(p.State.Pins, index, index+1)
	delete(p.pinDeadlines, snapshotID)
	if index == 0 && len(p.State.UndoCursor) == 0 || len(p.State.Pins) == 0 {
		p.restartUndoTrim()
	}
}

func (p *Partition) makeUndoSpan(start, end []byte) engine.Span {
	return makeTableSpan(makeUndoPrefix, p.table, start, end)
}

func (p *Partition) restartUndoTrim() {
	p.State.UndoCursor = makeUndoPrefix(p.table, p.State.Partition.Start)
}

// trimUndoRecords deletes, for each key, the records before the first one that
// the oldest pin needs.
func (p *Partition) trimUndoRecords(maxCount int) {
	span := p.makeUndoSpan(nil, p.State.Partition.End)
	if span.Start = p.State.UndoCursor; len(span.Start) == 0 {
		return
	}
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	p.State.UndoCursor = nil
	var neededPrefix []byte
	run := deletionRun{store: p.store, start: span.Start}
	if len(p.State.Pins) == 0 {
		// No record precedes the cursor, so this range deletion replaces the earlier ones.
		run.start = makeUndoPrefix(p.table, p.State.Partition.Start)
	}
	for count := 0; run.advanceIterator(iterator); count++ {
		key := iterator.Key()
		isNeeded := bytes.Equal(getUndoPrefix(key), neededPrefix)
		switch {
		case count >= maxCount && isNeeded:
			p.State.UndoCursor = makePrefixSpan(neededPrefix).End
			return
		case count >= maxCount:
			p.State.UndoCursor = bytes.Clone(key)
			run.deleteBefore(key)
			return
		case isNeeded:
			run.deleteBefore(key)
		case len(p.State.Pins) > 0 && api.MustUnmarshal(iterator.Value(), &logpb.UndoRecord{}).Timestamp > p.State.Pins[0].Timestamp:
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
		record := api.MustUnmarshal(c.iterator.Value(), &logpb.UndoRecord{})
		if value == nil && record.Timestamp > timestamp {
			value = record.Previous
		} else if value != nil && record.Timestamp <= timestamp {
			// Only credits are applied out of timestamp order.
			value = &api.Value{Found: true, Value: addIncrement(value.Value, record.Delta)}
		}
	}
	return value
}

// newUndoSource yields each key in [start, end) that has undo records, with its
// value as of timestamp if it was written later.
func (p *Partition) newUndoSource(start, end []byte, timestamp int64) *source {
	span := p.makeUndoSpan(start, end)
	cursor := &undoCursor{store: p.store, end: span.End, iterator: p.store.newIterator(span)}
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
