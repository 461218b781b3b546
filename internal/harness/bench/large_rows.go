package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// largeValueBytes divides a megabyte, and gives a 500 MB transaction 50,000 rows.
const largeValueBytes = 10_000

// largeTransaction writes incompressible rows that it can regenerate, so the
// driver holds none of them. It is not safe for concurrent use.
type largeTransaction struct {
	client                    *client.Client
	txn                       *client.Txn
	prefix                    []byte
	rowCount, writtenRowCount int
	isCommitted               bool
	// err is the error that ended the transaction, or nil.
	err error
}

func beginLargeTransaction(database *client.Client, prefix []byte, byteCount int) *largeTransaction {
	return &largeTransaction{client: database, txn: database.Begin(), prefix: prefix, rowCount: byteCount / largeValueBytes}
}

func (t *largeTransaction) generateRow(index int) workload.Row {
	row := workload.Row{Key: fmt.Appendf(nil, "%s%010d", t.prefix, index), Value: make([]byte, largeValueBytes)}
	// ChaCha8.Read never fails.
	_, _ = rand.NewChaCha8(sha256.Sum256(row.Key)).Read(row.Value)
	return row
}

func (t *largeTransaction) writeRows(ctx context.Context, endIndex int) error {
	for ; t.writtenRowCount < endIndex; t.writtenRowCount++ {
		row := t.generateRow(t.writtenRowCount)
		if err := t.txn.Put(ctx, row.Key, row.Value); err != nil {
			return err
		}
	}
	return nil
}

func (t *largeTransaction) writeFirstHalf(ctx context.Context) error {
	return t.writeRows(ctx, t.rowCount/2)
}

func (t *largeTransaction) writeRemainder(ctx context.Context) error {
	if err := t.writeRows(ctx, t.rowCount); err != nil {
		return err
	}
	return t.txn.Flush(ctx)
}

// checkVisibility checks that the transaction reads all its rows, and that a
// reader outside it sees none.
func (t *largeTransaction) checkVisibility(ctx context.Context) error {
	start, end := getPrefixRange(t.prefix)
	if err := t.checkRows(t.txn.Scan(ctx, start, end), t.rowCount); err != nil {
		return fmt.Errorf("read own writes: %w", err)
	}
	if err := t.checkRows(t.client.Scan(ctx, start, end), 0); err != nil {
		return fmt.Errorf("read before commit: %w", err)
	}
	return nil
}

func (t *largeTransaction) commitRows(ctx context.Context) error {
	err := forceOutcome(ctx, t.client, t.txn.Commit(ctx))
	t.isCommitted = err == nil
	return err
}

// verifyOutcome checks that all rows or none exist, as the outcome demands, and
// that the locks on the first and last row are released.
func (t *largeTransaction) verifyOutcome(ctx context.Context, database *client.Client) error {
	if errors.Is(t.err, workload.ErrDiscrepancy) || errors.Is(t.err, workload.ErrOutcomeUnknown) {
		return t.err
	}
	expectedCount := 0
	if t.isCommitted {
		expectedCount = t.rowCount
	}
	start, end := getPrefixRange(t.prefix)
	if err := t.checkRows(database.Scan(ctx, start, end), expectedCount); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	return database.Run(ctx, func(txn *client.Txn) error {
		_, err := txn.GetManyForUpdate(ctx, t.generateRow(0).Key, t.generateRow(t.rowCount-1).Key)
		return err
	})
}

func (t *largeTransaction) checkRows(rows iter.Seq2[client.Row, error], expectedCount int) error {
	count := 0
	for row, err := range rows {
		if err != nil {
			return err
		}
		if err := workload.CompareRows(workload.Row(row), t.generateRow(count)); err != nil {
			return err
		}
		count++
	}
	if count != expectedCount {
		return fmt.Errorf("%w: prefix %q has %d rows, expected %d", workload.ErrDiscrepancy, t.prefix, count, expectedCount)
	}
	return nil
}
