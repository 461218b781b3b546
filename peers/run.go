package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// dataSet is a set of accounts with all streams that have run on it.
type dataSet struct {
	layout  workload.Layout
	streams []*workload.Stream
}

func (d *dataSet) addStream(pattern workload.Pattern) *workload.Stream {
	stream := workload.NewStream(d.layout, workload.NewSpecification(pattern, bench.StandardCrossPartitionFraction))
	d.streams = append(d.streams, stream)
	return stream
}

// run is the measurement of one system. It is not safe for concurrent use.
type run struct {
	settings
	system   system
	dataSets []*dataSet
	// accounts receives the standard payments.
	accounts    *dataSet
	failedCount atomic.Int64
}

// measureSystem starts a system, fills in result, and removes the system.
func measureSystem(ctx context.Context, definition systemDefinition, settings settings, result *systemResult) (err error) {
	h, err := newHost(settings.ServerCPUs)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			h.printLogs()
		}
		err = errors.Join(err, h.Close())
	}()
	version, err := h.runProgram(definition.executable, "--version")
	if err != nil {
		return err
	}
	result.Version, _, _ = strings.Cut(version, "\n")
	logProgress("%s: starting %s", definition.name, result.Version)
	started, err := definition.start(ctx, h)
	if err != nil {
		return fmt.Errorf("start: %w", err)
	}
	defer func() { err = errors.Join(err, started.Close()) }()
	if len(settings.Concurrencies) == 0 {
		settings.Concurrencies = definition.concurrencies
	}
	return (&run{settings: settings, system: started}).executePhases(ctx, result)
}

func (r *run) executePhases(ctx context.Context, result *systemResult) (err error) {
	logProgress("loading %d accounts", r.AccountCount)
	if r.accounts, err = r.loadDataSet(ctx, partitionCount, r.AccountCount); err != nil {
		return err
	}
	if result.Sweep, err = r.sweepConcurrencies(ctx); err != nil {
		return fmt.Errorf("saturate: %w", err)
	}
	if replicated, ok := r.system.(replicatedSystem); ok {
		if result.Events, err = r.measureEvents(ctx, replicated); err != nil {
			return err
		}
	}
	result.FailedCount = r.failedCount.Load()
	logProgress("verifying balances and ledger")
	for _, data := range r.dataSets {
		var receipts []workload.Receipt
		for _, stream := range data.streams {
			receipts = append(receipts, stream.GetReceipt())
		}
		audit, err := workload.Verify(ctx, r.system, data.layout, workload.AllPartitions, receipts)
		if err != nil {
			return fmt.Errorf("verify: %w", err)
		}
		result.AccountCount += audit.AccountCount
		result.LedgerRowCount += audit.LedgerRowCount
	}
	result.IsVerified = true
	return nil
}

// loadDataSet creates accounts in usedPartitionCount partitions from
// eventPartition on, and registers them for verification.
func (r *run) loadDataSet(ctx context.Context, usedPartitionCount, accountCount int) (*dataSet, error) {
	prefixes := make([][]byte, usedPartitionCount)
	for index := range prefixes {
		prefixes[index] = fmt.Appendf(nil, "%s%d/", formatPartitionKey(eventPartition+index), len(r.dataSets))
	}
	data := &dataSet{layout: workload.NewLayout(prefixes, accountCount)}
	r.dataSets = append(r.dataSets, data)
	return data, workload.Load(ctx, r.system, data.layout, workload.AllPartitions)
}

// startPayments runs stream in the background. options.RecordSample, which may be
// nil, receives the committed payments. stop waits for the payments in flight.
func (r *run) startPayments(ctx context.Context, stream *workload.Stream, options workload.RunOptions) (stop func()) {
	recordCommit := options.RecordSample
	options.RecordSample = func(sample workload.Sample) {
		if sample.Err != nil {
			r.recordFailure(sample.Err)
		} else if recordCommit != nil {
			recordCommit(sample)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { workload.Run(ctx, r.system, stream, options) })
	return func() {
		cancel()
		group.Wait()
	}
}

func (r *run) recordFailure(err error) {
	if r.failedCount.Add(1) == 1 {
		logProgress("first failed payment: %v", err)
	}
}
