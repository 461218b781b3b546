package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/bench"
)

func newBenchRegionsCommand() *cobra.Command {
	var options bench.RegionsOptions
	b := newBenchmark("regions", "Evacuate or lose one of three cities under load", 2000, &options, bench.RunRegions)
	b.addLoadFlags(&options.BackgroundOptions, "rate")
	b.addPhaseFlags(&options.PhaseOptions, bench.PhaseOptions{ControlDuration: 20 * time.Second, SettleDuration: 5 * time.Second})
	b.options.UsesProxies, b.options.Temporary.Zones, b.options.Temporary.Policy = true, bench.CityZones, addPolicyFlags(b.Command)
	b.options.Temporary.Policy.LeaderRegions = []string{"a", "b"}
	b.options.Temporary.Policy.ReplicaCount = api.MaxVoterCount
	b.options.Temporary.NodeCount, b.serverCoreCount, b.options.ClientCount = 10, 2, 3000
	options.AccountCount, options.BackgroundRate, options.HotPayeeRate = 4_000_000, 3000, 5
	flags := b.Flags()
	// The help shows the values above in place of those of the other benchmarks.
	flags.VisitAll(func(flag *pflag.Flag) { flag.DefValue = flag.Value.String() })
	flags.StringVar(&options.Event, "event", bench.EventNone, "what happens to region a: none, evacuate or blackhole")
	flags.Float64Var(&options.CrossPartitionFraction, "cross-partition", 0.8, "`fraction` of payments on two partitions")
	flags.IntVar(&options.TransactionCount, "transactions", 60_000, "payments that are open during the event")
	flags.DurationVar(&options.FaultDuration, "fault-duration", 15*time.Second, "length of the blackhole, of the partial return and of the flapping")
	flags.DurationVar(&options.ResubmitDelay, "resubmit-delay", time.Second, "time until the orders of the lost region are resubmitted from region b")
	b.prepareOptions = func() error {
		if options.BackgroundRate == 0 || options.CrossPartitionFraction > 1 {
			return fmt.Errorf("--rate is %v and --cross-partition is %v, expected a positive rate and a fraction of at most 1", options.BackgroundRate, options.CrossPartitionFraction)
		}
		return options.Validate()
	}
	return b.Command
}
