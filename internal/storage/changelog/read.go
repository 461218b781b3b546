package changelog

import (
	"bytes"
	"iter"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// visitedBytesFactor bounds, as a multiple of a page's size, the changes that it reads, including those of other keys.
const visitedBytesFactor = 4

// Read is an opened api.ChangeQuery.
type Read struct {
	query *api.ChangeQuery
	page  *api.ChangePage
	// The read covers the positions in [start, end).
	start, end changes.Position
	unsaved    []unsavedRecord
	// keyPrefix is nil if the engine has no change of the read.
	keyPrefix []byte
	// intents, if not nil, are those of the last transaction before end.
	intents *CommittedIntents
}

// OpenRead prepares query, without reading the engine. Up to resolvedTimestamp, each change must be in the
// log or in committed, which the Read retains.
func (l *Log) OpenRead(feedID uint64, query *api.ChangeQuery, resolvedTimestamp int64, committed []CommittedIntents) *Read {
	read := &Read{query: query, start: changes.DecodePosition(query.Position)}
	maxTimestamp, refusal := l.checkQuery(feedID, query)
	if read.page = refusal; refusal != nil {
		return read
	}
	if l.reportedTimestamp = max(l.reportedTimestamp, resolvedTimestamp); len(committed) == 0 {
		l.reportedLogTimestamp = max(l.reportedLogTimestamp, resolvedTimestamp)
	}
	read.end = changes.NewPositionAfter(min(maxTimestamp, resolvedTimestamp))
	if read.end.Compare(read.start) <= 0 || !read.endAtIntents(committed, l.partition.ChangeLog.NextSequence) {
		return &Read{query: query, page: &api.ChangePage{NextPosition: query.Position}}
	}
	read.page = &api.ChangePage{NextPosition: read.end.Encode()}
	if maxTimestamp <= resolvedTimestamp || read.intents != nil {
		read.page.Status = api.ChangePageStatus_CHANGE_PAGE_STATUS_TRUNCATED
	}
	for _, record := range l.unsaved {
		if record.Timestamp >= read.start.Timestamp && record.Compare(read.end) < 0 {
			read.unsaved = append(read.unsaved, record)
		}
	}
	if read.start.Timestamp <= min(l.savedClock, l.getLastSegment().GetLastClock()) {
		read.keyPrefix = l.keyPrefix
	}
	return read
}

// checkQuery returns the highest timestamp up to which the log can have all changes of query, or its refusal.
func (l *Log) checkQuery(feedID uint64, query *api.ChangeQuery) (maxTimestamp int64, refusal *api.ChangePage) {
	state, registration := l.partition.ChangeLog, l.findRegistration(feedID)
	bounds, timestamp := &api.Descriptor{Start: query.Start, End: query.End}, query.Position.GetTimestamp()
	isRegistered := registration != nil && registration.Feed.GetBounds().ContainsRange(bounds)
	switch maxTimestamp = l.getLastOwnedTimestamp(bounds); {
	case timestamp > maxTimestamp && (maxTimestamp != 0 || !isRegistered || len(state.Splits) < minSplitCount):
		// Only the owner of the keys at timestamp knows whether their changes are retained. With few
		// recorded splits, an unknown one has preceded the feed.
		return 0, &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_RANGE_CHANGED}
	case !isRegistered:
		return 0, &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_UNREGISTERED}
	case hasEnded(registration) && timestamp > registration.EndTimestamp:
		return 0, &api.ChangePage{Status: registration.EndStatus}
	case timestamp <= max(registration.StartTimestamp, state.TrimmedTimestamp):
		firstPosition := changes.NewPositionAfter(max(registration.StartTimestamp, state.TrimmedTimestamp))
		return 0, &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_EXPIRED, NextPosition: firstPosition.Encode()}
	case timestamp <= state.ParentTimestamp:
		return 0, &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_IN_PARENT, ParentId: state.ParentId}
	case maxTimestamp == 0:
		return 0, &api.ChangePage{Status: api.ChangePageStatus_CHANGE_PAGE_STATUS_RANGE_CHANGED}
	case hasEnded(registration):
		return min(maxTimestamp, registration.EndTimestamp), nil
	}
	return maxTimestamp, nil
}

// getLastOwnedTimestamp returns the timestamp of the split that took some of bounds from the partition. It is
// that of endPosition without one, and 0 if the split is unknown.
func (l *Log) getLastOwnedTimestamp(bounds *api.Descriptor) (timestamp int64) {
	if l.partition.Partition.ContainsRange(bounds) {
		return endPosition.Timestamp
	}
	for _, split := range l.partition.ChangeLog.GetSplits() {
		if (&api.Descriptor{Start: l.partition.Partition.Start, End: split.PreviousEnd}).ContainsRange(bounds) {
			timestamp = split.Timestamp
		}
	}
	return timestamp
}

// ReadPage may run on any goroutine, once. source is the engine as of OpenRead.
func (r *Read) ReadPage(source engine.Reader) *api.ChangePage {
	w := pageWriter{Read: r, bounds: &api.Descriptor{Start: r.query.Start, End: r.query.End}}
	for record := range r.listRecords(source) {
		if w.addRecord(record); w.isTruncated {
			return r.page
		}
	}
	if r.intents != nil {
		w.addIntents(source)
	}
	return r.page
}

// pageWriter fills the page of a Read.
type pageWriter struct {
	*Read
	bounds *api.Descriptor
	// body holds the changes of the next record.
	body         []byte
	visitedBytes int
	isTruncated  bool
}

// isFull reports whether the page ends before a change with which the next record would have bodyBytes.
func (w *pageWriter) isFull(bodyBytes int) bool {
	maxBytes := int(w.query.MaxBytes)
	isFull := len(w.page.Records)+changes.MaxHeaderBytes+bodyBytes > maxBytes || w.visitedBytes > visitedBytesFactor*maxBytes
	return isFull && (w.visitedBytes > 0 || !w.query.RequiresProgress)
}

func (w *pageWriter) truncatePage(position changes.Position, resumeKey []byte) {
	w.isTruncated, w.page.Status, w.page.NextPosition = true, api.ChangePageStatus_CHANGE_PAGE_STATUS_TRUNCATED, position.Encode()
	w.page.NextPosition.ResumeKey = resumeKey
}

func (w *pageWriter) endRecord(header changes.Record) {
	if header.Body = w.body; len(w.body) > 0 {
		w.page.Records = changes.AppendRecord(w.page.Records, &header)
	}
	w.body = w.body[:0]
}

func (w *pageWriter) addRecord(record changes.Record) {
	resumeKey := w.getResumeKey(record.Position)
	for position, remainder := record.Position, record.Body; len(remainder) > 0 && !w.isTruncated; position.Sequence++ {
		change, next := mustDecode(changes.DecodeChange(remainder))
		changeBytes := len(remainder) - len(next)
		switch remainder = next; {
		case position.Compare(w.start) < 0:
		case bytes.Compare(change.Key, resumeKey) < 0 && w.visitedBytes <= visitedBytesFactor*int(w.query.MaxBytes):
			w.visitedBytes += changeBytes
		case w.isFull(len(w.body) + changeBytes):
			w.truncatePage(position, resumeKey)
		default:
			if w.visitedBytes += changeBytes; affectsRange(&change, w.bounds) {
				if change.Kind == changes.KindDeleteRange {
					change.Key, change.End = w.bounds.ClampRange(change.Key, change.End)
				}
				w.body = changes.AppendChange(w.body, &change)
			}
		}
	}
	w.endRecord(record)
}

// listRecords merges the saved and unsaved records before r.end. The first ones may precede r.start.
func (r *Read) listRecords(source engine.Reader) iter.Seq[changes.Record] {
	return func(yield func(changes.Record) bool) {
		unsaved := r.unsaved
		slices.SortFunc(unsaved, compareRecords)
		yieldUnsavedBefore := func(position changes.Position) bool {
			for ; len(unsaved) > 0 && unsaved[0].Compare(position) < 0; unsaved = unsaved[1:] {
				if !yield(unsaved[0].Record) {
					return false
				}
			}
			return true
		}
		for record := range r.listSavedRecords(source) {
			if !yieldUnsavedBefore(record.Position) || !yield(record) {
				return
			}
		}
		yieldUnsavedBefore(r.end)
	}
}

func (r *Read) listSavedRecords(source engine.Reader) iter.Seq[changes.Record] {
	return func(yield func(changes.Record) bool) {
		if r.keyPrefix == nil {
			return
		}
		iterator := source.NewIterator(engine.Span{Start: r.start.AppendKey(r.keyPrefix), End: endPosition.AppendKey(r.keyPrefix)})
		defer iterator.Close()
		for iterator.Next() {
			var record changes.Record
			for block := iterator.Value(); len(block) > 0; {
				if record, block = mustDecode(changes.DecodeRecord(block)); record.Compare(r.end) >= 0 || !yield(record) {
					return
				}
			}
		}
	}
}

// mustDecode is for stored records, which the engine's checksums protect.
func mustDecode[T any](decoded T, remainder []byte, err error) (T, []byte) {
	if err != nil {
		panic(err)
	}
	return decoded, remainder
}
