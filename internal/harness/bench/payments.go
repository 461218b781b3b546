package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// The phases of RunPayments.
const (
	PhaseLoad   = "load"
	PhaseRun    = "run"
	PhaseVerify = "verify"
)

// PaymentKind selects a variant of the standard payment.
type PaymentKind struct {
	CrossPartitionFraction float64
	IsOneShot              bool
	HasUniformPayees       bool
	// HotPayeeRate replaces that of the standard payment, unless it is 0.
	HotPayeeRate float64
}

// Validate reports a fraction above 1.
func (k PaymentKind) Validate() error {
	if k.CrossPartitionFraction > 1 {
		return fmt.Errorf("cross-partition fraction is %g, expected 0 to 1", k.CrossPartitionFraction)
	}
	return nil
}

func (k PaymentKind) newSpecification() workload.Specification {
	specification := workload.NewSpecification(workload.PatternZipf, k.CrossPartitionFraction)
	specification.HotPayeeRate = k.HotPayeeRate
	if k.HasUniformPayees {
		specification.Pattern = workload.PatternUniform
	}
	return specification
}

// PaymentsOptions configures RunPayments.
type PaymentsOptions struct {
	PaymentKind
	AccountCount int
	// OldRowsPerAccount is that of workload.Layout.
	OldRowsPerAccount int
	// Rate is in payments per second. With 0, Concurrency workers saturate.
	Rate           float64
	Concurrency    int
	Duration       time.Duration
	SwitchInterval time.Duration
	// LoadFraction and CapacityDuration replace Rate, as in BackgroundOptions.
	LoadFraction     float64
	CapacityDuration time.Duration
	// DrainInterval is the time between the starts of two drains, or 0 for none. It excludes SwitchInterval.
	DrainInterval time.Duration

	// SeriesInterval is the period of the time series, or 0 for none.
	SeriesInterval time.Duration
	// ReportInterval, if not nil, receives each point of the series.
	ReportInterval func(Interval)

	// DataSet names accounts that several processes share. If it is empty, the
	// accounts are private to the call.
	DataSet string
	Phases  []string
	Shard   workload.Shard
	// StartTime delays the run phase, unless it is zero.
	StartTime time.Time
	// IsColdStart leaves dials and route lookups to the measured payments.
	IsColdStart bool
	// HasFeed reads a feed of all keys during the run, and keeps all rows in memory to check it.
	HasFeed bool
}

// Validate reports contradictory options.
func (o PaymentsOptions) Validate() error {
	allPhases := []string{PhaseLoad, PhaseRun, PhaseVerify}
	switch {
	case o.DataSet == "" && (o.Shard.Count > 1 || !slices.Contains(o.Phases, PhaseLoad)):
		return errors.New("several shards, or a run without the load phase, require a data set name")
	case o.DataSet != "" && o.LoadFraction > 0:
		return errors.New("a load fraction requires private accounts, not a data set name")
	}
	return cmp.Or(o.Shard.Validate(), o.PaymentKind.Validate(), checkChoices("phase", o.Phases, allPhases))
}

// PaymentsReport is the result of RunPayments.
type PaymentsReport struct {
	Summary
	SwitchFigures
	DrainFigures
	AbortFigures
	SetupFigures
	FeedFigures
	ServerCPUSeconds float64 `json:"server_cpu_seconds"`
	// The next two figures are absent if other shards share the servers.
	PaymentsPerCoreSecond     float64 `json:"payments_per_core_second,omitempty"`
	CPUMillisecondsPerPayment float64 `json:"cpu_ms_per_payment,omitempty"`
	MemoryMegabytes           float64 `json:"memory_mb"`
	// DiskBytesPerPayment sums all nodes, and is also absent if other shards share them.
	DiskBytesPerPayment             float64 `json:"disk_bytes_per_payment,omitempty"`
	ClientCPUMillisecondsPerPayment float64 `json:"client_cpu_ms_per_payment,omitempty"`
	// StatusError explains absent server figures.
	StatusError string      `json:"status_error,omitempty"`
	Series      []Interval  `json:"series,omitempty"`
	Histograms  *Histograms `json:"histograms,omitempty"`
}

// RunPayments measures the standard payment, optionally while leaders move.
func RunPayments(ctx context.Context, h *Harness, options PaymentsOptions) (*PaymentsReport, error) {
	name := cmp.Or(options.DataSet, h.name)
	data, err := h.preparePaymentsDataSet(ctx, name, options)
	if err != nil {
		return nil, err
	}
	report := &PaymentsReport{}
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	if slices.Contains(options.Phases, PhaseRun) {
		if err := h.runSharedStream(ctx, data, options, report); err != nil {
			return nil, err
		}
	}
	if slices.Contains(options.Phases, PhaseVerify) {
		receipts := data.listReceipts()
		if options.DataSet != "" {
			if receipts, err = h.waitForReceipts(ctx, name); err != nil {
				return nil, err
			}
		}
		h.logProgress("verifying balances and ledger")
		h.verifyReceipts(ctx, &report.Summary, data, options.Shard, receipts)
	}
	return report, nil
}

func (h *Harness) preparePaymentsDataSet(ctx context.Context, name string, options PaymentsOptions) (*dataSet, error) {
	if options.DataSet == "" {
		return h.loadDataSetWithLedger(ctx, h.partitions, options.AccountCount, options.OldRowsPerAccount)
	}
	if !slices.Contains(options.Phases, PhaseLoad) {
		return h.openDataSet(ctx, name)
	}
	if err := h.createManifest(ctx, name, options.AccountCount, options.OldRowsPerAccount); err != nil {
		return nil, fmt.Errorf("create data set %q: %w", name, err)
	}
	data, err := h.openDataSet(ctx, name)
	if err != nil {
		return nil, err
	}
	return data, h.loadAccounts(ctx, data, options.Shard)
}

// runSharedStream is measurePayments with the records that a named data set needs.
func (h *Harness) runSharedStream(ctx context.Context, data *dataSet, options PaymentsOptions, report *PaymentsReport) (err error) {
	payments, err := h.connectColdStore(ctx, rebuildPolicy(options.SwitchInterval == 0 && options.DrainInterval == 0))
	if err != nil {
		return err
	}
	payments.isOneShot = options.IsOneShot
	if !options.IsColdStart {
		report.measurePreload(ctx, append(slices.Clip(payments.clients), h.probeClient))
	}
	if options.LoadFraction > 0 {
		capacityStore := payments
		if options.IsColdStart {
			if capacityStore, err = h.connectStore(ctx, rebuildEnabled); err != nil {
				return err
			}
			capacityStore.isOneShot = options.IsOneShot
		}
		if options.Rate, err = h.deriveRate(ctx, data, capacityStore, options.newSpecification(), options.LoadFraction, options.CapacityDuration); err != nil {
			return err
		}
	}
	specification := options.newSpecification()
	if options.DataSet == "" {
		return h.measurePayments(ctx, data, payments, specification, options, report)
	}
	if err := h.storeStreamRecord(ctx, options.DataSet, specification.StreamID, streamRecord{}); err != nil {
		return err
	}
	runErr := h.measurePayments(ctx, data, payments, specification, options, report)

	// An interrupted run stores its receipt too, so the data set stays verifiable.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), operationTimeout)
	defer cancel()
	receipt := workload.Receipt{Specification: specification}
	if receipts := data.listReceipts(); len(receipts) > 0 {
		receipt = receipts[0]
	}
	return errors.Join(runErr, h.storeStreamRecord(ctx, options.DataSet, specification.StreamID, streamRecord{&receipt}))
}

func (h *Harness) measurePayments(ctx context.Context, data *dataSet, payments store, specification workload.Specification, options PaymentsOptions, report *PaymentsReport) (err error) {
	if options.HasFeed {
		var finishFeed func() error
		if finishFeed, err = h.followFeed(ctx, feedcheck.Source{}, &report.FeedFigures, func(time.Duration) {}); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, finishFeed()) }()
	}
	payments.tracer = &abortTracer{harness: h}
	before, err := h.waitForStart(ctx, options.StartTime)
	if err != nil {
		return err
	}

	h.logProgress("running payments for %v", options.Duration)
	h.startMeasurement()
	startClientSeconds := getClientCPUSeconds()
	if !options.StartTime.IsZero() {
		report.StartDelayMilliseconds = convertToMilliseconds(time.Since(options.StartTime))
	}
	load := h.startPayments(ctx, data, payments, specification,
		workload.RunOptions{Rate: options.Rate, Concurrency: options.Concurrency, ProcessCount: options.Shard.Count})
	stopSeries := h.startTask(ctx, func(ctx context.Context) { report.Series = h.recordSeries(ctx, load, before, options) })
	if endTime := time.Now().Add(options.Duration); options.DrainInterval > 0 {
		err = h.drainPeriodically(ctx, options.DrainInterval, endTime, &report.DrainFigures)
	} else {
		err = h.switchPeriodically(ctx, data.partitions, options.Shard, options.SwitchInterval, endTime)
	}
	load.stopPayments()
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	report.ClientCPUMillisecondsPerPayment = roundFigure(1000 * (getClientCPUSeconds() - startClientSeconds) / max(float64(report.Committed), 1))
	stopSeries()
	report.AbortFigures = payments.tracer.waitForFigures()
	report.SwitchAborts -= report.FailoverAborts
	if err != nil {
		return err
	}
	report.Histograms = &Histograms{h.payments.latency, h.switches.paymentLatency, h.switches.pauses, h.switches.successorLatency}

	// A node that failed during the run costs the server figures, not the result.
	after, err := h.fetchClusterStatus(ctx)
	if err != nil {
		report.StatusError = err.Error()
		return nil
	}
	report.MemoryMegabytes = convertToMegabytes(after.getMaxResidentBytes())
	cpuSeconds, writtenBytes, err := after.getUsageSince(before)
	if err != nil {
		report.StatusError = err.Error()
		return nil
	}
	report.ServerCPUSeconds = roundFigure(cpuSeconds)
	if options.Shard.Count == 1 {
		report.computeEfficiency()
		report.DiskBytesPerPayment = roundFigure(float64(writtenBytes) / max(float64(report.Committed), 1))
	}
	return nil
}

func (r *PaymentsReport) computeEfficiency() {
	if r.ServerCPUSeconds > 0 && r.Committed > 0 {
		r.PaymentsPerCoreSecond = roundFigure(float64(r.Committed) / r.ServerCPUSeconds)
		r.CPUMillisecondsPerPayment = roundFigure(1000 * r.ServerCPUSeconds / float64(r.Committed))
	}
}

func selectShard(partitions []partition, shard workload.Shard) (selected []partition) {
	for index, partition := range partitions {
		if shard.Contains(index) {
			selected = append(selected, partition)
		}
	}
	return selected
}
