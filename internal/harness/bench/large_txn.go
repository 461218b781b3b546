package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// LargeTxnOptions configures RunLargeTxn.
type LargeTxnOptions struct {
	BackgroundOptions
	// Megabytes is the size of each of Concurrency transactions.
	Megabytes   int
	Concurrency int
	// CleanupDuration is how long payments are observed after a commit or rollback.
	CleanupDuration time.Duration
}

// LargeTxnPhase describes the small payments during one phase.
type LargeTxnPhase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	PaymentFigures
	// MemoryFigures is the peak up to the end of the phase.
	MemoryFigures
	DirectoryMegabytes float64 `json:"directory_mb,omitempty"`
}

// LargeTxnReport is the result of RunLargeTxn.
type LargeTxnReport struct {
	Summary
	SwitchFigures
	MemoryFigures
	LargeTxnBytes     int    `json:"large_txn_bytes"`
	LargeTxnCommitted bool   `json:"large_txn_committed"`
	LargeTxnError     string `json:"large_txn_error,omitempty"`
	// WriteMegabytesPerSecond is the sum over the concurrent transactions.
	WriteMegabytesPerSecond float64         `json:"write_mb_per_second"`
	Phases                  []LargeTxnPhase `json:"phases"`
}

// largeTxnRun is the state of one RunLargeTxn.
type largeTxnRun struct {
	*Harness
	options    LargeTxnOptions
	report     LargeTxnReport
	target     partition
	client     *client.Client
	background *paymentLoad
	memory     *memoryMonitor
	// transactions are those that the phases act on.
	transactions []*largeTransaction
}

// RunLargeTxn streams large transactions into one partition, switches its leader
// at three points, commits them, and then streams and rolls back as many again.
func RunLargeTxn(ctx context.Context, h *Harness, options LargeTxnOptions) (*LargeTxnReport, error) {
	largeClient, err := h.connectMeasuredClient(ctx, rebuildDisabled)
	if err != nil {
		return nil, err
	}
	// The busiest payees and the first periodic switches of a concurrent payments run are in the first partitions.
	r := &largeTxnRun{Harness: h, options: options, target: h.partitions[len(h.partitions)-1], client: largeClient}
	if r.background, err = h.startBackground(ctx, []partition{r.target}, options.BackgroundOptions, rebuildDisabled); err != nil {
		return nil, err
	}
	if r.memory, err = h.startMemoryMonitor(ctx, r.target.replicas); err != nil {
		return nil, err
	}
	committed := r.beginTransactions("commit")
	if err := r.runCommitPhases(ctx); err != nil {
		return nil, err
	}
	rolledBack := r.beginTransactions("rollback")
	if err := r.runRollbackPhases(ctx); err != nil {
		return nil, err
	}
	r.memory.stopSampling()
	r.background.stopPayments()

	report := &r.report
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	report.LargeTxnBytes = options.Megabytes * bytesPerMegabyte
	report.LargeTxnCommitted = !slices.ContainsFunc(committed, func(t *largeTransaction) bool { return !t.isCommitted })
	h.verifyDataSets(ctx, &report.Summary)
	for _, transaction := range slices.Concat(committed, rolledBack) {
		if transaction.err != nil && report.LargeTxnError == "" {
			report.LargeTxnError = transaction.err.Error()
		}
		report.recordVerification(transaction.verifyOutcome(ctx, h.maintenanceClient))
	}
	return report, nil
}

func (r *largeTxnRun) beginTransactions(label string) []*largeTransaction {
	r.transactions = make([]*largeTransaction, r.options.Concurrency)
	for index := range r.transactions {
		prefix := fmt.Appendf(r.target.formatPrefix(r.name), "large/%s/%d/", label, index)
		r.transactions[index] = beginLargeTransaction(r.client, prefix, r.options.Megabytes*bytesPerMegabyte)
	}
	return r.transactions
}

type largeStep func(*largeTransaction, context.Context) error

// runStep applies step concurrently to the transactions that have not failed.
func (r *largeTxnRun) runStep(ctx context.Context, step largeStep) {
	var group sync.WaitGroup
	for _, transaction := range r.transactions {
		if transaction.err == nil {
			group.Go(func() {
				if transaction.err = step(transaction, ctx); transaction.err != nil {
					transaction.txn.Rollback()
				}
			})
		}
	}
	group.Wait()
}

// runStepDuringSwitch starts step at the same time as a leader transfer.
func (r *largeTxnRun) runStepDuringSwitch(ctx context.Context, step largeStep) error {
	var group sync.WaitGroup
	defer group.Wait()
	return r.switchLeader(ctx, r.target, func() { group.Go(func() { r.runStep(ctx, step) }) })
}

// runPhases records the small payments and the memory during each phase.
func (r *largeTxnRun) runPhases(ctx context.Context, phases []largePhase) error {
	for _, phase := range phases {
		startTime := time.Now()
		phaseErr := phase.run()
		result := LargeTxnPhase{Name: phase.name, Seconds: roundFigure(time.Since(startTime).Seconds()), PaymentFigures: r.background.finishInterval()}
		var memoryErr error
		result.MemoryFigures, memoryErr = r.memory.getPeak()
		if err := cmp.Or(ctx.Err(), phaseErr, memoryErr); err != nil {
			return fmt.Errorf("phase %s: %w", phase.name, err)
		}
		result.DirectoryMegabytes = convertToMegabytes(r.measureDirectoryBytes())
		r.logProgress("%s: %.1f s, slowest small commit %.1f ms, extra memory %.0f MB", result.Name, result.Seconds, result.Latency.Max, result.ExtraMegabytes)
		r.report.Phases, r.report.MemoryFigures = append(r.report.Phases, result), result.MemoryFigures
	}
	return nil
}

type largePhase struct {
	name string
	run  func() error
}

func (r *largeTxnRun) runCommitPhases(ctx context.Context) error {
	return r.runPhases(ctx, []largePhase{
		{"write", func() error { return r.writeAcrossSwitch(ctx) }},
		{"idle", func() error { return r.switchLeader(ctx, r.target, nil) }},
		{"read", func() error { r.runStep(ctx, (*largeTransaction).checkVisibility); return nil }},
		{"commit", func() error { return r.runStepDuringSwitch(ctx, (*largeTransaction).commitRows) }},
		{"cleanup", func() error { return wait.Sleep(ctx, r.options.CleanupDuration) }},
	})
}

func (r *largeTxnRun) writeAcrossSwitch(ctx context.Context) error {
	startTime := time.Now()
	r.runStep(ctx, (*largeTransaction).writeFirstHalf)
	err := r.runStepDuringSwitch(ctx, (*largeTransaction).writeRemainder)
	writtenBytes := 0
	for _, transaction := range r.transactions {
		writtenBytes += transaction.writtenRowCount * largeValueBytes
	}
	r.report.WriteMegabytesPerSecond = roundFigure(float64(writtenBytes) / bytesPerMegabyte / time.Since(startTime).Seconds())
	return err
}

func (r *largeTxnRun) runRollbackPhases(ctx context.Context) error {
	return r.runPhases(ctx, []largePhase{
		{"second write", func() error { r.runStep(ctx, (*largeTransaction).writeRemainder); return nil }},
		{"rollback", func() error {
			for _, transaction := range r.transactions {
				transaction.txn.Rollback()
			}
			return wait.Sleep(ctx, r.options.CleanupDuration)
		}},
	})
}
