package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ErrDiscrepancy marks stored data that contradicts the receipts.
var ErrDiscrepancy = errors.New("data discrepancy")

// Audit counts the rows that Verify found correct.
type Audit struct {
	AccountCount   int `json:"verified_accounts"`
	LedgerRowCount int `json:"verified_ledger_rows"`
}

// Verify checks the shard's partitions against the receipts of all streams that
// ran on the layout:
//
//   - every acknowledged payment has exactly one ledger row, with its content;
//   - no other ledger row exists, except for a payment with an unknown outcome;
//   - every account is followed by its old ledger rows, unchanged;
//   - every balance is InitialBalance plus the payments that have a ledger row.
//
// It streams the rows and holds 8 bytes per account of the shard. An error
// that reports wrong data wraps ErrDiscrepancy.
func Verify(ctx context.Context, store Store, layout Layout, shard Shard, receipts []Receipt) (Audit, error) {
	v := &verifier{store: store, layout: layout, streams: map[uint64]*appliedPayments{}}
	v.partitions = make([]*expectedPartition, len(layout.Prefixes))
	for index := shard.Index; index < len(v.partitions); index += shard.Count {
		v.partitions[index] = &expectedPartition{balanceDeltas: make([]int64, layout.AccountsPerPartition)}
	}
	for _, receipt := range receipts {
		if err := v.replayReceipt(ctx, receipt); err != nil {
			return Audit{}, err
		}
	}

	var audit Audit
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for index := shard.Index; index < len(v.partitions); index += shard.Count {
		group.Go(func() error {
			if err := v.checkPartition(ctx, index); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			audit.AccountCount += layout.AccountsPerPartition
			audit.LedgerRowCount += v.partitions[index].ledgerRowCount
			return nil
		})
	}
	err := group.Wait()
	return audit, err
}

type verifier struct {
	store   Store
	layout  Layout
	streams map[uint64]*appliedPayments
	// partitions has a nil element for each partition outside the shard.
	partitions []*expectedPartition
}

type expectedPartition struct {
	// balanceDeltas is indexed by slot.
	balanceDeltas  []int64
	ledgerRowCount int
}

// appliedPayments is the set of one stream's payments that must have taken effect.
type appliedPayments struct {
	*generator
	issuedCount uint64
	excluded    map[uint64]bool
}

func (a *appliedPayments) containsSequence(sequence uint64) bool {
	return sequence < a.issuedCount && !a.excluded[sequence]
}

// replayReceipt adds the effects of a stream to the expected partitions. A
// payment with an unknown outcome counts as applied if its ledger row exists.
func (v *verifier) replayReceipt(ctx context.Context, receipt Receipt) error {
	applied := &appliedPayments{newGenerator(v.layout, receipt.Specification), receipt.IssuedCount, map[uint64]bool{}}
	v.streams[receipt.StreamID] = applied
	for _, sequence := range receipt.Rejected {
		applied.excluded[sequence] = true
	}
	for _, sequence := range receipt.Unknown {
		found, err := v.hasKey(ctx, applied.formatLedgerRow(applied.generatePayment(sequence)).Key)
		if err != nil {
			return err
		}
		applied.excluded[sequence] = !found
	}
	for sequence := range receipt.IssuedCount {
		if !applied.containsSequence(sequence) {
			continue
		}
		payment := applied.generatePayment(sequence)
		if partition := v.partitions[v.layout.GetPartition(payment.Payer)]; partition != nil {
			partition.balanceDeltas[v.layout.getSlot(payment.Payer)] -= payment.Amount
			partition.ledgerRowCount++
		}
		if partition := v.partitions[v.layout.GetPartition(payment.Payee)]; partition != nil {
			partition.balanceDeltas[v.layout.getSlot(payment.Payee)] += payment.Amount
		}
	}
	return ctx.Err()
}

func (v *verifier) hasKey(ctx context.Context, key []byte) (bool, error) {
	for _, err := range v.store.ScanRows(ctx, key, append(bytes.Clone(key), 0)) {
		return err == nil, err
	}
	return false, nil
}

// checkPartition relies on keys being unique: if every ledger row belongs to an
// applied payment and the count is right, each such payment has exactly one row.
func (v *verifier) checkPartition(ctx context.Context, index int) error {
	expected := v.partitions[index]
	start, end := v.layout.getKeyRange(index)
	// missingOldRowCount old ledger rows of the previous slot's account are still to come.
	slot, ledgerRowCount, missingOldRowCount := 0, 0, 0
	for row, err := range v.store.ScanRows(ctx, start, end) {
		switch {
		case err != nil:
			return fmt.Errorf("scan from key %q: %w", start, err)
		case missingOldRowCount > 0:
			err = CompareRows(row, v.layout.formatOldLedgerRow(v.layout.getAccount(index, slot-1), v.layout.OldRowsPerAccount-missingOldRowCount))
			missingOldRowCount--
		case len(row.Key) == len(v.layout.Prefixes[index])+accountDigitCount && slot < len(expected.balanceDeltas):
			err = v.checkAccountRow(row, v.layout.getAccount(index, slot), InitialBalance+expected.balanceDeltas[slot])
			slot, missingOldRowCount = slot+1, v.layout.OldRowsPerAccount
		default:
			err = v.checkLedgerRow(row)
			ledgerRowCount++
		}
		if err != nil {
			return err
		}
	}
	if missingOldRowCount > 0 {
		return fmt.Errorf("%w: the last account of prefix %q lacks %d old ledger rows", ErrDiscrepancy, v.layout.Prefixes[index], missingOldRowCount)
	}
	if slot != len(expected.balanceDeltas) || ledgerRowCount != expected.ledgerRowCount {
		return fmt.Errorf("%w: prefix %q has %d accounts and %d ledger rows, expected %d and %d", ErrDiscrepancy,
			v.layout.Prefixes[index], slot, ledgerRowCount, len(expected.balanceDeltas), expected.ledgerRowCount)
	}
	return nil
}

func (v *verifier) checkAccountRow(row Row, account int, balance int64) error {
	return CompareRows(row, Row{Key: v.layout.FormatAccountKey(account), Value: FormatAccountValue(account, balance)})
}

func (v *verifier) checkLedgerRow(row Row) error {
	id, ok := parseLedgerID(row.Key)
	applied := v.streams[id.streamID]
	if !ok || applied == nil || !applied.containsSequence(id.sequence) {
		return fmt.Errorf("%w: key %q belongs to no acknowledged payment", ErrDiscrepancy, row.Key)
	}
	return CompareRows(row, applied.formatLedgerRow(applied.generatePayment(id.sequence)))
}

// CompareRows returns an error that wraps ErrDiscrepancy if the rows differ.
func CompareRows(actual, expected Row) error {
	if !bytes.Equal(actual.Key, expected.Key) {
		return fmt.Errorf("%w: found key %q, expected key %q", ErrDiscrepancy, actual.Key, expected.Key)
	}
	if !bytes.Equal(actual.Value, expected.Value) {
		return fmt.Errorf("%w: key %q has value %.256q, expected %.256q", ErrDiscrepancy, actual.Key, actual.Value, expected.Value)
	}
	return nil
}
