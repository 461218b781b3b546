// Package bulk moves many rows in and out of a live cluster, with ordinary transactions and snapshots.
package bulk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/bulk/rowfile"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	// maxChunkBytes of rows are sorted at once, so that unordered input also makes large batches.
	maxChunkBytes = 16 << 20
	// rowOverheadBytes is the memory of a row besides its key and value.
	rowOverheadBytes = 64
	// A batch is one transaction, which a loop executes in about a millisecond.
	maxBatchRows  = 512
	maxBatchBytes = 256 << 10
	// maxBatchKeyBytes keeps the deletes of overwriteRows below the size at which a transaction spills.
	maxBatchKeyBytes = 64 << 10
)

// ConflictError reports a row whose key has another value.
type ConflictError struct{ Row rowfile.Row }

func (e *ConflictError) Error() string {
	return fmt.Sprintf("key %.64q already has another value", e.Row.Key)
}

// Loader writes rows in any order, in batches of one partition each. Loading a row again changes nothing.
type Loader struct {
	Database *client.Client
	Router   *router.Router
	// Parallelism is the number of batches in progress at once.
	Parallelism int
	// Overwrites lets the last row of a key replace its value. Without it, that is a *ConflictError.
	Overwrites bool
	// Fence, if not nil, is the first step of each transaction. The locks that it takes are held until the commit.
	Fence func(context.Context, *client.Txn) error

	// RowCount rows are committed, including all up to LastLine.
	RowCount, LastLine atomic.Int64
}

// LoadRows returns once the rows that readRows passes to addRow are committed. If readRows
// fails, its earlier rows may not be.
func (l *Loader) LoadRows(ctx context.Context, readRows func(addRow func(rowfile.Row) error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	// One chunk is read, one sorted and one written at once.
	chunks := make(chan chan []rowfile.Row, 1)
	group.Go(func() error {
		for sorted := range chunks {
			if err := l.writeChunk(ctx, <-sorted); err != nil {
				return err
			}
		}
		return nil
	})
	var chunk []rowfile.Row
	chunkBytes := 0
	sendChunk := func() error {
		sorted := make(chan []rowfile.Row, 1)
		select {
		case chunks <- sorted:
			go func(rows []rowfile.Row) { sorted <- sortRows(rows) }(chunk)
			chunk, chunkBytes = make([]rowfile.Row, 0, len(chunk)), 0
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	err := readRows(func(row rowfile.Row) error {
		if chunk, chunkBytes = append(chunk, row), chunkBytes+len(row.Key)+len(row.Value)+rowOverheadBytes; chunkBytes < maxChunkBytes {
			return nil
		}
		return sendChunk()
	})
	if err == nil {
		err = sendChunk()
	}
	close(chunks)
	return cmp.Or(group.Wait(), err)
}

func sortRows(rows []rowfile.Row) []rowfile.Row {
	slices.SortFunc(rows, func(a, b rowfile.Row) int { return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Line, b.Line)) })
	return rows
}

// writeChunk commits sorted rows.
func (l *Loader) writeChunk(ctx context.Context, rows []rowfile.Row) error {
	rowCount, lastLine := int64(len(rows)), l.LastLine.Load()
	for _, row := range rows {
		lastLine = max(lastLine, row.Line)
	}
	rows, err := l.removeDuplicates(rows)
	if err != nil {
		return err
	}
	batches, err := l.planBatches(ctx, rows)
	if err != nil {
		return err
	}
	l.RowCount.Add(rowCount - int64(len(rows)))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.Parallelism)
	for _, current := range batches {
		group.Go(func() error { return l.writeBatch(ctx, current.rows) })
	}
	if err = group.Wait(); err == nil {
		l.LastLine.Store(lastLine)
	}
	return err
}

func (l *Loader) removeDuplicates(rows []rowfile.Row) ([]rowfile.Row, error) {
	distinct := rows[:0]
	for _, row := range rows {
		switch last := len(distinct) - 1; {
		case last < 0 || !bytes.Equal(distinct[last].Key, row.Key):
			distinct = append(distinct, row)
		case l.Overwrites || bytes.Equal(distinct[last].Value, row.Value):
			distinct[last] = row
		default:
			return nil, &ConflictError{row}
		}
	}
	return distinct, nil
}

type batch struct {
	rows []rowfile.Row
	// rank is the number of earlier batches of its partition.
	rank int
}

// planBatches interleaves the partitions. A stale route only makes a batch span two of them.
func (l *Loader) planBatches(ctx context.Context, rows []rowfile.Row) (batches []batch, err error) {
	for len(rows) > 0 {
		span, err := l.Router.Lookup(ctx, rows[0].Key, 0)
		if err != nil {
			return nil, err
		}
		for rank := 0; len(rows) > 0 && span.ContainsKey(rows[0].Key); rank++ {
			count := 0
			for byteCount, keyBytes := 0, 0; count < min(len(rows), maxBatchRows) && byteCount < maxBatchBytes && keyBytes < maxBatchKeyBytes && span.ContainsKey(rows[count].Key); count++ {
				byteCount, keyBytes = byteCount+len(rows[count].Key)+len(rows[count].Value), keyBytes+len(rows[count].Key)
			}
			batches, rows = append(batches, batch{rows[:count], rank}), rows[count:]
		}
	}
	slices.SortStableFunc(batches, func(a, b batch) int { return cmp.Compare(a.rank, b.rank) })
	return batches, nil
}

// writeBatch waits for as long as the cluster is overloaded.
func (l *Loader) writeBatch(ctx context.Context, rows []rowfile.Row) error {
	writeRows := insertRows
	if l.Overwrites {
		writeRows = overwriteRows
	}
	for failureCount := 1; ; failureCount++ {
		err := l.runTransaction(ctx, func(txn *client.Txn) error { return writeRows(ctx, txn, rows) })
		if _, hasExistingKey := errors.AsType[*client.ConditionError](err); hasExistingKey {
			err = l.runTransaction(ctx, func(txn *client.Txn) error { return insertAbsentRows(ctx, txn, rows) })
		}
		if err == nil {
			l.RowCount.Add(int64(len(rows)))
		}
		if !client.IsRetryable(err) || errors.Is(err, client.ErrDiskFull) {
			return err
		}
		if err := l.Router.Sleep(ctx, l.Router.GetBackoff(failureCount)); err != nil {
			return err
		}
	}
}

func (l *Loader) runTransaction(ctx context.Context, body func(*client.Txn) error) error {
	if l.Fence == nil {
		return l.Database.Run(ctx, body)
	}
	// A rebuild after a failover would take the fence's locks again, without its check.
	return l.Database.Run(ctx, func(txn *client.Txn) error {
		if err := l.Fence(ctx, txn); err != nil {
			return err
		}
		return body(txn)
	}, client.WithoutRebuild())
}

func listOperations(rows []rowfile.Row, newOperation func(key, value []byte) client.Operation) []client.Operation {
	operations := make([]client.Operation, len(rows))
	for index, row := range rows {
		operations[index] = newOperation(row.Key, row.Value)
	}
	return operations
}

func insertRows(ctx context.Context, txn *client.Txn, rows []rowfile.Row) error {
	return txn.Apply(ctx, listOperations(rows, client.Insert)...)
}

// overwriteRows takes the locks before the commit is sent. A commit that arrives after an interruption
// therefore precedes every later write of its keys, or finds its transaction aborted. Deletes take them,
// since flushed values would spill and so delay splits.
func overwriteRows(ctx context.Context, txn *client.Txn, rows []rowfile.Row) error {
	for _, row := range rows {
		if err := txn.Delete(ctx, row.Key); err != nil {
			return err
		}
	}
	if err := txn.Flush(ctx); err != nil {
		return err
	}
	return txn.Apply(ctx, listOperations(rows, client.Put)...)
}

func insertAbsentRows(ctx context.Context, txn *client.Txn, rows []rowfile.Row) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.Key
	}
	values, err := txn.GetMany(ctx, keys...)
	for index := 0; err == nil && index < len(rows); index++ {
		if row := rows[index]; !values[index].Found {
			err = txn.Put(ctx, row.Key, row.Value)
		} else if !bytes.Equal(values[index].Value, row.Value) {
			err = &ConflictError{row}
		}
	}
	return err
}
