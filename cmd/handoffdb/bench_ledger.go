package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newBenchLedgerCommand() *cobra.Command {
	var options bench.LedgerOptions
	b := newBenchmark("ledger", "Read the first and the latest entries of an account, and delete a large range beside payments",
		localcluster.DefaultPartitionCount, &options, bench.RunLedger)
	b.addBackgroundFlags(&options.BackgroundOptions)
	flags := b.Flags()
	flags.IntVar(&options.EntryCount, "entries", 200_000, "entries of the account")
	flags.IntVar(&options.ReadCount, "reads", 5000, "reads of the first entries, and of the latest")
	flags.IntVar(&options.DeletedRowCount, "rows", 1_000_000, "rows of the deleted range")
	flags.DurationVar(&options.ControlDuration, "control-duration", 10*time.Second, "length of the control phase; 0 omits it")
	flags.DurationVar(&options.CleanupDuration, "cleanup-duration", 10*time.Second, "how long payments are observed after the commit of the delete")
	return b.Command
}
