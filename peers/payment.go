package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// The bound of the random delay after a conflict doubles from about one
	// saturated commit. Earlier retries mostly conflict again, and cost server CPU.
	minConflictBackoff = 16 * time.Millisecond
	maxConflictBackoff = 256 * time.Millisecond
	// errorBackoff bounds the delay after any other error. It is short against the
	// gap of an election, to which it adds.
	errorBackoff = 4 * time.Millisecond
)

var (
	// errConflict marks an attempt that lost to a concurrent write.
	errConflict = errors.New("write conflict")
	// errAlreadyApplied reports that an attempt found its payment's ledger row, which
	// an earlier attempt with an unknown outcome has committed.
	errAlreadyApplied = errors.New("ledger row exists")
)

// retryPayment repeats attempt until it commits or ctx is done. The ledger key
// makes attempts idempotent, so every error is retried.
func retryPayment(ctx context.Context, attempt func() error) error {
	conflictBackoff := minConflictBackoff
	for {
		err := attempt()
		if err == nil || errors.Is(err, errAlreadyApplied) {
			return nil
		}
		backoff := errorBackoff
		if errors.Is(err, errConflict) {
			backoff, conflictBackoff = conflictBackoff, min(2*conflictBackoff, maxConflictBackoff)
		}
		if wait.Sleep(ctx, rand.N(backoff)) != nil {
			return fmt.Errorf("%w: %w", workload.ErrOutcomeUnknown, err)
		}
	}
}

// balanceChange is the effect of a payment on one account.
type balanceChange struct {
	key   []byte
	delta int64
	// isBlind selects an atomic increment, without a read.
	isBlind bool
}

// listChanges returns the debit, then the credit.
func listChanges(request workload.Request) []balanceChange {
	return []balanceChange{{request.PayerKey, -request.Amount, false}, {request.PayeeKey, request.Amount, request.IsHotPayee}}
}

// record is a row of a system with typed columns. An account's balance is a
// number there, so that the server can increment it.
type record struct {
	Key string `bson:"_id"`
	// Balance is nil in a ledger row.
	Balance *int64 `bson:"balance,omitempty"`
	Content []byte `bson:"content"`
}

func parseAccount(row workload.Row) (record, error) {
	balance, padding, ok := api.ParseInteger(row.Value)
	if !ok {
		return record{}, fmt.Errorf("key %q has value %q, expected a leading balance", row.Key, row.Value)
	}
	return record{Key: string(row.Key), Balance: &balance, Content: padding}, nil
}

func (r record) formatRow() workload.Row {
	if r.Balance == nil {
		return workload.Row{Key: []byte(r.Key), Value: r.Content}
	}
	return workload.Row{Key: []byte(r.Key), Value: api.FormatInteger(*r.Balance, r.Content)}
}

// computeBalance returns the balance of change.key after the change, given the
// records that the payment has read.
func computeBalance(records []record, change balanceChange) (int64, error) {
	for _, account := range records {
		if account.Balance == nil || account.Key != string(change.key) {
			continue
		}
		if *account.Balance+change.delta < 0 {
			return 0, fmt.Errorf("balance %d of key %q is insufficient for a debit of %d", *account.Balance, change.key, -change.delta)
		}
		return *account.Balance + change.delta, nil
	}
	return 0, fmt.Errorf("account %q does not exist", change.key)
}
