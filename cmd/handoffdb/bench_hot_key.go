package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newBenchHotKeyCommand() *cobra.Command {
	var options bench.HotKeyOptions
	b := newBenchmark("hot-key", "Offer one key more read-modify-writes than it can serve",
		localcluster.DefaultPartitionCount, &options, bench.RunHotKey)
	b.addAccountFlag(&options.AccountCount)
	flags := b.Flags()
	flags.Float64Var(&options.BackgroundRate, "other-rate", 1000, "other payments per second, by the same client on the key's partition")
	flags.Float64Var(&options.Factor, "factor", 10, "offered load on the key as a multiple of its best rate")
	flags.DurationVar(&options.PhaseDuration, "duration", 10*time.Second, "length of each phase")
	flags.DurationVar(&options.Timeout, "timeout", 2*time.Second, "deadline of each payment to the key during the overload")
	flags.IntVar(&options.BurstCount, "burst", 0, "payments to the key that start at once after the overload, with a deadline of 30s; 0 omits the phase")
	return b.Command
}
