package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newBenchHotRangeCommand() *cobra.Command {
	var options bench.HotRangeOptions
	b := newBenchmark("hot-range", "Offer one partition more payments than it can serve",
		localcluster.DefaultPartitionCount, &options, bench.RunHotRange)
	b.addAccountFlag(&options.AccountCount)
	flags := b.Flags()
	flags.Float64Var(&options.Factor, "factor", 1.5, "offered load as a multiple of one partition's capacity")
	flags.Float64Var(&options.DistantFraction, "cross-partition", bench.StandardCrossPartitionFraction, "`fraction` of the payments whose payee is anywhere in the range, not near the payer")
	flags.DurationVar(&options.CapacityDuration, "capacity-duration", 1500*time.Millisecond, "how long the capacity is measured, on another partition")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the overload")
	b.prepareOptions = func() error { return bench.PaymentKind{CrossPartitionFraction: options.DistantFraction}.Validate() }
	return b.Command
}
