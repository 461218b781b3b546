package workload

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// DefaultTimeout bounds a payment with its retries. It is far above any
	// failover time, so that a slow payment appears as latency, not as a failure.
	DefaultTimeout = 30 * time.Second
	// maxInFlight bounds the goroutines of an open loop, at about 6 GB. Arrivals
	// beyond it start late, and the delay counts as latency.
	maxInFlight = 1 << 19
	// maxIdleWorkerCount bounds the stacks that the garbage collector scans after a peak.
	maxIdleWorkerCount = 1024
	// maxGeneratorRate is the number of arrivals per second that one goroutine schedules.
	maxGeneratorRate = 50_000
)

// Sample is the result of one payment.
type Sample struct {
	Payment
	// ArrivalTime is when the payment was scheduled to start.
	ArrivalTime time.Time
	// Latency runs from ArrivalTime to the final response, retries included.
	Latency time.Duration
	Err     error
}

// RunOptions configures Run.
type RunOptions struct {
	// Rate is the mean of the Poisson arrivals per second of an open loop. With 0,
	// Concurrency workers run a closed loop.
	Rate        float64
	Concurrency int
	// BurstCount, unless it is 0, replaces both by that many payments that arrive at once.
	BurstCount int
	// ProcessCount is the number of processes that apply this load to the layout.
	// 0 means 1.
	ProcessCount int
	// ReferenceRate, unless it is 0, selects the hot payees in place of the load's own rate.
	ReferenceRate float64
	// Timeout bounds each payment. 0 means DefaultTimeout.
	Timeout time.Duration
	// RecordSample is called concurrently, once per payment.
	RecordSample func(Sample)
}

// Run executes the stream's payments until ctx is done, then waits for those in
// flight, which ctx does not cancel.
func Run(ctx context.Context, store Store, stream *Stream, options RunOptions) {
	r := &runner{RunOptions: options, store: store, stream: stream}
	r.ProcessCount = max(r.ProcessCount, 1)
	r.Timeout = cmp.Or(r.Timeout, DefaultTimeout)
	var group sync.WaitGroup
	defer group.Wait()
	switch {
	case r.BurstCount > 0:
		arrivalTime := time.Now()
		for range r.BurstCount {
			group.Go(func() { r.executePayment(ctx, arrivalTime, 0) })
		}
	case r.Rate > 0:
		generatorCount := int(math.Ceil(r.Rate / maxGeneratorRate))
		for range generatorCount {
			group.Go(func() { r.runOpenLoop(ctx, r.Rate/float64(generatorCount), maxInFlight/generatorCount) })
		}
	default:
		r.runClosedLoop(ctx)
	}
}

type runner struct {
	RunOptions
	store  Store
	stream *Stream
}

// runOpenLoop reuses idle workers, since a new goroutine has to grow its stack.
func (r *runner) runOpenLoop(ctx context.Context, rate float64, maxWorkerCount int) {
	var group sync.WaitGroup
	defer group.Wait()
	arrivalTimes, workers := make(chan time.Time), make(chan struct{}, maxWorkerCount)
	defer close(arrivalTimes)
	var idleCount atomic.Int32
	runWorker := func(arrivalTime time.Time) {
		defer func() { <-workers }()
		for isOpen := true; isOpen; idleCount.Add(-1) {
			r.executePayment(ctx, arrivalTime, r.Rate)
			if isOpen = idleCount.Add(1) <= maxIdleWorkerCount; isOpen {
				arrivalTime, isOpen = <-arrivalTimes
			}
		}
	}
	for arrivalTime := time.Now(); wait.SleepUntil(ctx, arrivalTime) == nil; arrivalTime = arrivalTime.Add(drawInterval(rate)) {
		select {
		case arrivalTimes <- arrivalTime:
			continue
		default:
		}
		select {
		case arrivalTimes <- arrivalTime:
		case workers <- struct{}{}:
			firstTime := arrivalTime
			group.Go(func() { runWorker(firstTime) })
		}
	}
}

func drawInterval(rate float64) time.Duration {
	return time.Duration(rand.ExpFloat64() / rate * float64(time.Second))
}

// runClosedLoop has no configured rate, so it selects hot payees by the mean
// rate since its start.
func (r *runner) runClosedLoop(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	startTime, initialCount := time.Now(), r.stream.issuedCount.Load()
	for range r.Concurrency {
		group.Go(func() {
			for ctx.Err() == nil {
				now := time.Now()
				r.executePayment(ctx, now, float64(r.stream.issuedCount.Load()-initialCount)/now.Sub(startTime).Seconds())
			}
		})
	}
}

func (r *runner) executePayment(ctx context.Context, arrivalTime time.Time, rate float64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Timeout)
	defer cancel()
	request := r.stream.IssueRequest(cmp.Or(r.ReferenceRate, rate*float64(r.ProcessCount)))
	err := r.store.ExecutePayment(ctx, request)
	if err != nil {
		r.stream.RecordFailure(request.Payment, err)
	}
	r.RecordSample(Sample{Payment: request.Payment, ArrivalTime: arrivalTime, Latency: time.Since(arrivalTime), Err: err})
}
