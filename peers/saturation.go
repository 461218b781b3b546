package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// warmUpDivisor sets the unmeasured start of a closed loop, in which connections
// open and statements are prepared, to that fraction of the measured duration.
const warmUpDivisor = 4

// saturationResult describes one closed loop.
type saturationResult struct {
	Concurrency           int                     `json:"concurrency"`
	PaymentsPerSecond     float64                 `json:"payments_per_second"`
	PaymentsPerCoreSecond float64                 `json:"payments_per_core_second"`
	ServerCores           float64                 `json:"server_cores"`
	DriverCores           float64                 `json:"driver_cores"`
	Latency               workload.LatencySummary `json:"latency"`
}

func (r *run) sweepConcurrencies(ctx context.Context) (sweep []saturationResult, err error) {
	for _, concurrency := range r.Concurrencies {
		result, err := r.measureSaturation(ctx, concurrency)
		if err != nil {
			return sweep, err
		}
		logProgress("%d clients: %.0f payments/s, %.0f per core-second, p99 %.1f ms, %.1f server cores, %.1f driver cores",
			concurrency, result.PaymentsPerSecond, result.PaymentsPerCoreSecond, result.Latency.P99, result.ServerCores, result.DriverCores)
		sweep = append(sweep, result)
	}
	return sweep, nil
}

func (r *run) measureSaturation(ctx context.Context, concurrency int) (saturationResult, error) {
	var isMeasuring atomic.Bool
	latency := workload.NewHistogram()
	defer r.startPayments(ctx, r.accounts.addStream(workload.PatternZipf), workload.RunOptions{
		Concurrency: concurrency,
		RecordSample: func(sample workload.Sample) {
			if isMeasuring.Load() {
				latency.RecordDuration(sample.Latency)
			}
		},
	})()
	if err := wait.Sleep(ctx, r.Duration/warmUpDivisor); err != nil {
		return saturationResult{}, err
	}
	serverStart, driverStart, err := measureCPUSeconds(r.system.listPIDs())
	if err != nil {
		return saturationResult{}, err
	}
	startTime := time.Now()
	isMeasuring.Store(true)
	if err := wait.Sleep(ctx, r.Duration); err != nil {
		return saturationResult{}, err
	}
	serverEnd, driverEnd, err := measureCPUSeconds(r.system.listPIDs())
	if err != nil {
		return saturationResult{}, err
	}
	summary, seconds := latency.GetSummary(), time.Since(startTime).Seconds()
	if summary.Count == 0 || serverEnd <= serverStart {
		return saturationResult{}, fmt.Errorf("%d payments used %.2f server CPU seconds in %v, expected both to be positive",
			summary.Count, serverEnd-serverStart, r.Duration)
	}
	return saturationResult{
		Concurrency:           concurrency,
		PaymentsPerSecond:     float64(summary.Count) / seconds,
		PaymentsPerCoreSecond: float64(summary.Count) / (serverEnd - serverStart),
		ServerCores:           (serverEnd - serverStart) / seconds,
		DriverCores:           (driverEnd - driverStart) / seconds,
		Latency:               summary,
	}, nil
}
