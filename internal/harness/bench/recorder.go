package bench

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// goodputDeadline is the latency above which a commit does not count as
// goodput. It is the product's limit for the slowest commit of a drain.
const goodputDeadline = time.Second

// lateArrivalDelay is the delay in the driver above which an arrival counts as late.
const lateArrivalDelay = 10 * time.Millisecond

// PaymentFigures describes the payments that ended in a period.
type PaymentFigures struct {
	Committed int64 `json:"committed"`
	// Failed includes Unknown, Shed and Refused.
	Failed  int64 `json:"failed"`
	Unknown int64 `json:"unknown"`
	Shed    int64 `json:"shed"`
	// Refused counts the arrivals that ended with workload.ErrRefused.
	Refused      int64 `json:"refused"`
	LateArrivals int64 `json:"late_arrivals"`
	// ArrivalDelayMaxMilliseconds covers the late arrivals.
	ArrivalDelayMaxMilliseconds float64 `json:"arrival_delay_max_ms"`
	// SubmittedPerSecond counts the payments that reached the client library.
	SubmittedPerSecond float64 `json:"submitted_per_second"`
	FirstError         string  `json:"first_error,omitempty"`
	PaymentsPerSecond  float64 `json:"payments_per_second"`
	GoodputPerSecond   float64 `json:"goodput_per_second"`
	// Latency covers the committed payments.
	Latency workload.LatencySummary `json:"latency"`
}

// recorder accumulates samples from its creation. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	latency   *workload.Histogram
	// The counts take no mutex, since an overload has ten times as many failures as commits.
	failedCount, unknownCount, shedCount, refusedCount, lateCount, goodputCount atomic.Int64
	maxArrivalDelay                                                             atomic.Int64
	firstError                                                                  atomic.Pointer[string]
	// steps is filled only for the intervals of a paymentLoad.
	steps stepRecorder
}

func newRecorder() *recorder {
	return &recorder{startTime: time.Now(), latency: workload.NewHistogram()}
}

func (r *recorder) recordSample(sample workload.Sample) {
	if delay := int64(sample.ArrivalDelay); sample.ArrivalDelay > lateArrivalDelay {
		r.lateCount.Add(1)
		for previous := r.maxArrivalDelay.Load(); delay > previous && !r.maxArrivalDelay.CompareAndSwap(previous, delay); {
			previous = r.maxArrivalDelay.Load()
		}
	}
	if sample.Err == nil {
		r.latency.RecordDuration(sample.Latency)
		if sample.Latency <= goodputDeadline {
			r.goodputCount.Add(1)
		}
		return
	}
	if r.failedCount.Add(1) == 1 {
		r.firstError.Store(new(sample.Err.Error()))
	}
	switch {
	case errors.Is(sample.Err, workload.ErrRefused):
		r.refusedCount.Add(1)
	case errors.Is(sample.Err, workload.ErrOutcomeUnknown):
		r.unknownCount.Add(1)
	case isOverloaded(sample.Err):
		r.shedCount.Add(1)
	}
}

func isOverloaded(err error) bool {
	_, ok := errors.AsType[*client.OverloadedError](err)
	return ok
}

func (r *recorder) getFigures() PaymentFigures { return r.getFiguresUntil(time.Now()) }

// getFiguresUntil computes the rates over the period that ends at endTime.
func (r *recorder) getFiguresUntil(endTime time.Time) PaymentFigures {
	// Each count is read before the total that includes it.
	getRate := func(count int64) float64 { return roundFigure(float64(count) / endTime.Sub(r.startTime).Seconds()) }
	figures := PaymentFigures{
		Unknown: r.unknownCount.Load(), Shed: r.shedCount.Load(), Refused: r.refusedCount.Load(), Failed: r.failedCount.Load(),
		LateArrivals: r.lateCount.Load(), ArrivalDelayMaxMilliseconds: convertToMilliseconds(time.Duration(r.maxArrivalDelay.Load())),
		GoodputPerSecond: getRate(r.goodputCount.Load()), Latency: r.latency.GetSummary(),
	}
	figures.Committed = figures.Latency.Count
	figures.PaymentsPerSecond = getRate(figures.Committed)
	figures.SubmittedPerSecond = getRate(figures.Committed + figures.Failed - figures.Refused)
	if text := r.firstError.Load(); text != nil {
		figures.FirstError = *text
	}
	return figures
}

// paymentLoad is a stream of payments that runs in the background.
type paymentLoad struct {
	stream *workload.Stream
	store  workload.Store
	// rate is 0 for a closed loop.
	rate  float64
	total *recorder
	// stopRunner ends the arrivals and waits for the payments in flight.
	stopRunner func()

	mutex    sync.RWMutex
	interval *recorder
}

// startPayments runs a new stream on data until stopPayments or Harness.Close.
func (h *Harness) startPayments(ctx context.Context, data *dataSet, store workload.Store, specification workload.Specification, options workload.RunOptions) *paymentLoad {
	load := &paymentLoad{stream: data.addStream(specification), store: store, rate: options.Rate, total: newRecorder(), interval: newRecorder()}
	recordForCaller := options.RecordSample
	options.RecordSample = func(sample workload.Sample) {
		if recordForCaller != nil {
			recordForCaller(sample)
		}
		h.recordSample(data, sample)
		load.total.recordSample(sample)
		load.mutex.RLock()
		defer load.mutex.RUnlock()
		load.interval.recordSample(sample)
		load.interval.steps.recordSample(sample)
	}
	load.stopRunner = h.startTask(ctx, func(ctx context.Context) { h.runWorkload(ctx, store, load.stream, options) })
	return load
}

// startStandardPayments is startPayments for the standard payment.
func (h *Harness) startStandardPayments(ctx context.Context, data *dataSet, store workload.Store, options workload.RunOptions) *paymentLoad {
	return h.startPayments(ctx, data, store, workload.NewSpecification(workload.PatternZipf, StandardCrossPartitionFraction), options)
}

// finishInterval returns the figures since the previous call or the start.
func (l *paymentLoad) finishInterval() PaymentFigures {
	return l.replaceIntervalRecorder().getFigures()
}

// replaceIntervalRecorder begins an interval, and returns the samples of the previous one.
func (l *paymentLoad) replaceIntervalRecorder() *recorder {
	next := newRecorder()
	l.mutex.Lock()
	finished := l.interval
	l.interval = next
	l.mutex.Unlock()
	return finished
}

func (l *paymentLoad) stopPayments() PaymentFigures {
	l.stopRunner()
	return l.total.getFigures()
}

// recordSample adds a payment on data to the figures of the whole benchmark.
func (h *Harness) recordSample(data *dataSet, sample workload.Sample) {
	h.payments.recordSample(sample)
	payerID, payeeID := data.getPartitionID(sample.Payer), data.getPartitionID(sample.Payee)
	switch {
	case sample.Err != nil || !h.switches.hasSwitchSince(sample.ArrivalTime.Add(-successorPeriod), payerID, payeeID):
	case h.switches.hasSwitchSince(sample.ArrivalTime, payerID, payeeID):
		h.switches.paymentLatency.RecordDuration(sample.Latency)
	default:
		h.switches.successorLatency.RecordDuration(sample.Latency)
	}
}
