package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/wait"
)

const (
	// normalLoadFactor is the share of capacity offered after the overload.
	normalLoadFactor = 0.5
	// A cluster has recovered once the payments of one recoveryWindow all commit,
	// with a 99th percentile of at most recoveredLatency.
	recoveryWindow   = 250 * time.Millisecond
	recoveredLatency = 100 * time.Millisecond
)

// OverloadOptions configures RunOverload.
type OverloadOptions struct {
	AccountCount int
	// Concurrency is that of the closed loop that measures capacity.
	Concurrency int
	// Factor is the offered load as a multiple of capacity.
	Factor        float64
	PhaseDuration time.Duration
	// FloodConcurrency is the number of status queries kept in flight.
	FloodConcurrency int
}

// OverloadPhase describes the payments that ended during one phase.
type OverloadPhase struct {
	// OfferedPerSecond is the rate at which the driver started payments.
	OfferedPerSecond float64 `json:"offered_per_second"`
	PaymentFigures
	MemoryFigures
}

// OverloadReport is the result of RunOverload.
type OverloadReport struct {
	Summary
	// MemoryFigures is the peak of all phases.
	MemoryFigures
	// GoodputRatio divides the overload's goodput by the capacity.
	GoodputRatio float64 `json:"goodput_ratio"`
	// RecoveryMilliseconds is absent if the cluster did not recover in its phase.
	RecoveryMilliseconds   float64 `json:"recovery_ms,omitempty"`
	Recovered              bool    `json:"recovered"`
	StatusQueriesPerSecond float64 `json:"status_queries_per_second"`

	Capacity OverloadPhase `json:"capacity"`
	Overload OverloadPhase `json:"overload"`
	Recovery OverloadPhase `json:"recovery"`
	Flood    OverloadPhase `json:"status_flood"`
}

// overloadRun is the state of one RunOverload.
type overloadRun struct {
	*Harness
	options OverloadOptions
	data    *dataSet
	store   store
	memory  *memoryMonitor
}

// RunOverload measures capacity, offers a multiple of it, observes the recovery,
// and then floods the cluster with status queries beside payments.
func RunOverload(ctx context.Context, h *Harness, options OverloadOptions) (report *OverloadReport, err error) {
	r := &overloadRun{Harness: h, options: options}
	if r.data, err = h.loadDataSet(ctx, h.partitions, options.AccountCount); err != nil {
		return nil, err
	}
	if r.store, err = h.connectStore(ctx, rebuildEnabled); err != nil {
		return nil, err
	}
	if r.memory, err = h.startMemoryMonitor(ctx); err != nil {
		return nil, err
	}
	h.startMeasurement()
	report = &OverloadReport{}
	if report.Capacity, err = r.runPhase(ctx, "capacity", workload.RunOptions{Concurrency: options.Concurrency}, nil); err != nil {
		return nil, err
	}
	capacity := report.Capacity.PaymentsPerSecond
	if capacity == 0 {
		return nil, fmt.Errorf("no payment committed in the capacity phase of %v", options.PhaseDuration)
	}

	if report.Overload, err = r.runPhase(ctx, "overload", workload.RunOptions{Rate: options.Factor * capacity}, nil); err != nil {
		return nil, err
	}
	report.GoodputRatio = roundFigure(report.Overload.GoodputPerSecond / capacity)
	normalLoad := workload.RunOptions{Rate: normalLoadFactor * capacity}
	if report.Recovery, err = r.runPhase(ctx, "recovery", normalLoad, report.measureRecovery); err != nil {
		return nil, err
	}

	floodStore, err := h.connectStore(ctx, rebuildEnabled)
	if err != nil {
		return nil, err
	}
	report.Flood, err = r.runPhase(ctx, "status flood", normalLoad, func(ctx context.Context, _ *paymentLoad) {
		report.StatusQueriesPerSecond = r.floodStatusQueries(ctx, floodStore.client)
	})
	if err != nil {
		return nil, err
	}
	r.memory.stopSampling()
	r.stopTasks()
	report.MemoryFigures = report.Flood.MemoryFigures
	report.Summary, _ = h.finishMeasurement()
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

// runPhase applies a load for PhaseDuration, with observe running beside it. The
// payments still in flight at the end continue into the next phase.
func (r *overloadRun) runPhase(ctx context.Context, name string, options workload.RunOptions, observe func(context.Context, *paymentLoad)) (phase OverloadPhase, err error) {
	phaseCtx, cancel := context.WithTimeout(ctx, r.options.PhaseDuration)
	defer cancel()
	load := r.startStandardPayments(phaseCtx, r.data, r.store, options)
	if observe != nil {
		observe(phaseCtx, load)
	}
	<-phaseCtx.Done()
	phase.PaymentFigures = load.total.getFigures()
	phase.OfferedPerSecond = roundFigure(float64(load.stream.GetReceipt().IssuedCount) / r.options.PhaseDuration.Seconds())
	r.logProgress("%s: offered %.0f/s, goodput %.0f/s, %d shed", name, phase.OfferedPerSecond, phase.GoodputPerSecond, phase.Shed)
	phase.MemoryFigures, err = r.memory.getPeak()
	return phase, cmp.Or(ctx.Err(), err)
}

func (r *OverloadReport) measureRecovery(ctx context.Context, load *paymentLoad) {
	for !r.Recovered && wait.Sleep(ctx, recoveryWindow) == nil {
		window := load.finishInterval()
		if window.Committed > 0 && window.Failed == 0 && window.Latency.P99 <= convertToMilliseconds(recoveredLatency) {
			r.Recovered, r.RecoveryMilliseconds = true, convertToMilliseconds(time.Since(load.total.startTime))
		}
	}
}

// floodStatusQueries returns the answers per second until ctx is done. Each query
// names a new transaction, so that the home partition must log a refusal.
func (r *overloadRun) floodStatusQueries(ctx context.Context, database *client.Client) float64 {
	var answerCount atomic.Int64
	var group sync.WaitGroup
	startTime := time.Now()
	for range r.options.FloodConcurrency {
		group.Go(func() {
			for ctx.Err() == nil {
				home := r.partitions[rand.IntN(len(r.partitions))]
				if _, err := database.GetStatus(ctx, api.NewTransactionID(time.Now().UnixNano(), rand.Uint64(), home.id)); err == nil {
					answerCount.Add(1)
				}
			}
		})
	}
	group.Wait()
	return roundFigure(float64(answerCount.Load()) / time.Since(startTime).Seconds())
}
