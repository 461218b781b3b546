package storage

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A scan may wait for the disk, or skip any number of deleted rows, so it runs outside the
// event loop on a fixed view. The loop then reads again only the keys that were written meanwhile.

// maxJournalKeyCount is the number of writes after which a page is read again whole.
const maxJournalKeyCount = 4096

// writeJournal holds a partition's latest written keys, while a Page may need them.
type writeJournal struct {
	keys [][]byte
	// endPosition counts all writes, and stopPosition is that count when recording stops.
	endPosition, stopPosition uint64
}

func (j *writeJournal) recordKey(key []byte) {
	if j.endPosition >= j.stopPosition {
		j.recordUnknownKeys()
		return
	}
	if len(j.keys) == 2*maxJournalKeyCount {
		j.keys = slices.Delete(j.keys, 0, maxJournalKeyCount)
	}
	// key would retain its whole entry.
	j.keys = append(j.keys, bytes.Clone(key))
	j.endPosition++
}

func (j *writeJournal) recordUnknownKeys() {
	j.keys = nil
	j.endPosition++
}

// listKeys returns the keys in [start, end) that were written from position on, in order.
func (j *writeJournal) listKeys(position uint64, start, end []byte) (keys [][]byte, isKnown bool) {
	count := j.endPosition - position
	if count > uint64(len(j.keys)) {
		return nil, false
	}
	for _, key := range j.keys[len(j.keys)-int(count):] {
		if api.IsInRange(key, start, end) {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), true
}

// snapshotEngine serves the reads of a Store from a snapshot. It has no other methods.
type snapshotEngine struct {
	engine.Engine
	snapshot engine.Snapshot
}

func (e snapshotEngine) Get(key []byte) ([]byte, bool) { return e.snapshot.Get(key) }

func (e snapshotEngine) NewIterator(span engine.Span) engine.Iterator {
	return e.snapshot.NewIterator(span)
}

// Detach returns a copy of the current rows, which supports Get, Scan and StartMeter on any
// one goroutine. The caller must call release after the last read.
func (r *Rows) Detach() (detached *Rows, release func()) {
	r.store.Flush()
	state := &logpb.PartitionState{}
	for _, owner := range r.intents.state.Owners {
		state.Owners = append(state.Owners, proto.CloneOf(owner))
	}
	snapshot := r.store.engine.NewSnapshot()
	keys := keySpace{&Store{engine: snapshotEngine{snapshot: snapshot}}, r.id, r.table}
	return &Rows{keySpace: keys, intents: &Intents{keys, state}, history: &History{keySpace: keys}}, snapshot.Close
}

// Page is a scan of the latest rows that is read outside the event loop.
type Page struct {
	source   *Rows
	view     View
	bounds   *api.RangeRead
	buffered []*api.Mutation
	// journalPosition is the journal's end at the time of rows.
	journalPosition uint64
	hasRows         bool
	rows            []*api.Row
	resumeKey       []byte
}

// OpenPage prepares a Scan with these arguments. read must be called once, on any
// goroutine, before the page's methods. It returns the size of the rows.
func (r *Rows) OpenPage(view View, bounds *api.RangeRead, buffered []*api.Mutation) (page *Page, read func() (byteCount int)) {
	detached, release := r.Detach()
	r.journal.stopPosition = r.journal.endPosition + maxJournalKeyCount
	page = &Page{source: r, view: view, bounds: bounds, buffered: buffered, journalPosition: r.journal.endPosition, hasRows: true}
	return page, func() int {
		defer release()
		page.rows, page.resumeKey = detached.Scan(view, bounds, buffered)
		return page.getRowBytes()
	}
}

func (g *Page) getRowBytes() (byteCount int) {
	for _, row := range g.rows {
		byteCount += len(row.Key) + len(row.Value)
	}
	return byteCount
}

// GetRows returns the current rows from the page's start up to resumeKey. The transaction of
// the view must not have written since OpenPage. A large page does not keep its rows, since
// its request may go on to wait for a lock or for memory. A further call then scans on the loop.
func (g *Page) GetRows() (rows []*api.Row, resumeKey []byte) {
	covered := g.bounds.GetCoveredPart(g.resumeKey)
	writtenKeys, isKnown := g.source.journal.listKeys(g.journalPosition, covered.Start, covered.End)
	if !g.hasRows || !isKnown {
		g.rows = nil
		return g.source.Scan(g.view, g.bounds, g.buffered)
	}
	rows, resumeKey = g.rows, g.resumeKey
	if len(writtenKeys) > 0 {
		rows, resumeKey = g.updateRows(covered, writtenKeys)
	}
	if g.getRowBytes() >= api.LargeMessageBytes {
		g.rows, g.hasRows = nil, false
	}
	return rows, resumeKey
}

func (g *Page) updateRows(covered *api.RangeRead, writtenKeys [][]byte) (rows []*api.Row, resumeKey []byte) {
	isUncovered := func(write *api.Mutation) bool { return !covered.ContainsKey(write.Key) }
	written := newSliceSource(writtenKeys, covered.Reverse, func(s *source, key []byte) { s.key = key })
	written.load = func() {
		value := g.source.Get(g.view, written.key)
		written.value, written.isDeleted = value.Value, !value.Found
	}
	rows, resumeKey = g.source.mergeSources(covered, []*source{
		newSliceSource(slices.DeleteFunc(slices.Clone(g.buffered), isUncovered), covered.Reverse, (*source).setWrite),
		written,
		newSliceSource(g.rows, false, func(s *source, row *api.Row) { s.key, s.value = row.Key, row.Value }),
	})
	if len(resumeKey) == 0 {
		resumeKey = g.resumeKey
	}
	return rows, resumeKey
}
