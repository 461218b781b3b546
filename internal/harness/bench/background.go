package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// BackgroundOptions configures the standard payments that accompany a benchmark.
type BackgroundOptions struct {
	AccountCount int
	// BackgroundRate is in payments per second, and positive.
	BackgroundRate float64
	// LoadFraction, unless it is 0, replaces BackgroundRate by that fraction of the
	// rate that saturating payments reach in CapacityDuration.
	LoadFraction     float64
	CapacityDuration time.Duration
	// UsesRemainingCapacity measures that rate while the node with the most leaders is down.
	UsesRemainingCapacity bool
	// HotPayeeRate replaces that of the standard payment, unless it is 0.
	HotPayeeRate float64

	// recordSample, if not nil, also receives each background payment.
	recordSample func(workload.Sample)
}

// LoadFigures is set if the background rate was derived from the capacity.
type LoadFigures struct {
	CapacityPerSecond float64 `json:"capacity_per_second,omitempty"`
	OfferedPerSecond  float64 `json:"background_per_second,omitempty"`
}

func (o BackgroundOptions) newSpecification() workload.Specification {
	specification := workload.NewSpecification(workload.PatternZipf, StandardCrossPartitionFraction)
	specification.HotPayeeRate = o.HotPayeeRate
	return specification
}

// startBackground loads accounts, then starts the measurement and the
// background payments.
func (h *Harness) startBackground(ctx context.Context, partitions []partition, options BackgroundOptions, rebuild rebuildPolicy) (*paymentLoad, error) {
	start, err := h.prepareBackground(ctx, partitions, options, rebuild)
	if err != nil {
		return nil, err
	}
	return start(), nil
}

// prepareBackground does the setup of startBackground, and returns the rest, which takes no time.
func (h *Harness) prepareBackground(ctx context.Context, partitions []partition, options BackgroundOptions, rebuild rebuildPolicy) (start func() *paymentLoad, err error) {
	data, err := h.loadDataSet(ctx, partitions, options.AccountCount)
	if err != nil {
		return nil, err
	}
	payments, err := h.connectStore(ctx, rebuild)
	if err != nil {
		return nil, err
	}
	rate := options.BackgroundRate
	if options.LoadFraction > 0 {
		measureRate := func() (err error) {
			rate, err = h.deriveRate(ctx, data, payments, options.newSpecification(), options.LoadFraction, options.CapacityDuration)
			return err
		}
		if options.UsesRemainingCapacity {
			err = h.runWithoutBusiestNode(ctx, payments, measureRate)
		} else {
			err = measureRate()
		}
		if err != nil {
			return nil, err
		}
	}
	return func() *paymentLoad {
		h.startMeasurement()
		return h.startPayments(ctx, data, payments, options.newSpecification(), workload.RunOptions{Rate: rate, RecordSample: options.recordSample})
	}, nil
}

// deriveRate returns loadFraction of the payments per second that a closed loop reaches in
// duration. The clients' counters until then are not reported.
func (h *Harness) deriveRate(ctx context.Context, data *dataSet, payments workload.Store, specification workload.Specification, loadFraction float64, duration time.Duration) (float64, error) {
	h.logProgress("measuring the capacity for %v", duration)
	load := h.startPayments(ctx, data, payments, specification, workload.RunOptions{Concurrency: saturationConcurrency})
	defer func() {
		load.stopPayments()
		h.capacityFigures = h.sumClientFigures()
	}()
	if err := wait.Sleep(ctx, duration); err != nil {
		return 0, err
	}
	capacity := load.total.getFigures().PaymentsPerSecond
	if capacity == 0 {
		return 0, fmt.Errorf("no payment committed in the capacity phase of %v", duration)
	}
	h.load = LoadFigures{CapacityPerSecond: capacity, OfferedPerSecond: roundFigure(loadFraction * capacity)}
	h.logProgress("the capacity is %.0f payments/s; offering %.0f/s", capacity, h.load.OfferedPerSecond)
	return h.load.OfferedPerSecond, nil
}
