package workload

import (
	"cmp"
	"context"
	"errors"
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
	// DefaultInFlightCount is divided among the clients of an open loop. With many more
	// goroutines, admitted payments wait for the Go scheduler while they hold locks.
	DefaultInFlightCount = 1 << 15
	// maxIdleWorkerCount bounds the stacks that the garbage collector scans after a peak.
	maxIdleWorkerCount = 1024
	// maxGeneratorRate is the number of arrivals per second that one goroutine schedules.
	maxGeneratorRate = 50_000
)

// ErrRefused is the result of an arrival whose client is at its limit of payments in flight.
// Such an arrival is not issued, so its Sample has no Payment.
var ErrRefused = errors.New("arrival refused: the client is at its limit of payments in flight")

// Sample is the result of one arrival.
type Sample struct {
	Payment
	// ArrivalTime is when the payment was scheduled to start.
	ArrivalTime time.Time
	// Latency runs from ArrivalTime to the final response, retries included.
	Latency time.Duration
	// ArrivalDelay is the part of Latency before the driver called the store.
	ArrivalDelay time.Duration
	// LastAttempt is zero if the store does not report it.
	LastAttempt Attempt
	Err         error
}

// RunOptions configures Run.
type RunOptions struct {
	// Rate is the mean of the Poisson arrivals per second of an open loop. With 0,
	// Concurrency workers run a closed loop.
	Rate        float64
	Concurrency int
	// BurstCount, unless it is 0, replaces both by that many payments that arrive at once.
	BurstCount int
	// ClientCount is the number of simulated clients, which get the arrivals in turn. 0 means 1.
	ClientCount int
	// ClientInFlightLimit bounds each client's payments in flight in an open loop.
	// 0 means the client's share of DefaultInFlightCount.
	ClientInFlightLimit int
	// ProcessCount is the number of processes that apply this load to the layout.
	// 0 means 1.
	ProcessCount int
	// ReferenceRate, unless it is 0, selects the hot payees in place of the load's own rate.
	ReferenceRate float64
	// Timeout bounds each payment. 0 means DefaultTimeout.
	Timeout time.Duration
	// RecordSample is called concurrently, once per arrival.
	RecordSample func(Sample)
}

// Run executes the stream's payments until ctx is done, then waits for those in
// flight, which ctx does not cancel.
func Run(ctx context.Context, store Store, stream *Stream, options RunOptions) {
	r := &runner{RunOptions: options, store: store, stream: stream}
	r.ProcessCount = max(r.ProcessCount, 1)
	r.ClientCount = max(r.ClientCount, 1)
	r.ClientInFlightLimit = cmp.Or(r.ClientInFlightLimit, (DefaultInFlightCount+r.ClientCount-1)/r.ClientCount)
	r.inFlightCounts = make([]atomic.Int64, r.ClientCount)
	r.Timeout = cmp.Or(r.Timeout, DefaultTimeout)
	var group sync.WaitGroup
	defer group.Wait()
	switch {
	case r.BurstCount > 0:
		arrivalTime := time.Now()
		for range r.BurstCount {
			group.Go(func() { r.executePayment(ctx, r.assignClient(arrivalTime), 0) })
		}
	case r.Rate > 0:
		generatorCount := int(math.Ceil(r.Rate / maxGeneratorRate))
		for range generatorCount {
			group.Go(func() { r.runOpenLoop(ctx, r.Rate/float64(generatorCount)) })
		}
	default:
		r.runClosedLoop(ctx)
	}
}

type runner struct {
	RunOptions
	store        Store
	stream       *Stream
	arrivalCount atomic.Int64
	// inFlightCounts holds each client's payments in flight in an open loop.
	inFlightCounts []atomic.Int64
}

type arrival struct {
	time        time.Time
	clientIndex int
}

func (r *runner) assignClient(arrivalTime time.Time) arrival {
	return arrival{arrivalTime, int(r.arrivalCount.Add(1) % int64(r.ClientCount))}
}

// runOpenLoop reuses idle workers, since a new goroutine has to grow its stack.
// A refused arrival needs no worker.
func (r *runner) runOpenLoop(ctx context.Context, rate float64) {
	var group sync.WaitGroup
	defer group.Wait()
	arrivals := make(chan arrival)
	defer close(arrivals)
	var idleCount atomic.Int32
	runWorker := func(next arrival) {
		for isOpen := true; isOpen; idleCount.Add(-1) {
			r.executePayment(ctx, next, r.Rate)
			r.inFlightCounts[next.clientIndex].Add(-1)
			if isOpen = idleCount.Add(1) <= maxIdleWorkerCount; isOpen {
				next, isOpen = <-arrivals
			}
		}
	}
	for arrivalTime := time.Now(); wait.SleepUntil(ctx, arrivalTime) == nil; arrivalTime = arrivalTime.Add(drawInterval(rate)) {
		next := r.assignClient(arrivalTime)
		if count := &r.inFlightCounts[next.clientIndex]; count.Add(1) > int64(r.ClientInFlightLimit) {
			count.Add(-1)
			delay := time.Since(arrivalTime)
			r.RecordSample(Sample{ArrivalTime: arrivalTime, ArrivalDelay: delay, Latency: delay, Err: ErrRefused})
			continue
		}
		select {
		case arrivals <- next:
		default:
			group.Go(func() { runWorker(next) })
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
				r.executePayment(ctx, r.assignClient(now), float64(r.stream.issuedCount.Load()-initialCount)/now.Sub(startTime).Seconds())
			}
		})
	}
}

func (r *runner) executePayment(ctx context.Context, arrival arrival, rate float64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), r.Timeout)
	defer cancel()
	request := r.stream.IssueRequest(cmp.Or(r.ReferenceRate, rate*float64(r.ProcessCount)))
	request.ClientIndex, request.LastAttempt = arrival.clientIndex, &Attempt{}
	delay := time.Since(arrival.time)
	err := r.store.ExecutePayment(ctx, request)
	if err != nil {
		r.stream.RecordFailure(request.Payment, err)
	}
	r.RecordSample(Sample{Payment: request.Payment, ArrivalTime: arrival.time, ArrivalDelay: delay, Latency: time.Since(arrival.time), LastAttempt: *request.LastAttempt, Err: err})
}
