package changelog

import (
	"bytes"
	"iter"
	"math"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

// CommittedIntents are the changes of a committed large transaction that are not yet logged.
type CommittedIntents struct {
	// Header has no sequence and no body.
	Header changes.Record
	// ListChanges returns those in [start, end), in key order. It may run on any goroutine.
	ListChanges func(source engine.Reader, start, end []byte) iter.Seq[changes.Change]
}

// getEndPosition returns the position that follows all changes of the transaction.
func (i *CommittedIntents) getEndPosition() changes.Position {
	position := i.Header.Position
	position.Sequence = math.MaxUint64
	return position
}

// endAtIntents makes the first of committed that r covers its last transaction. nextSequence is that of
// the log. It reports false if the reader has been served by a replica with a longer log.
func (r *Read) endAtIntents(committed []CommittedIntents, nextSequence uint64) (isCurrent bool) {
	for index := range committed {
		if end := committed[index].getEndPosition(); r.start.Compare(end) < 0 && end.Compare(r.end) < 0 {
			r.intents, r.end = &committed[index], end
		}
	}
	if r.intents == nil {
		return true
	}
	r.intents.Header.Sequence = nextSequence
	return r.intents.Header.Compare(r.start) >= 0
}

// getResumeKey returns the key below which the reader has all changes of the transaction at position.
func (r *Read) getResumeKey(position changes.Position) []byte {
	if position.CompareTransactions(r.start) != 0 {
		return nil
	}
	return r.query.Position.GetResumeKey()
}

// addIntents follows the logged changes of their transaction.
func (w *pageWriter) addIntents(source engine.Reader) {
	header := w.intents.Header
	start := w.query.Start
	if key := w.getResumeKey(header.Position); bytes.Compare(key, start) > 0 {
		start = key
	}
	for change := range w.intents.ListChanges(source, start, w.query.End) {
		previousLength := len(w.body)
		w.body = changes.AppendChange(w.body, &change)
		changeBytes := len(w.body) - previousLength
		if w.isFull(len(w.body)) {
			w.body = w.body[:previousLength]
			w.truncatePage(header.Position, bytes.Clone(change.Key))
			break
		}
		if w.visitedBytes += changeBytes; len(w.body) >= maxBlockBytes {
			w.endRecord(header)
		}
	}
	w.endRecord(header)
}
