package history

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// The results of attempts that the client did not report as failed.
var (
	errRolledBack = errors.New("rolled back by the workload")
	errAbandoned  = errors.New("abandoned by the workload")
	errRerun      = errors.New("rerun by the client")
)

// worker is one sequential user of the store.
type worker struct {
	*Workload
	index  int
	random *rand.Rand
	// store is client or gateways. What only the Go client can do goes to client.
	store    store
	client   *client.Client
	gateways *gatewayStore
	// ownedVersion numbers the writes of the worker's slots and bulk rows.
	//
	// Invariant: the worker writes no key that a transaction in unsettled wrote.
	// That transaction could still commit, which would reverse the version order.
	ownedVersion int64
	unsettled    []queryTarget
	// bulkPrefix is the prefix under which the worker may have bulk rows, or "".
	bulkPrefix string
}

// steps holds each kind of step with its share in parts per thousand.
var steps = []struct {
	weight int
	run    func(*worker, context.Context) error
}{
	{330, (*worker).runExplicit},
	{100, (*worker).runWithRetries},
	{90, (*worker).runReadOnly},
	{3, (*worker).runAbandoned},
	{7, (*worker).runLargeWrite},
	{200, (*worker).runApply},
	{90, (*worker).runGet},
	{50, (*worker).runSnapshot},
	{50, (*worker).runRandomScan},
	{80, (*worker).queryRandomStatus},
}

// runStep discards errors: the history holds those that say anything about data.
func (w *worker) runStep(ctx context.Context) {
	switch {
	case len(w.unsettled) > 0 && w.drawChance(8):
		_ = w.settleOldest(ctx)
	case w.bulkPrefix != "" && w.drawChance(4):
		_ = w.deleteBulkRows(ctx)
	default:
		choice := w.random.IntN(1000)
		for _, step := range steps {
			if choice -= step.weight; choice < 0 {
				_ = step.run(w, ctx)
				return
			}
		}
	}
}

// runTransaction runs body in a transaction and commits it. Some commits are
// cancelled early, which leaves their outcome unknown even without a fault.
func (w *worker) runTransaction(ctx context.Context, body func(*attempt) error) error {
	a := w.beginInteractive(ctx, w.config.TransactionTimeout, !w.drawChance(4))
	defer a.txn.Rollback()
	if err := body(a); err != nil {
		return a.end(err)
	}
	if w.drawChance(15) {
		return a.end(errRolledBack)
	}
	if w.drawChance(15) {
		var cancel context.CancelFunc
		ctx, cancel = withTimeout(ctx, w.drawThinkTime()/10)
		defer cancel()
	}
	a.prepareCommit()
	return a.end(a.txn.commit(ctx))
}

func (w *worker) runExplicit(ctx context.Context) error {
	return w.runTransaction(ctx, func(a *attempt) error { return a.runReadWriteBody(ctx) })
}

func (w *worker) runReadOnly(ctx context.Context) error {
	return w.runTransaction(ctx, func(a *attempt) error { return a.runStatements(ctx, readStatements) })
}

// runWithRetries records each attempt of Client.Run.
func (w *worker) runWithRetries(ctx context.Context) error {
	var current *attempt
	err := w.client.Run(ctx, func(txn *client.Txn) error {
		if current != nil {
			_ = current.end(errRerun) // end returns its argument.
		}
		current = w.beginAttempt(ctx, KindInteractive)
		current.setTransaction(clientTransaction{txn})
		if err := current.runReadWriteBody(ctx); err != nil {
			return err
		}
		current.prepareCommit()
		return nil
	}, client.WithTimeout(w.config.TransactionTimeout))
	return current.end(err)
}

// runAbandoned leaves locks that only the transaction's timeout releases.
func (w *worker) runAbandoned(ctx context.Context) error {
	a := w.beginInteractive(ctx, max(w.config.ThinkTime, time.Millisecond), true)
	err := errors.Join(errAbandoned, a.runStatements(ctx, readWriteStatements), a.txn.Flush(ctx))
	a.publishID(a.txn.ID())
	return a.end(err)
}

func (w *worker) runLargeWrite(ctx context.Context) error {
	if w.config.LargeWriteBytes == 0 {
		return nil
	}
	if w.bulkPrefix == "" {
		w.bulkPrefix = w.drawPrefix()
	}
	return w.runTransaction(ctx, func(a *attempt) error {
		// Some rows are written twice, so that a spilled row is overwritten.
		for index := range bulkRowCount + 2 {
			key := formatBulkRow(w.bulkPrefix, w.index, index%bulkRowCount)
			if err := a.writeOwnedKey(ctx, key, index == bulkRowCount, w.config.LargeWriteBytes/bulkRowCount); err != nil {
				return err
			}
		}
		if err := a.runStatements(ctx, readWriteStatements); err != nil || w.drawChance(2) {
			return err
		}
		return a.scanRange(ctx, formatBulkRow(w.bulkPrefix, w.index, 0), formatBulkRow(w.bulkPrefix, w.index, bulkRowCount), noRowLimit)
	})
}

// deleteBulkRows keeps the scans that cover bulk rows cheap.
func (w *worker) deleteBulkRows(ctx context.Context) error {
	err := w.runTransaction(ctx, func(a *attempt) error {
		for index := range bulkRowCount {
			if err := a.writeOwnedKey(ctx, formatBulkRow(w.bulkPrefix, w.index, index), true, 0); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		w.bulkPrefix = ""
	}
	return err
}

func (w *worker) runApply(ctx context.Context) error {
	register := w.drawRegister()
	get := w.beginAttempt(ctx, KindGet)
	label, err := get.getKey(ctx, register)
	if get.end(err) != nil {
		return err
	}
	a := w.beginAttempt(ctx, KindApply)
	var operations []*commitOperation
	if w.drawChance(2) {
		operations = a.buildCompareAndSwap(register, label)
	}
	operations = a.appendRandomOperations(operations)
	a.record.CommitStart = w.getTick()
	return a.end(w.store.commitOperations(ctx, a, operations))
}

func (w *worker) runGet(ctx context.Context) error {
	a := w.beginAttempt(ctx, KindGet)
	return a.end(a.getRandomKey(ctx))
}

func (w *worker) runSnapshot(ctx context.Context) error {
	a := w.beginAttempt(ctx, KindSnapshot)
	start, end := slices.Min(w.config.Prefixes), slices.Max(w.config.Prefixes)+rangeEnd
	snapshot, err := w.client.OpenSnapshot(ctx, []byte(start), []byte(end), client.WithTimeout(w.config.TransactionTimeout))
	if err != nil {
		return a.end(err)
	}
	defer snapshot.Close()
	a.reader, a.record.Opened = snapshot, w.getTick()
	// The reads before a failed one still carry the snapshot's guarantee.
	if err := a.runStatements(ctx, snapshotStatements); err != nil {
		a.record.Error = err.Error()
	}
	return a.end(nil)
}

func (w *worker) runRandomScan(ctx context.Context) error {
	start, end := w.drawRange()
	return w.runScan(ctx, start, end, w.drawRowLimit())
}

func (w *worker) runScan(ctx context.Context, start, end string, rowLimit int) error {
	a := w.beginAttempt(ctx, KindSnapshot)
	return a.end(a.scanRange(ctx, start, end, rowLimit))
}

func (w *worker) scanAllWithLocks(ctx context.Context) error {
	a := w.beginInteractive(ctx, finishTimeout, true)
	defer a.txn.Rollback()
	for _, prefix := range w.config.Prefixes {
		if err := a.scanRange(ctx, prefix, prefix+rangeEnd, noRowLimit); err != nil {
			return a.end(err)
		}
	}
	a.record.CommitStart = w.getTick()
	return a.end(a.txn.commit(ctx))
}

// simulateThinkTime sometimes pauses, so that the transaction spans a switch or a fault.
func (w *worker) simulateThinkTime(ctx context.Context) error {
	if !w.drawChance(30) {
		return nil
	}
	return platform.FromContext(ctx).Sleep(ctx, w.drawThinkTime())
}

// isWritable reports whether the worker may write a key that it owns.
func (w *worker) isWritable(key string) bool {
	return !slices.ContainsFunc(w.unsettled, func(target queryTarget) bool { return findLastWrite(target.record.Operations, key) != nil })
}
