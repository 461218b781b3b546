package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// statusTimeout bounds the status query after a commit has timed out.
const statusTimeout = 5 * time.Second

var errAlreadyPaid = errors.New("the order is already paid")

// store runs the workload on HandoffDB.
type store struct {
	// clients is indexed by Request.ClientIndex. The first also loads and scans.
	clients   []*client.Client
	isOneShot bool
	// tracer, if not nil, receives the result of each attempt of a payment.
	tracer *abortTracer
}

// NewStore returns a store that runs the standard interactive payment on database.
func NewStore(database *client.Client) workload.Store {
	return store{clients: []*client.Client{database}}
}

func (s store) getClient(request workload.Request) *client.Client {
	return s.clients[request.ClientIndex]
}

// countUnknownOutcomes includes those that a status query then decided.
func (s store) countUnknownOutcomes() (count uint64) {
	for _, database := range s.clients {
		count += database.GetStatistics().UnknownOutcomes
	}
	return count
}

// InsertRows fails on an existing key, so that a benchmark never overwrites data.
func (s store) InsertRows(ctx context.Context, rows []workload.Row) error {
	operations := make([]client.Operation, len(rows))
	for index, row := range rows {
		operations[index] = client.Insert(row.Key, row.Value)
	}
	err := retryWhileRetryable(ctx, func(ctx context.Context) error { return s.clients[0].Apply(ctx, operations...) })
	if _, exists := errors.AsType[*client.ConditionError](err); exists {
		return fmt.Errorf("the accounts are already loaded: %w", err)
	}
	return err
}

func (s store) ExecutePayment(ctx context.Context, request workload.Request) error {
	database := s.getClient(request)
	return forceOutcome(ctx, database, database.Run(ctx, func(txn *client.Txn) error {
		attempt := workload.Attempt{StartTime: time.Now()}
		err := s.executeAttempt(ctx, txn, request, &attempt)
		if request.LastAttempt != nil {
			*request.LastAttempt = attempt
		}
		if err != nil && s.tracer != nil {
			s.tracer.traceAttempt(ctx, attempt.StartTime, err, request.PayerKey, request.PayeeKey)
		}
		return err
	}))
}

func (s store) executeAttempt(ctx context.Context, txn *client.Txn, request workload.Request, attempt *workload.Attempt) error {
	if s.isOneShot {
		attempt.CommitTime = attempt.StartTime
		return txn.Commit(ctx,
			client.Insert(request.Ledger.Key, request.Ledger.Value),
			client.AddWithFloor(request.PayerKey, -request.Amount, 0),
			client.Add(request.PayeeKey, request.Amount))
	}
	if err := ExecuteStatements(ctx, txn, request); err != nil {
		return err
	}
	attempt.CommitTime = time.Now()
	return txn.Commit(ctx)
}

// ExecuteStatements runs the standard payment up to its commit.
func ExecuteStatements(ctx context.Context, txn *client.Txn, request workload.Request) error {
	keys, deltas := [][]byte{request.Ledger.Key, request.PayerKey, request.PayeeKey}, []int64{-request.Amount, request.Amount}
	if request.IsHotPayee {
		keys = keys[:2]
	}
	values, err := txn.GetManyForUpdate(ctx, keys...)
	if err != nil {
		return err
	}
	if values[0].Found {
		return fmt.Errorf("%w: ledger key %q exists", errAlreadyPaid, request.Ledger.Key)
	}
	for index, key := range keys[1:] {
		value, err := workload.AdjustBalance(values[index+1].Value, deltas[index])
		if err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		if err := txn.Put(ctx, key, value); err != nil {
			return err
		}
	}
	if request.IsHotPayee {
		if err := txn.Add(ctx, request.PayeeKey, request.Amount); err != nil {
			return err
		}
	}
	return txn.Put(ctx, request.Ledger.Key, request.Ledger.Value)
}

func (s store) ScanRows(ctx context.Context, start, end []byte) iter.Seq2[workload.Row, error] {
	return func(yield func(workload.Row, error) bool) {
		for row, err := range s.clients[0].Scan(ctx, start, end) {
			if !yield(workload.Row(row), err) {
				return
			}
		}
	}
}

// forceOutcome returns commitErr, unless it reports an unknown outcome. It then
// queries the status, and returns workload.ErrOutcomeUnknown if that fails too.
func forceOutcome(ctx context.Context, database *client.Client, commitErr error) error {
	unknown, ok := errors.AsType[*client.OutcomeUnknownError](commitErr)
	if !ok {
		return commitErr
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
	defer cancel()
	switch status, _ := database.GetStatus(ctx, unknown.TransactionID); status {
	case client.StatusCommitted:
		return nil
	case client.StatusAborted:
		return &client.AbortedError{TransactionID: unknown.TransactionID, Cause: unknown.Cause}
	default:
		return fmt.Errorf("%w: %w", workload.ErrOutcomeUnknown, commitErr)
	}
}

// retryWhileRetryable repeats attempt for at most operationTimeout. Unlike
// Client.Run it outlasts an overload, which suits setup and probes.
func retryWhileRetryable(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for {
		err := attempt(ctx)
		var delay time.Duration
		if overloaded, ok := errors.AsType[*client.OverloadedError](err); ok {
			delay = overloaded.RetryAfter
		}
		if !client.IsRetryable(err) || wait.Sleep(ctx, delay) != nil {
			return err
		}
	}
}
