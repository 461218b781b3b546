package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// hotKeyConcurrency keeps a key's lock in use without a long queue.
const hotKeyConcurrency = 4

// HotKeyOptions configures RunHotKey.
type HotKeyOptions struct {
	AccountCount int
	// BackgroundRate is that of the other payments, per second.
	BackgroundRate float64
	// Factor is the offered load on the key as a multiple of its best rate.
	Factor        float64
	PhaseDuration time.Duration
	// Timeout bounds each payment to the key during the overload.
	Timeout time.Duration
	// BurstCount is the number of payments to the key that start at once, or 0.
	BurstCount int
}

// HotKeyReport is the result of RunHotKey.
type HotKeyReport struct {
	Summary
	// RateRatio divides the key's rate in Overload by that in Best.
	RateRatio float64 `json:"rate_ratio"`
	// BackgroundP99Ratio divides the p99 of Background by that of Control.
	BackgroundP99Ratio float64 `json:"background_p99_ratio"`
	// RefusalLatency covers the payments of the overload whose error named the key.
	RefusalLatency workload.LatencySummary `json:"refusal_latency"`
	// OtherFailures counts the remaining failures of the overload.
	OtherFailures int64 `json:"other_failures"`
	// UnknownOutcomes includes those that a status query then settled.
	UnknownOutcomes uint64 `json:"unknown_outcomes"`

	Best       PaymentFigures  `json:"best"`
	Overload   PaymentFigures  `json:"overload"`
	Control    PaymentFigures  `json:"control"`
	Background PaymentFigures  `json:"background"`
	Burst      *PaymentFigures `json:"burst,omitempty"`
}

// hotKeyRun is the state of one RunHotKey.
type hotKeyRun struct {
	*Harness
	options  HotKeyOptions
	data     *dataSet
	payments store
	report   HotKeyReport
}

// RunHotKey offers one account, which is read for update, a multiple of the payments that it
// can serve. The same client makes other payments on the account's partition.
func RunHotKey(ctx context.Context, h *Harness, options HotKeyOptions) (_ *HotKeyReport, err error) {
	if err := h.requirePartitions(2); err != nil {
		return nil, err
	}
	r := &hotKeyRun{Harness: h, options: options}
	if r.data, err = h.loadDataSet(ctx, h.partitions, options.AccountCount); err != nil {
		return nil, err
	}
	hotPartition := r.data.partitions[r.data.layout.GetPartition(workload.HotAccount)]
	neighbors, err := h.loadDataSet(ctx, []partition{hotPartition}, options.AccountCount/len(h.partitions))
	if err != nil {
		return nil, err
	}
	if r.payments, err = h.connectStore(ctx, rebuildEnabled); err != nil {
		return nil, err
	}
	h.startMeasurement()
	background := h.startPayments(ctx, neighbors, r.payments, workload.NewSpecification(workload.PatternUniform, 0), workload.RunOptions{Rate: options.BackgroundRate})
	if err := r.runPhases(ctx, background); err != nil {
		return nil, err
	}
	background.stopPayments()
	r.report.UnknownOutcomes = r.payments.countUnknownOutcomes()
	r.report.Summary, _ = h.finishMeasurement()
	h.verifyDataSets(ctx, &r.report.Summary)
	return &r.report, nil
}

func (r *hotKeyRun) startHotPayments(ctx context.Context, options workload.RunOptions) *paymentLoad {
	specification := workload.NewSpecification(workload.PatternHotAccount, 1)
	specification.HotPayeeRate = math.MaxFloat64
	return r.startPayments(ctx, r.data, r.payments, specification, options)
}

func (r *hotKeyRun) runPhases(ctx context.Context, background *paymentLoad) error {
	report, duration := &r.report, r.options.PhaseDuration
	r.logProgress("measuring the best rate of the key for %v", duration)
	best := r.startHotPayments(ctx, workload.RunOptions{Concurrency: hotKeyConcurrency})
	if err := wait.Sleep(ctx, duration); err != nil {
		return err
	}
	if report.Best = best.stopPayments(); report.Best.Committed == 0 {
		return fmt.Errorf("no payment to the key committed in %v", duration)
	}

	r.logProgress("measuring the other payments alone for %v", duration)
	background.finishInterval()
	if err := wait.Sleep(ctx, duration); err != nil {
		return err
	}
	report.Control = background.finishInterval()

	if err := r.runOverload(ctx, background); err != nil {
		return err
	}
	if r.options.BurstCount > 0 {
		r.logProgress("starting %d payments to the key at once", r.options.BurstCount)
		report.Burst = new(r.startHotPayments(ctx, workload.RunOptions{BurstCount: r.options.BurstCount}).stopPayments())
	}
	return nil
}

func (r *hotKeyRun) runOverload(ctx context.Context, background *paymentLoad) error {
	report, hotKey, refusals := &r.report, r.data.layout.FormatAccountKey(workload.HotAccount), workload.NewHistogram()
	rate := r.options.Factor * report.Best.PaymentsPerSecond
	r.logProgress("the key serves %.0f payments/s; offering %.0f/s", report.Best.PaymentsPerSecond, rate)
	load := r.startHotPayments(ctx, workload.RunOptions{Rate: rate, Timeout: r.options.Timeout, RecordSample: func(sample workload.Sample) {
		if busy, isBusy := errors.AsType[*client.BusyKeyError](sample.Err); isBusy && bytes.Equal(busy.Key, hotKey) {
			refusals.RecordDuration(sample.Latency)
		}
	}})
	if err := wait.Sleep(ctx, r.options.PhaseDuration); err != nil {
		return err
	}
	// The payments that end after the phase count, except in the rates.
	during := load.total.getFigures()
	report.Background, report.Overload = background.finishInterval(), load.stopPayments()
	report.Overload.PaymentsPerSecond, report.Overload.GoodputPerSecond = during.PaymentsPerSecond, during.GoodputPerSecond
	report.RefusalLatency = refusals.GetSummary()
	report.OtherFailures = report.Overload.Failed - report.RefusalLatency.Count
	report.RateRatio = roundFigure(during.PaymentsPerSecond / report.Best.PaymentsPerSecond)
	if report.Control.Committed > 0 {
		report.BackgroundP99Ratio = roundFigure(report.Background.Latency.P99 / report.Control.Latency.P99)
	}
	return nil
}
