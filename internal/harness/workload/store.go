package workload

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// loadBatchRows keeps a load transaction between 64 and 128 KB.
	loadBatchRows = 500
	// bulkConcurrency is the number of batches loaded, or partitions verified,
	// at once: enough to overlap round trips and syncs.
	bulkConcurrency = 32
)

// ErrOutcomeUnknown marks an error after which a payment may or may not have
// taken effect.
var ErrOutcomeUnknown = errors.New("payment outcome is unknown")

// Row is a key with its value.
type Row struct{ Key, Value []byte }

// Request is a payment expressed in keys.
type Request struct {
	Payment
	PayerKey, PayeeKey []byte
	Ledger             Row
	// IsHotPayee selects a credit by atomic add, without reading the payee.
	IsHotPayee bool
	// ClientIndex is the simulated client that sends the payment, below RunOptions.ClientCount.
	ClientIndex int
	// LastAttempt, if not nil, may be filled in by the store.
	LastAttempt *Attempt
}

// Attempt holds the times at which one attempt of a payment began its statements and its commit.
type Attempt struct{ StartTime, CommitTime time.Time }

// Store is a database under test. It must be safe for concurrent use.
type Store interface {
	// InsertRows stores new rows that all belong to one partition.
	InsertRows(ctx context.Context, rows []Row) error
	// ExecutePayment atomically checks that the ledger key is absent, debits the
	// payer, credits the payee and inserts the ledger row. It retries conflicts.
	// An error that does not wrap ErrOutcomeUnknown asserts that the payment has
	// no effects.
	ExecutePayment(ctx context.Context, request Request) error
	// ScanRows returns the rows of [start, end) in key order.
	ScanRows(ctx context.Context, start, end []byte) iter.Seq2[Row, error]
}

// Load creates the accounts of the shard's partitions with InitialBalance, and their old ledger rows.
func Load(ctx context.Context, store Store, layout Layout, shard Shard) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	rowCount := layout.AccountsPerPartition * (1 + layout.OldRowsPerAccount)
	// The inner loop is over partitions, so concurrent batches use different logs.
	for firstRow := 0; firstRow < rowCount; firstRow += loadBatchRows {
		for partition := shard.Index; partition < len(layout.Prefixes) && groupCtx.Err() == nil; partition += shard.Count {
			group.Go(func() error {
				return loadBatch(groupCtx, store, layout, partition, firstRow, min(loadBatchRows, rowCount-firstRow))
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// loadBatch inserts rowCount rows of partition, from the one with index firstRow in key order.
func loadBatch(ctx context.Context, store Store, layout Layout, partition, firstRow, rowCount int) error {
	rows, rowsPerAccount := make([]Row, rowCount), 1+layout.OldRowsPerAccount
	for index := range rows {
		account := layout.getAccount(partition, (firstRow+index)/rowsPerAccount)
		if offset := (firstRow + index) % rowsPerAccount; offset > 0 {
			rows[index] = layout.formatOldLedgerRow(account, offset-1)
		} else {
			rows[index] = Row{Key: layout.FormatAccountKey(account), Value: FormatAccountValue(account, InitialBalance)}
		}
	}
	if err := store.InsertRows(ctx, rows); err != nil {
		return fmt.Errorf("load %d rows from key %q: %w", len(rows), rows[0].Key, err)
	}
	return nil
}
