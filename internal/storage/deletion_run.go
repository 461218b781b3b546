package storage

import (
	"bytes"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

const (
	// minRangeDeletionCount is the number of consecutive keys from which one range deletion
	// replaces their tombstones.
	minRangeDeletionCount = 128
	// maxSkippedBytes is the charge for the iteration over a run, about 5 ms, from which a range
	// deletion hides the tombstones that it has accumulated.
	maxSkippedBytes = 1 << 20
)

// deletionRun deletes consecutive keys of an iterator, so that later iterators pass them
// quickly. The engine skips tombstones one by one, but seeks past a range deletion. Both forms
// have the same result, so replicas need not choose the same one.
type deletionRun struct {
	store *Store
	// Invariant: each key from start up to the iterator's position was passed to addKey.
	start        []byte
	keys         [][]byte
	skippedBytes int
}

// advanceIterator calls iterator.Next.
func (r *deletionRun) advanceIterator(iterator engine.Iterator) (hasKey bool) {
	r.skippedBytes += r.store.clock.measureRead(func() int {
		hasKey = iterator.Next()
		return 0
	})
	return hasKey
}

func (r *deletionRun) addKey(key []byte) {
	if len(r.keys) < minRangeDeletionCount {
		r.keys = append(r.keys, bytes.Clone(key))
	}
}

// deleteBefore deletes the run, which ends at keptKey, and starts the next one after that key.
func (r *deletionRun) deleteBefore(keptKey []byte) {
	if len(r.keys) < minRangeDeletionCount && r.skippedBytes < maxSkippedBytes {
		for _, key := range r.keys {
			r.store.delete(key)
		}
	} else if bytes.Compare(r.start, keptKey) < 0 {
		r.store.deleteSpan(engine.Span{Start: r.start, End: bytes.Clone(keptKey)})
	}
	r.start, r.keys, r.skippedBytes = api.GetKeySuccessor(keptKey), r.keys[:0], 0
}
