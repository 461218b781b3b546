package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// normalLoadFactor is the share of capacity offered after the overload.
	normalLoadFactor = 0.5
	// maxWarmUpDuration bounds the closed loop whose rate selects the hot payees.
	maxWarmUpDuration = time.Second
	// goodputWindow is the period over which the lowest goodput of the overload is measured.
	goodputWindow = 2 * time.Second
	// The driver stands for many application processes. It collects garbage rarely, since each
	// collection scans the stacks of all waiting payments and delays those in progress.
	driverGCPercent   = 800
	driverMemoryBytes = 8 << 30
	// driverBytesPerArrival is the heap that the driver needs for each arrival per second.
	driverBytesPerArrival = 48 << 10
)

// OverloadOptions configures RunOverload.
type OverloadOptions struct {
	PaymentKind
	AccountCount int
	// Concurrency is that of the closed loop that measures capacity.
	Concurrency int
	// Factor is the offered load as a multiple of capacity.
	Factor        float64
	PhaseDuration time.Duration
	// Timeout bounds each payment.
	Timeout time.Duration
	// DrainInterval is the time between the starts of two drains in the overload, or 0 for none.
	DrainInterval time.Duration
	// BurstCount is the number of payments that start at once, or 0.
	BurstCount int
	// FloodConcurrency is the number of status queries kept in flight, or 0.
	FloodConcurrency int
}

// OverloadPhase describes the payments that ended during one phase.
type OverloadPhase struct {
	// OfferedPerSecond is the rate of arrivals, refused ones included.
	OfferedPerSecond float64 `json:"offered_per_second"`
	PaymentFigures
	MemoryFigures
}

// OverloadReport is the result of RunOverload.
type OverloadReport struct {
	Summary
	// MemoryFigures is the peak of all phases.
	MemoryFigures
	DrainFigures
	// GoodputRatio divides the overload's goodput by the capacity.
	GoodputRatio float64 `json:"goodput_ratio"`
	// MinGoodputRatio is the same for the worst goodputWindow.
	MinGoodputRatio float64 `json:"min_goodput_ratio"`
	// RecoveryMilliseconds is absent if the cluster did not recover in its phase.
	RecoveryMilliseconds *float64 `json:"recovery_ms,omitempty"`
	Recovered            bool     `json:"recovered"`
	// UnknownOutcomes includes those that a status query then settled.
	UnknownOutcomes        uint64  `json:"unknown_outcomes"`
	StatusQueriesPerSecond float64 `json:"status_queries_per_second"`

	Capacity OverloadPhase   `json:"capacity"`
	Overload OverloadPhase   `json:"overload"`
	Recovery OverloadPhase   `json:"recovery"`
	Burst    *PaymentFigures `json:"burst,omitempty"`
	Flood    OverloadPhase   `json:"status_flood,omitzero"`
}

// overloadRun is the state of one RunOverload.
type overloadRun struct {
	*Harness
	options OverloadOptions
	data    *dataSet
	store   store
	memory  *memoryMonitor
	// referenceRate selects the hot payees, so that all phases have the same workload.
	referenceRate float64
}

// RunOverload measures capacity, offers a multiple of it and observes the recovery. It
// then starts a burst of payments, and floods the cluster with status queries.
func RunOverload(ctx context.Context, h *Harness, options OverloadOptions) (report *OverloadReport, err error) {
	defer debug.SetGCPercent(debug.SetGCPercent(driverGCPercent))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(driverMemoryBytes))
	r := &overloadRun{Harness: h, options: options}
	if err := r.prepareRun(ctx); err != nil {
		return nil, err
	}
	preallocateHeap(min(int(options.Factor*r.referenceRate)*driverBytesPerArrival, driverMemoryBytes*3/4))
	h.startMeasurement()
	report = &OverloadReport{}
	if report.Capacity, err = r.runPhase(ctx, "capacity", workload.RunOptions{Concurrency: options.Concurrency}, nil); err != nil {
		return nil, err
	}
	capacity := report.Capacity.PaymentsPerSecond
	if capacity == 0 {
		return nil, fmt.Errorf("no payment committed in the capacity phase of %v", options.PhaseDuration)
	}

	var drains errgroup.Group
	if endTime := time.Now().Add(options.PhaseDuration); options.DrainInterval > 0 {
		drains.Go(func() error { return h.drainPeriodically(ctx, options.DrainInterval, endTime, &report.DrainFigures) })
	}
	minGoodput := math.Inf(1)
	observeGoodput := func(ctx context.Context, load *paymentLoad) {
		for endOffset := goodputWindow; endOffset <= options.PhaseDuration; endOffset += goodputWindow {
			_ = wait.SleepUntil(ctx, load.total.startTime.Add(endOffset)) // The last window ends with ctx.
			minGoodput = min(minGoodput, load.finishInterval().GoodputPerSecond)
		}
	}
	if report.Overload, err = r.runPhase(ctx, "overload", workload.RunOptions{Rate: options.Factor * capacity}, observeGoodput); err != nil {
		return nil, cmp.Or(err, drains.Wait())
	}
	report.GoodputRatio = roundFigure(report.Overload.GoodputPerSecond / capacity)
	report.MinGoodputRatio = min(report.GoodputRatio, roundFigure(minGoodput/capacity))
	arrivals := newArrivalSeries(time.Now(), options.PhaseDuration)
	report.Recovery, err = r.runPhase(ctx, "recovery", workload.RunOptions{Rate: normalLoadFactor * capacity, RecordSample: arrivals.recordSample}, nil)
	if err := cmp.Or(err, drains.Wait()); err != nil {
		return nil, err
	}
	if options.BurstCount > 0 {
		report.Burst = new(r.runBurst(ctx))
	}
	if options.FloodConcurrency > 0 {
		floodClient, err := h.connectMeasuredClient(ctx, rebuildEnabled)
		if err != nil {
			return nil, err
		}
		report.Flood, err = r.runPhase(ctx, "status flood", workload.RunOptions{Rate: normalLoadFactor * capacity}, func(ctx context.Context, _ *paymentLoad) {
			report.StatusQueriesPerSecond = r.floodStatusQueries(ctx, floodClient)
		})
		if err != nil {
			return nil, err
		}
	}
	if report.MemoryFigures, err = r.memory.getPeak(); err != nil {
		return nil, err
	}
	r.memory.stopSampling()
	r.stopTasks()
	if recoveryTime, isRecovered := arrivals.findRecoveryTime(); isRecovered {
		report.Recovered, report.RecoveryMilliseconds = true, new(convertToMilliseconds(recoveryTime))
	}
	report.UnknownOutcomes = r.store.countUnknownOutcomes()
	report.Summary, _ = h.finishMeasurement()
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

// preallocateHeap leaves byteCount free and resident bytes in the heap. Otherwise the overload's first
// seconds would measure the driver's page faults, which are slow in a virtual machine.
func preallocateHeap(byteCount int) {
	const chunkBytes = 64 << 20
	chunks := make([][]byte, byteCount/chunkBytes)
	var group sync.WaitGroup
	for index := range chunks {
		group.Go(func() { chunks[index] = bytes.Repeat([]byte{1}, chunkBytes) })
	}
	group.Wait()
	clear(chunks)
	runtime.GC()
}

// prepareRun loads the accounts, connects the clients and measures referenceRate.
func (r *overloadRun) prepareRun(ctx context.Context) (err error) {
	if r.data, err = r.loadDataSet(ctx, r.partitions, r.options.AccountCount); err != nil {
		return err
	}
	if r.store, err = r.connectColdStore(ctx, rebuildEnabled); err != nil {
		return err
	}
	r.store.isOneShot = r.options.IsOneShot
	if err := preloadClients(ctx, r.store.clients); err != nil {
		return err
	}
	load := r.startPayments(ctx, r.data, r.store, r.options.newSpecification(), workload.RunOptions{Concurrency: r.options.Concurrency})
	// The first interval is slow, since it includes the first use of each connection.
	for range 2 {
		if err := wait.Sleep(ctx, min(r.options.PhaseDuration, maxWarmUpDuration)); err != nil {
			return err
		}
		r.referenceRate = load.finishInterval().PaymentsPerSecond
	}
	load.stopPayments()
	r.memory, err = r.startMemoryMonitor(ctx, r.nodeIDs)
	return err
}

func (r *overloadRun) startLoad(ctx context.Context, options workload.RunOptions) *paymentLoad {
	options.ReferenceRate, options.Timeout = r.referenceRate, r.options.Timeout
	return r.startPayments(ctx, r.data, r.store, r.options.newSpecification(), options)
}

// runPhase applies a load for PhaseDuration, with observe running beside it. The
// payments still in flight at the end continue into the next phase.
func (r *overloadRun) runPhase(ctx context.Context, name string, options workload.RunOptions, observe func(context.Context, *paymentLoad)) (phase OverloadPhase, err error) {
	phaseCtx, cancel := context.WithTimeout(ctx, r.options.PhaseDuration)
	defer cancel()
	load := r.startLoad(phaseCtx, options)
	if observe != nil {
		observe(phaseCtx, load)
	}
	<-phaseCtx.Done()
	phase.PaymentFigures = load.total.getFigures()
	submittedCount, seconds := float64(load.stream.GetReceipt().IssuedCount), r.options.PhaseDuration.Seconds()
	phase.SubmittedPerSecond, phase.OfferedPerSecond = roundFigure(submittedCount/seconds), roundFigure((submittedCount+float64(phase.Refused))/seconds)
	r.logProgress("%s: offered %.0f/s, goodput %.0f/s, %d shed, %d refused, %d late", name, phase.OfferedPerSecond, phase.GoodputPerSecond, phase.Shed, phase.Refused, phase.LateArrivals)
	phase.MemoryFigures, err = r.memory.getPeak()
	return phase, cmp.Or(ctx.Err(), err)
}

// runBurst starts BurstCount payments at once, and returns when all have ended.
func (r *overloadRun) runBurst(ctx context.Context) PaymentFigures {
	figures := r.startLoad(ctx, workload.RunOptions{BurstCount: r.options.BurstCount}).stopPayments()
	r.logProgress("burst: %d committed, %d failed, slowest %.0f ms", figures.Committed, figures.Failed, figures.Latency.Max)
	return figures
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
