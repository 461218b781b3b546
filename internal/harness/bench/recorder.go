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

// PaymentFigures describes the payments that ended in a period.
type PaymentFigures struct {
	Committed int64 `json:"committed"`
	// Failed includes Unknown and Shed.
	Failed            int64   `json:"failed"`
	Unknown           int64   `json:"unknown"`
	Shed              int64   `json:"shed"`
	FirstError        string  `json:"first_error,omitempty"`
	PaymentsPerSecond float64 `json:"payments_per_second"`
	GoodputPerSecond  float64 `json:"goodput_per_second"`
	// Latency covers the committed payments.
	Latency workload.LatencySummary `json:"latency"`
}

// recorder accumulates samples from its creation. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	latency   *workload.Histogram
	// laterShedCount counts the shed payments after the first failure. They take no mutex, since
	// an overload has ten times as many of them as of commits.
	laterShedCount atomic.Int64
	hasFailure     atomic.Bool

	mutex        sync.Mutex
	figures      PaymentFigures
	goodputCount int64
}

func newRecorder() *recorder {
	return &recorder{startTime: time.Now(), latency: workload.NewHistogram()}
}

func (r *recorder) recordSample(sample workload.Sample) {
	if r.hasFailure.Load() && isOverloaded(sample.Err) && !errors.Is(sample.Err, workload.ErrOutcomeUnknown) {
		r.laterShedCount.Add(1)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sample.Err == nil {
		r.figures.Committed++
		r.latency.RecordDuration(sample.Latency)
		if sample.Latency <= goodputDeadline {
			r.goodputCount++
		}
		return
	}
	if r.figures.Failed++; r.figures.Failed == 1 {
		r.figures.FirstError = sample.Err.Error()
		r.hasFailure.Store(true)
	}
	if errors.Is(sample.Err, workload.ErrOutcomeUnknown) {
		r.figures.Unknown++
	} else if isOverloaded(sample.Err) {
		r.figures.Shed++
	}
}

func isOverloaded(err error) bool {
	_, ok := errors.AsType[*client.OverloadedError](err)
	return ok
}

func (r *recorder) getFigures() PaymentFigures { return r.getFiguresUntil(time.Now()) }

// getFiguresUntil computes the rates over the period that ends at endTime.
func (r *recorder) getFiguresUntil(endTime time.Time) PaymentFigures {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	figures, seconds := r.figures, endTime.Sub(r.startTime).Seconds()
	shedCount := r.laterShedCount.Load()
	figures.Failed, figures.Shed = figures.Failed+shedCount, figures.Shed+shedCount
	figures.PaymentsPerSecond = roundFigure(float64(figures.Committed) / seconds)
	figures.GoodputPerSecond = roundFigure(float64(r.goodputCount) / seconds)
	figures.Latency = r.latency.GetSummary()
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
	}
	load.stopRunner = h.startTask(ctx, func(ctx context.Context) { workload.Run(ctx, store, load.stream, options) })
	return load
}

// startStandardPayments is startPayments for the standard payment.
func (h *Harness) startStandardPayments(ctx context.Context, data *dataSet, store workload.Store, options workload.RunOptions) *paymentLoad {
	return h.startPayments(ctx, data, store, workload.NewSpecification(workload.PatternZipf, StandardCrossPartitionFraction), options)
}

// finishInterval returns the figures since the previous call or the start.
func (l *paymentLoad) finishInterval() PaymentFigures {
	next := newRecorder()
	l.mutex.Lock()
	finished := l.interval
	l.interval = next
	l.mutex.Unlock()
	return finished.getFigures()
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
