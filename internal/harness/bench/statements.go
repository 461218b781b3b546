package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// statementValueBytes is the size of the row that one statement adds.
	statementValueBytes = 100
	// capacityStatementCount is the length of a transaction that measures the capacity. It
	// is about that of an open payment of a storm.
	capacityStatementCount = 16
)

var statementValue = make([]byte, statementValueBytes)

// StatementFigures describes the statements that keep open transactions active.
type StatementFigures struct {
	// CapacityPerSecond is what a closed loop reaches on the same partitions.
	CapacityPerSecond float64 `json:"capacity_per_second"`
	// OfferedPerSecond applies until the commits begin, and then falls with the open transactions.
	OfferedPerSecond     float64 `json:"offered_per_second"`
	IntervalMilliseconds float64 `json:"interval_ms"`
	Failed               int64   `json:"failed"`
	// Latency is counted from the scheduled time.
	Latency workload.LatencySummary `json:"latency"`
}

func (h *Harness) formatStatementPrefix(target partition) []byte {
	return append(target.formatPrefix(h.name), "statement/"...)
}

// executeWrite sends the statement that adds the row of transactionIndex and statementIndex.
func (h *Harness) executeWrite(ctx context.Context, txn *client.Txn, target partition, transactionIndex, statementIndex int) error {
	key := fmt.Appendf(h.formatStatementPrefix(target), "%x/%x", transactionIndex, statementIndex)
	if err := txn.Put(ctx, key, statementValue); err != nil {
		return err
	}
	return txn.Flush(ctx)
}

// measureStatementCapacity returns the writes per second of a closed loop on partitions,
// whose transactions roll back.
func (h *Harness) measureStatementCapacity(ctx context.Context, partitions []partition, duration time.Duration) (float64, error) {
	h.logProgress("measuring the statement capacity for %v", duration)
	var statementCount, transactionCount atomic.Int64
	executeTransaction := func(ctx context.Context) error {
		txn, transactionIndex := h.maintenanceClient.Begin(), int(transactionCount.Add(1))
		defer txn.Rollback()
		for index := range capacityStatementCount {
			if err := h.executeWrite(ctx, txn, partitions[transactionIndex%len(partitions)], transactionIndex, index); err != nil {
				return err
			}
			statementCount.Add(1)
		}
		return nil
	}
	var workers errgroup.Group
	startTime := time.Now()
	for range saturationConcurrency {
		workers.Go(func() (err error) {
			for err == nil && time.Since(startTime) < duration {
				err = retryWhileRetryable(ctx, executeTransaction)
			}
			return err
		})
	}
	err := workers.Wait()
	return roundFigure(float64(statementCount.Load()) / time.Since(startTime).Seconds()), err
}

// runStatements makes each of payments add one row per interval to its payer's partition, in an
// open loop, until its commit begins or ctx ends.
func (h *Harness) runStatements(ctx context.Context, data *dataSet, payments []openPayment, interval time.Duration, figures *StatementFigures) {
	statements, startTime := newRecorder(), time.Now()
	var group sync.WaitGroup
	for sequence := 0; ; sequence++ {
		index, round := sequence%len(payments), sequence/len(payments)
		arrivalTime := startTime.Add(interval*time.Duration(round) + interval*time.Duration(index)/time.Duration(len(payments)))
		if wait.SleepUntil(ctx, arrivalTime) != nil {
			break
		}
		payment := &payments[index]
		if payment.isCommitting.Load() {
			continue
		}
		group.Go(func() {
			payment.mutex.Lock()
			defer payment.mutex.Unlock()
			if payment.isCommitting.Load() {
				return
			}
			err := h.executeWrite(ctx, payment.txn, data.partitions[data.layout.GetPartition(payment.request.Payer)], index, round)
			payment.statementCount++
			statements.recordSample(workload.Sample{Latency: time.Since(arrivalTime), Err: err})
		})
	}
	group.Wait()
	result := statements.getFigures()
	figures.Failed, figures.Latency = result.Failed, result.Latency
}

// verifyStatementRows counts the rows that each payment's statements have left in partitions.
func (h *Harness) verifyStatementRows(ctx context.Context, partitions []partition, payments []openPayment) error {
	rowCounts := make([]int, len(payments))
	for _, target := range partitions {
		prefix := h.formatStatementPrefix(target)
		for row, err := range h.maintenanceClient.Scan(ctx, prefix, slices.Concat(prefix, []byte{0xff})) {
			if err != nil {
				return err
			}
			var index uint
			if _, err := fmt.Sscanf(string(row.Key[len(prefix):]), "%x/", &index); err != nil || index >= uint(len(payments)) {
				return fmt.Errorf("statement row %q belongs to none of the %d open transactions", row.Key, len(payments))
			}
			rowCounts[index]++
		}
	}
	for index, rowCount := range rowCounts {
		if err := payments[index].checkRowCount(rowCount); err != nil {
			return fmt.Errorf("open transaction %d: %w", index, err)
		}
	}
	return nil
}

// checkRowCount requires all rows of a committed transaction, none of an aborted one, and either if its outcome is unknown.
func (p *openPayment) checkRowCount(rowCount int) error {
	isUnknown := errors.Is(p.commitErr, workload.ErrOutcomeUnknown)
	if rowCount == p.statementCount && (p.commitErr == nil || isUnknown) || rowCount == 0 && p.commitErr != nil {
		return nil
	}
	return fmt.Errorf("found %d rows of its %d statements, and its commit returned %v", rowCount, p.statementCount, p.commitErr) //nolint:errorlint // The error may be nil.
}
