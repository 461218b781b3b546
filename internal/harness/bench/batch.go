package bench

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// maxStatusQueryCount bounds the status queries in flight.
const maxStatusQueryCount = 4096

var payrollValue = []byte("1000000")

// BatchOptions configures RunBatch.
type BatchOptions struct {
	BackgroundOptions
	Priority api.Priority
	// RowCount rows are written and deleted in transactions of TransactionRowCount, Concurrency at a time.
	RowCount, TransactionRowCount, Concurrency int
	// PhaseDuration is that of the control and of the status queries, and the least of the scans.
	PhaseDuration time.Duration
	// StatusFactor is the rate of status queries as a multiple of the payment rate.
	StatusFactor float64
}

// BatchPhase describes the payments beside one kind of work.
type BatchPhase struct {
	*Phase
	// WorkPerSecond counts rows, or answered status queries.
	WorkPerSecond float64 `json:"work_per_second"`
}

// BatchReport is the result of RunBatch.
type BatchReport struct {
	Summary
	Control *Phase       `json:"control"`
	Phases  []BatchPhase `json:"phases"`
}

// batchRun is the state of one RunBatch.
type batchRun struct {
	*Harness
	options BatchOptions
	client  *client.Client
}

// RunBatch runs a payroll, scans of its rows, their deletion and status queries beside payments on other keys.
func RunBatch(ctx context.Context, h *Harness, options BatchOptions) (report *BatchReport, err error) {
	r, phases := &batchRun{Harness: h, options: options}, h.startTimeline(ctx)
	if r.client, err = h.connectClient(ctx, h.config); err != nil {
		return nil, err
	}
	options.recordSample = phases.recordSample
	background, err := h.startBackground(ctx, h.partitions, options.BackgroundOptions, rebuildEnabled)
	if err != nil {
		return nil, err
	}
	report = &BatchReport{}
	if report.Control, err = phases.runControl(ctx, options.PhaseDuration); err != nil {
		return nil, err
	}
	for _, step := range []struct {
		name string
		run  func(context.Context) (workCount int, err error)
	}{{"payroll", r.writeRows}, {"scan", r.repeatScans}, {"delete", r.deleteRows}, {"status", r.queryStatuses}} {
		h.logProgress("running the %s phase", step.name)
		phase, startTime := phases.startPhase(step.name), time.Now()
		workCount, err := step.run(client.WithPriority(ctx, options.Priority))
		if err != nil {
			return nil, fmt.Errorf("%s phase: %w", step.name, err)
		}
		report.Phases = append(report.Phases, BatchPhase{phase, roundFigure(float64(workCount) / time.Since(startTime).Seconds())})
	}
	phases.finishTimeline(background)
	report.Summary, _ = h.finishMeasurement()
	h.verifyDataSets(ctx, &report.Summary)
	report.recordVerification(r.scanRows(ctx, 0))
	return report, nil
}

func (r *batchRun) formatRowPrefix(target partition) []byte {
	return append(target.formatPrefix(r.name), "payroll/"...)
}

// applyToRows commits the operation of each row. Every transaction spans all partitions.
func (r *batchRun) applyToRows(ctx context.Context, newOperation func(key []byte) client.Operation) (rowCount int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.options.Concurrency)
	for first := 0; first < r.options.RowCount; first += r.options.TransactionRowCount {
		group.Go(func() error {
			var operations []client.Operation
			for row := first; row < min(first+r.options.TransactionRowCount, r.options.RowCount); row++ {
				operations = append(operations, newOperation(fmt.Appendf(r.formatRowPrefix(r.partitions[row%len(r.partitions)]), "%09d", row)))
			}
			return r.client.Apply(ctx, operations...)
		})
	}
	return r.options.RowCount, group.Wait()
}

func (r *batchRun) writeRows(ctx context.Context) (rowCount int, err error) {
	return r.applyToRows(ctx, func(key []byte) client.Operation { return client.Put(key, payrollValue) })
}

func (r *batchRun) deleteRows(ctx context.Context) (rowCount int, err error) {
	return r.applyToRows(ctx, client.Delete)
}

func (r *batchRun) repeatScans(ctx context.Context) (rowCount int, err error) {
	for startTime := time.Now(); err == nil && time.Since(startTime) < r.options.PhaseDuration; rowCount += r.options.RowCount {
		err = r.scanRows(ctx, r.options.RowCount)
	}
	return rowCount, err
}

// scanRows fails unless it finds expectedCount rows of the payroll.
func (r *batchRun) scanRows(ctx context.Context, expectedCount int) error {
	rowCount := 0
	for _, target := range r.partitions {
		prefix := r.formatRowPrefix(target)
		for row, err := range r.client.Scan(ctx, prefix, append(bytes.Clone(prefix), 0xff)) {
			if err != nil {
				return err
			}
			if rowCount++; !bytes.Equal(row.Value, payrollValue) {
				return fmt.Errorf("row %q has value %q, expected %q", row.Key, row.Value, payrollValue)
			}
		}
	}
	if rowCount != expectedCount {
		return fmt.Errorf("the payroll has %d rows, expected %d", rowCount, expectedCount)
	}
	return nil
}

// queryStatuses has the normal priority. Each query names a new transaction, so that its home must log an abort.
func (r *batchRun) queryStatuses(ctx context.Context) (answerCount int, err error) {
	ctx, cancel := context.WithTimeout(client.WithPriority(ctx, client.PriorityNormal), r.options.PhaseDuration)
	defer cancel()
	var (
		answers atomic.Int64
		group   errgroup.Group
	)
	group.SetLimit(maxStatusQueryCount)
	interval := time.Duration(float64(time.Second) / (r.options.StatusFactor * max(r.load.OfferedPerSecond, r.options.BackgroundRate)))
	for arrivalTime := time.Now(); wait.SleepUntil(ctx, arrivalTime) == nil; arrivalTime = arrivalTime.Add(interval) {
		group.Go(func() error {
			id := api.NewTransactionID(time.Now().UnixNano(), rand.Uint64(), r.partitions[rand.IntN(len(r.partitions))].id)
			if _, err := r.client.GetStatus(ctx, id); err == nil {
				answers.Add(1)
			} else if ctx.Err() == nil {
				return err
			}
			return nil
		})
	}
	err = group.Wait()
	return int(answers.Load()), err
}
