package engine

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// readStoredValue reads the database alone.
func (p *Pebble) readStoredValue(key []byte) ([]byte, bool) {
	if value, result := p.tables.lookUpKey(context.Background(), key); result != lookupUnsupported {
		return value, result == lookupFound
	}
	return p.readThroughBlockCache(key)
}

func (p *Pebble) readThroughBlockCache(key []byte) ([]byte, bool) {
	return databaseGetter{p.database, p.options}.Get(key)
}

// databaseGetter reads through Pebble's block cache.
type databaseGetter struct {
	database *pebble.DB
	options  *PebbleOptions
}

func (g databaseGetter) Get(key []byte) ([]byte, bool) {
	value, closer, err := g.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	g.options.checkError("get", err)
	value = append([]byte{}, value...)
	g.options.checkError("get", closer.Close())
	return value, true
}

// openConsistently returns the memtables that complete the result of open, which fixes a
// view of the database. That view may include them, but nothing newer.
func openConsistently[T interface{ Close() error }](p *Pebble, open func() T) (T, []memtableView) {
	for {
		before := p.buffer.state.Load()
		opened := open()
		if after := p.buffer.state.Load(); after.frozenCount == before.frozenCount && after.flushedCount == before.flushedCount {
			return opened, before.views
		}
		p.options.checkError("close view", opened.Close())
	}
}

func newIteratorOptions(span Span) *pebble.IterOptions {
	if span.isEmpty() {
		// Pebble does not accept inverted bounds, and treats nil as unbounded.
		span = Span{Start: firstKey, End: firstKey}
	}
	return &pebble.IterOptions{LowerBound: span.getStartKey(), UpperBound: span.End}
}

func (p *Pebble) openStoredIterator(source pebble.Reader, span Span) *pebble.Iterator {
	iterator, err := source.NewIter(newIteratorOptions(span))
	p.options.checkError("create iterator", err)
	return iterator
}

// NewIterator implements Engine.
func (p *Pebble) NewIterator(span Span) Iterator {
	stored, views := openConsistently(p, func() *pebble.Iterator { return p.openStoredIterator(p.database, span) })
	return &pebbleIterator{engine: p, span: span.clone(), stored: storedCursor{Iterator: stored}, views: views}
}

// NewSnapshot implements Engine.
func (p *Pebble) NewSnapshot() Snapshot {
	stored, views := openConsistently(p, p.database.NewSnapshot)
	return &pebbleSnapshot{engine: p, stored: stored, views: views}
}

type pebbleSnapshot struct {
	engine *Pebble
	stored *pebble.Snapshot
	views  []memtableView
}

// Get uses an iterator, because a memtable's hash table knows only the newest records.
func (s *pebbleSnapshot) Get(key []byte) ([]byte, bool) {
	iterator := s.NewIterator(Span{Start: key, End: append(bytes.Clone(key), 0)})
	defer iterator.Close()
	if !iterator.Next() {
		return nil, false
	}
	return append([]byte{}, iterator.Value()...), true
}

func (s *pebbleSnapshot) NewIterator(span Span) Iterator {
	return &pebbleIterator{engine: s.engine, span: span.clone(), stored: storedCursor{Iterator: s.engine.openStoredIterator(s.stored, span)}, views: s.views}
}

func (s *pebbleSnapshot) Close() {
	s.engine.options.checkError("close snapshot", s.stored.Close())
	s.views = nil
}

// pebbleIterator merges memtables with the database.
type pebbleIterator struct {
	engine *Pebble
	span   Span
	stored storedCursor
	views  []memtableView
	// buffered is nil until the first move.
	buffered *runMerger
	// At most one is set, for the source of the current key.
	isAtStored, isAtBuffered bool
	isAtBufferedDeletion     bool
	// firstError, if not nil, receives a failure that would otherwise be fatal.
	firstError *error
}

func (i *pebbleIterator) Previous() bool {
	i.stored.isReversed = true
	return i.Next()
}

func (i *pebbleIterator) Next() bool {
	switch {
	case i.buffered == nil && i.stored.isReversed:
		i.buffered = newRunMerger(i.views, i.span.End, true)
		i.stored.seekSpan(i.span)
	case i.buffered == nil:
		i.buffered = newRunMerger(i.views, i.span.Start, false)
		i.stored.seekSpan(i.span)
	case i.isAtStored:
		i.stored.advance()
	case i.isAtBuffered:
		i.buffered.skipKey()
	}
	for skippedCount := 0; ; skippedCount++ {
		if skippedCount == minGarbageCount {
			i.engine.reportSlowScan()
		}
		i.skipDeletedSpans()
		i.isAtStored, i.isAtBuffered = i.stored.hasKey(), false
		if !i.buffered.hasRecord() || i.isBeyondSpan(i.buffered.getKey()) {
			return i.isAtStored
		}
		if i.isAtStored {
			if order := bytes.Compare(i.stored.getKey(), i.buffered.getKey()); order == 0 {
				i.stored.advance()
			} else if order < 0 != i.stored.isReversed {
				return true
			}
		}
		_, found := i.buffered.getValue()
		if i.isAtBufferedDeletion = !found || i.buffered.isInDeletedSpan(); !i.isAtBufferedDeletion || i.stored.chargeRecord() {
			i.isAtStored, i.isAtBuffered = false, true
			return true
		}
		i.buffered.skipDeletedKey()
	}
}

func (i *pebbleIterator) StopAtDeletedKeys(recordCount int) {
	i.stored.stopAtDeletedKeys(newIteratorOptions(i.span), recordCount)
}

func (i *pebbleIterator) IsDeleted() bool {
	return i.isAtStored && i.stored.isAtDeleted || i.isAtBuffered && i.isAtBufferedDeletion
}

func (i *pebbleIterator) isBeyondSpan(key []byte) bool {
	if i.stored.isReversed {
		return bytes.Compare(key, i.span.Start) < 0
	}
	return bytes.Compare(key, i.span.End) >= 0
}

// skipDeletedSpans moves stored to a key that no memtable's DeleteRange covers.
func (i *pebbleIterator) skipDeletedSpans() {
	for i.stored.hasKey() {
		span := findDeletedSpan(i.views, i.stored.getKey())
		if span == nil {
			return
		}
		i.stored.seekSpan(Span{Start: span.End, End: span.Start})
	}
	i.checkError("iterate", i.stored.Error())
}

func (i *pebbleIterator) Key() []byte {
	if i.isAtBuffered {
		return i.buffered.getKey()
	}
	return i.stored.getKey()
}

func (i *pebbleIterator) Value() []byte {
	if i.isAtBuffered {
		value, _ := i.buffered.getValue()
		return value
	}
	value, err := i.stored.ValueAndErr()
	i.checkError("read value", err)
	return value
}

func (i *pebbleIterator) Close() {
	i.checkError("close iterator", i.stored.Close())
	i.views, i.buffered = nil, nil
}
