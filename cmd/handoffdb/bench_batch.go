package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newBenchBatchCommand() *cobra.Command {
	var options bench.BatchOptions
	b := newBenchmark("batch", "Run a payroll, scans, a bulk delete and status queries beside payments", localcluster.DefaultPartitionCount, &options, bench.RunBatch)
	b.addBackgroundFlags(&options.BackgroundOptions)
	flags := b.Flags()
	priorityText := flags.String("priority", string(api.PriorityBatch), "priority of the payroll, the scans and the delete: `normal|batch`")
	flags.IntVar(&options.RowCount, "rows", 200_000, "rows of the payroll")
	flags.IntVar(&options.TransactionRowCount, "transaction-rows", 1000, "rows that one transaction writes or deletes")
	flags.IntVar(&options.Concurrency, "concurrency", 8, "transactions of the payroll or the delete in flight")
	flags.DurationVar(&options.PhaseDuration, "duration", 10*time.Second, "length of the control, of the scans and of the status queries")
	flags.Float64Var(&options.StatusFactor, "status-factor", 10, "status queries per payment")
	b.prepareOptions = func() (err error) {
		options.Priority, err = api.ParsePriority(*priorityText)
		return err
	}
	return b.Command
}
