// Package replay rolls the rows of a base copy forward, in bounded memory.
//
// A Table folds any number of changes into one state per key, in a temporary Pebble store, which is its
// external sort. It then merges those states with the sorted rows of a base copy. The result depends only
// on the archive, so a restore writes final values and can repeat any write. No Add applies twice.
package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
)

const (
	memtableBytes = 32 << 20
	batchBytes    = 1 << 20
	// maxLevelZeroDepth is high because the store is read only once.
	maxLevelZeroDepth = 64
)

// endOfKeys follows every key.
var endOfKeys = bytes.Repeat([]byte{0xff}, api.MaxKeyBytes+2)

// Table holds folded changes. Once Flush has returned, MergeRows may be called concurrently.
type Table struct {
	// GetSpareBytes, if not nil, returns how much more of the disk the Table may use.
	GetSpareBytes func() (int64, error)

	directory string
	store     *pebble.DB
	batch     *pebble.Batch
	state     []byte
}

// quietLogger leaves failures to the results of the calls.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// NewTable creates its files below scratchDirectory. The caller must close it.
func NewTable(scratchDirectory string) (t *Table, err error) {
	t = &Table{}
	if t.directory, err = os.MkdirTemp(scratchDirectory, "replay"); err != nil {
		return nil, err
	}
	t.store, err = pebble.Open(t.directory, &pebble.Options{
		DisableWAL: true, MemTableSize: memtableBytes, Merger: merger, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger},
		L0CompactionThreshold: maxLevelZeroDepth / 2, L0StopWritesThreshold: maxLevelZeroDepth,
	})
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(t.directory))
	}
	t.batch = t.store.NewBatch()
	return t, nil
}

// Close deletes the files.
func (t *Table) Close() error {
	return errors.Join(t.batch.Close(), t.store.Close(), os.RemoveAll(t.directory))
}

// AddChange must get the changes of a key in the order of their timestamps.
func (t *Table) AddChange(change *changes.Change) (err error) {
	switch change.Kind {
	case changes.KindDeleteRange:
		return errors.New("archive has a range delete, which needs a later release")
	case changes.KindAdd:
		t.state = appendState(t.state[:0], change)
		err = t.batch.Merge(change.Key, t.state, nil)
	default:
		t.state = appendState(t.state[:0], change)
		err = t.batch.Set(change.Key, t.state, nil)
	}
	if err == nil && t.batch.Len() >= batchBytes {
		if err = t.checkSpace(); err == nil {
			err = t.Flush()
		}
	}
	return err
}

// checkSpace requires room for the flushes and the compaction that can follow, since Pebble repeats those for ever
// on a full disk.
func (t *Table) checkSpace() error {
	if t.GetSpareBytes == nil {
		return nil
	}
	spareBytes, err := t.GetSpareBytes()
	if neededBytes := 2*memtableBytes + int64(t.store.Metrics().DiskSpaceUsage()); err == nil && spareBytes < neededBytes {
		return fmt.Errorf("%s has %d MiB above the disk's reserve, expected at least %d MiB to sort the changes", t.directory, max(spareBytes, 0)>>20, neededBytes>>20)
	}
	return err
}

// Flush makes the added changes visible to MergeRows.
func (t *Table) Flush() error {
	err := t.batch.Commit(pebble.NoSync)
	t.batch.Reset()
	return err
}

// VisitFunc gets rows in key order, and may keep them.
type VisitFunc = func(key, value []byte) error

// MergeRows passes the rows of [start, end) to visit: those from readBase, after the changes.
func (t *Table) MergeRows(start, end []byte, readBase func(VisitFunc) error, visit VisitFunc) (err error) {
	if len(end) == 0 {
		end = endOfKeys
	}
	points, err := t.store.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, points.Close()) }()
	points.First()
	// visitPoint applies the current state to baseValue, which is nil for an absent row.
	visitPoint := func(baseValue []byte) error {
		key, state := bytes.Clone(points.Key()), decodeState(bytes.Clone(points.Value()))
		if points.Next(); points.Error() != nil {
			return points.Error()
		}
		if value, found := applyChange(baseValue, state); found {
			return visit(key, value)
		}
		return nil
	}
	visitPointsBefore := func(key []byte) (err error) {
		for err == nil && points.Valid() && bytes.Compare(points.Key(), key) < 0 {
			err = visitPoint(nil)
		}
		return err
	}
	err = readBase(func(key, value []byte) error {
		if err := visitPointsBefore(key); err != nil {
			return err
		}
		if points.Valid() && bytes.Equal(points.Key(), key) {
			return visitPoint(value)
		}
		return visit(key, value)
	})
	if err != nil {
		return err
	}
	return visitPointsBefore(end)
}
