package history

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const noRowLimit = -1

// attempt performs the operations of one Transaction and records them.
type attempt struct {
	*worker
	record *Transaction
	reader reader
	// txn is set for an interactive transaction.
	txn transaction
}

func (w *worker) beginAttempt(ctx context.Context, kind Kind) *attempt {
	record := &Transaction{Worker: w.index, Kind: kind, StartTime: time.Unix(0, platform.FromContext(ctx).GetWallTime()).UTC()}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record.Index, record.Start = len(w.history.Transactions), w.getTick()
	w.history.Transactions = append(w.history.Transactions, record)
	return &attempt{worker: w, record: record, reader: w.store}
}

func (w *worker) beginInteractive(ctx context.Context, timeout time.Duration, canRebuild bool) *attempt {
	a := w.beginAttempt(ctx, KindInteractive)
	a.setTransaction(w.store.beginTransaction(a, timeout, canRebuild))
	return a
}

func (a *attempt) setTransaction(txn transaction) { a.reader, a.txn = txn, txn }

// end records err as the result, and returns it.
func (a *attempt) end(err error) error {
	a.record.End, a.record.Outcome = a.getTick(), OutcomeCommitted
	if err == nil {
		if a.hasWrites() {
			a.commitCount.Add(1)
		}
		return nil
	}
	a.record.Outcome, a.record.Error = OutcomeAborted, err.Error()
	if failed, isFailed := errors.AsType[*client.ConditionError](err); isFailed {
		for _, operation := range a.record.Operations {
			if key := []byte(operation.Key); failed.HasFailed(key) {
				a.record.FailedKeys = append(a.record.FailedKeys, operation.Key)
			} else if failed.HasPassed(key) {
				a.record.PassedKeys = append(a.record.PassedKeys, operation.Key)
			}
		}
	}
	if unknown, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); isUnknown {
		a.record.Outcome = OutcomeUnknown
		a.publishID(unknown.TransactionID)
		a.unsettled = append(a.unsettled, queryTarget{unknown.TransactionID, a.record})
	}
	return err
}

func (a *attempt) hasWrites() bool {
	return slices.ContainsFunc(a.record.Operations, func(operation Operation) bool {
		return operation.Kind == OperationWrite || operation.Kind == OperationAdd
	})
}

func (a *attempt) recordOperation(operation Operation) {
	a.record.Operations = append(a.record.Operations, operation)
}

func (a *attempt) recordGet(key string, value []byte, isFound bool) (label string) {
	label = decodeValue(value, isFound)
	a.recordOperation(Operation{Kind: OperationGet, Key: key, Value: label, Returned: a.getTick()})
	return label
}

func (a *attempt) getKey(ctx context.Context, key string) (label string, err error) {
	value, isFound, err := a.reader.Get(ctx, []byte(key))
	if err != nil {
		return "", err
	}
	return a.recordGet(key, value, isFound), nil
}

func (a *attempt) getKeys(ctx context.Context, keys []string, isForUpdate bool) (labels []string, err error) {
	encodedKeys := make([][]byte, len(keys))
	for index, key := range keys {
		encodedKeys[index] = []byte(key)
	}
	getMany := a.txn.GetMany
	if isForUpdate {
		getMany = a.txn.GetManyForUpdate
	}
	values, err := getMany(ctx, encodedKeys...)
	for index, value := range values {
		labels = append(labels, a.recordGet(keys[index], value.Value, value.Found))
	}
	return labels, err
}

// scanRange stops after rowLimit rows. It records the part of the range that it saw.
func (a *attempt) scanRange(ctx context.Context, start, end string, rowLimit int) (err error) {
	scan := Operation{Kind: OperationScan, Key: start, End: end}
	read, isReversed := a.reader.Scan, a.drawChance(3)
	if isReversed {
		read = a.reader.ScanReverse
	}
	for row, rowErr := range read(ctx, []byte(start), []byte(end)) {
		if a.record.Kind == KindSnapshot && a.record.Opened == 0 {
			a.record.Opened = a.getTick()
		}
		if err = rowErr; err == nil {
			scan.Rows = append(scan.Rows, Row{string(row.Key), decodeValue(row.Value, true)})
		}
		if err != nil || len(scan.Rows) == rowLimit {
			scan.End = start
			if len(scan.Rows) > 0 && isReversed {
				scan.Key, scan.End = min(end, max(start, scan.Rows[len(scan.Rows)-1].Key)), end
			} else if len(scan.Rows) > 0 {
				scan.End = min(end, max(start, scan.Rows[len(scan.Rows)-1].Key+"\x00"))
			}
			break
		}
	}
	if isReversed {
		slices.Reverse(scan.Rows)
	}
	scan.Returned = a.getTick()
	a.recordOperation(scan)
	return err
}

// recordPut returns the value to write.
func (a *attempt) recordPut(key string, version int64, paddedLength int) []byte {
	label := formatLabel(version, a.record, paddedLength)
	a.recordOperation(Operation{Kind: OperationWrite, Key: key, Version: version, Value: label})
	return encodeValue(label)
}

func (a *attempt) recordDelete(key string, version int64) {
	a.recordOperation(Operation{Kind: OperationWrite, Key: key, Version: version})
}

func (a *attempt) putKey(ctx context.Context, key string, version int64, paddedLength int) error {
	return a.txn.Put(ctx, []byte(key), a.recordPut(key, version, paddedLength))
}

func (a *attempt) deleteKey(ctx context.Context, key string, version int64) error {
	a.recordDelete(key, version)
	return a.txn.Delete(ctx, []byte(key))
}

// prepareCommit must directly precede the commit of an interactive transaction.
func (a *attempt) prepareCommit() {
	if a.hasWrites() || a.drawChance(2) {
		a.publishID(a.txn.ID())
	}
	a.record.CommitStart = a.getTick()
}
