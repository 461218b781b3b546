package history

import (
	"context"

	"github.com/handoffdb/handoffdb/client"
)

// queryTarget is a transaction whose status can be queried.
type queryTarget struct {
	id     client.TransactionID
	record *Transaction
}

// publishID lets all workers query the transaction, even before it ends.
func (a *attempt) publishID(id client.TransactionID) {
	if a.record.ID != "" || id == (client.TransactionID{}) {
		return
	}
	a.record.ID = id.String()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.queryable = append(a.queryable, queryTarget{id, a.record})
}

// queryRandomStatus favors the newest transactions, which may still be committing.
func (w *worker) queryRandomStatus(ctx context.Context) error {
	w.mutex.Lock()
	targets := w.queryable
	w.mutex.Unlock()
	if len(targets) == 0 {
		return nil
	}
	if !w.drawChance(4) {
		targets = targets[max(0, len(targets)-w.config.WorkerCount):]
	}
	target := drawElement(w.random, targets)
	for range 1 + w.random.IntN(2) {
		if err := w.queryStatus(ctx, target, w.drawChance(2)); err != nil {
			return err
		}
	}
	return nil
}

// settleOldest settles the worker's oldest unknown outcome.
func (w *worker) settleOldest(ctx context.Context) error {
	err := w.queryStatus(ctx, w.unsettled[0], true)
	if err == nil {
		w.unsettled = w.unsettled[1:]
	}
	return err
}

func (w *worker) queryStatus(ctx context.Context, target queryTarget, isSettling bool) error {
	query := w.store.Inspect
	if isSettling {
		query = w.store.GetStatus
	}
	status, err := query(ctx, target.id)
	if err == nil {
		w.recordStatus(target.record, status, isSettling)
	}
	return err
}

func (w *worker) recordStatus(record *Transaction, status client.Status, isSettling bool) {
	outcome := OutcomeUnknown
	switch status {
	case client.StatusCommitted:
		outcome = OutcomeCommitted
	case client.StatusAborted:
		outcome = OutcomeAborted
	case client.StatusExpired:
		outcome = OutcomeExpired
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record.Statuses = append(record.Statuses, StatusAnswer{outcome, isSettling, w.getTick()})
}
