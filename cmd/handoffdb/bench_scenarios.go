package main

import (
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func newBenchStormCommand() *cobra.Command {
	// Ten partitions beyond the node's 50 do not move.
	const partitionCount = 60
	var options bench.StormOptions
	b := newBenchmark("storm", "Drain and stop a node with many open transactions", partitionCount, &options, bench.RunStorm)
	b.addBackgroundFlags(&options.BackgroundOptions)
	flags := b.Flags()
	flags.StringVar(&options.Mode, "mode", bench.StormRace, "race commits during the drain, after commits once the node has stopped, sigterm is race with a drain by SIGTERM")
	flags.IntVar(&options.LeaderCount, "leaders", 50, "partitions that the node leads; at least one partition is left to other nodes")
	flags.IntVar(&options.TransactionCount, "transactions", 60_000, "open transactions")
	flags.IntVar(&options.WriteBytes, "write-bytes", 1000, "bytes that each open transaction has written")
	flags.Float64Var(&options.CommitRate, "commit-rate", 3000, "commits of open transactions per second")
	flags.DurationVar(&options.ProbeDelay, "probe-delay", 5*time.Millisecond, "time between the probes of one partition, which its pause includes")
	flags.DurationVar(&options.IdleTime, "idle-time", 0, "time between the opening of the last transaction and the drain")
	flags.DurationVar(&options.StatementInterval, "statement-interval", 0, "time between the 100-byte writes of each open transaction; 0 leaves them idle")
	flags.Float64Var(&options.MaxStatementLoad, "max-statement-load", 0.5, "`fraction` of the node's measured statement capacity above which --statement-interval is lengthened")
	flags.IntVar(&options.DrainCount, "drains", 1, "drains of the node, which gets its leaders back between them")
	flags.DurationVar(&options.DrainInterval, "drain-interval", 3*time.Second, "time between the starts of two drains")
	b.prepareOptions = func() error { return options.Validate() }
	return b.Command
}

func newBenchLargeTxnCommand() *cobra.Command {
	var options bench.LargeTxnOptions
	b := newBenchmark("large-txn", "Carry a large transaction across leader switches", localcluster.DefaultPartitionCount, &options, bench.RunLargeTxn)
	b.addBackgroundFlags(&options.BackgroundOptions)
	flags := b.Flags()
	flags.IntVar(&options.Megabytes, "size-mb", 500, "megabytes that each transaction writes")
	flags.IntVar(&options.Concurrency, "concurrency", 1, "large transactions at once")
	flags.DurationVar(&options.CleanupDuration, "cleanup-duration", 10*time.Second, "how long payments are observed after the commit and after the rollback")
	return b.Command
}

func newBenchDoubleSwitchCommand() *cobra.Command {
	var options bench.DoubleSwitchOptions
	b := newBenchmark("double-switch", "Switch both partitions of payments whose clients have stale routes",
		localcluster.DefaultPartitionCount, &options, bench.RunDoubleSwitch)
	b.addBackgroundFlags(&options.BackgroundOptions)
	flags := b.Flags()
	gaps := []time.Duration{0, 5 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond}
	b.options.ClientCount, flags.Lookup("clients").DefValue = 3000, "3000"
	flags.Float64Var(&options.NoBackoffFraction, "no-backoff-fraction", 0.1, "`fraction` of clients that retry without delay")
	flags.DurationSliceVar(&options.Gaps, "gaps", gaps, "comma-separated `durations` between the two switches, one per round")
	flags.DurationVar(&options.CommitSpread, "commit-spread", 500*time.Millisecond, "how long commits keep arriving after the second switch starts")
	flags.BoolVar(&options.KillsLeader, "kill", false, "kill the second leader instead of switching it")
	b.prepareOptions = func() error {
		// Background payments on the same clients would refresh their stale routes.
		options.ClientCount, b.options.ClientCount = b.options.ClientCount, 1
		return options.Validate()
	}
	return b.Command
}

func newBenchFailoverCommand() *cobra.Command {
	var options bench.FailoverOptions
	b := newBenchmark("failover", "Kill, pause and cut off leaders, and saturate the processors", localcluster.DefaultPartitionCount, &options, bench.RunFailover)
	b.addBackgroundFlags(&options.BackgroundOptions)
	b.addCacheFlag(&options.AccountCount)
	b.addPhaseFlags(&options.PhaseOptions, bench.PhaseOptions{})
	flags := b.Flags()
	flags.StringSliceVar(&options.Faults, "faults", []string{bench.FaultKill, bench.FaultPause, bench.FaultCut, bench.FaultCPU},
		"comma-separated `faults`, also delay, second-crash and outage; with --cluster the default omits cut")
	flags.DurationVar(&options.FaultDuration, "fault-duration", 0, "least length of each fault but cpu; 0 means until the open transactions have committed, or 10s for delay, second-crash and outage")
	flags.BoolVar(&options.UsesRemainingCapacity, "remaining-capacity", false, "measure the capacity for --load-fraction while one node is down")
	flags.IntVar(&options.RepeatCount, "repeats", 3, "rounds of each fault but outage and cpu")
	flags.DurationVar(&options.CrashDelay, "crash-delay", 100*time.Millisecond, "time from the return of a node to the second crash")
	flags.IntVar(&options.TransactionCount, "transactions", 1000, "open transactions on the failing node in each round")
	flags.DurationVar(&options.SaturationDuration, "saturation-duration", 10*time.Second, "length of the cpu fault")
	b.prepareOptions = func() error {
		if hasClusterFlags() && !flags.Changed("faults") {
			options.Faults = slices.DeleteFunc(options.Faults, func(fault string) bool { return fault == bench.FaultCut })
		}
		b.options.UsesProxies = slices.Contains(options.Faults, bench.FaultCut)
		b.options.DelaysLinks = slices.Contains(options.Faults, bench.FaultDelay)
		return options.Validate()
	}
	return b.Command
}

func newBenchRollingUpgradeCommand() *cobra.Command {
	var options bench.RollingUpgradeOptions
	b := newBenchmark("rolling-upgrade", "Stop and restart one node after another", localcluster.DefaultPartitionCount, &options, bench.RunRollingUpgrade)
	b.addLoadFlags(&options.BackgroundOptions, "rate")
	b.addCacheFlag(&options.AccountCount)
	b.addPhaseFlags(&options.PhaseOptions, bench.PhaseOptions{ControlDuration: 30 * time.Second, SettleDuration: 5 * time.Second})
	flags := b.Flags()
	flags.DurationVar(&options.Absence, "absence", time.Minute, "how long each node stays away")
	flags.IntVar(&options.RoundCount, "rounds", 0, "number of nodes that restart; 0 means all")
	flags.DurationVar(&options.SwitchInterval, "switch-interval", 0, "time between leader transfers during an absence; 0 makes none")
	flags.BoolVar(&options.RestartsVoter, "restart-voter", false, "restart a second node in the middle of each absence")
	flags.BoolVar(&options.WipesDisk, "wipe", false, "delete the data of each absent node")
	b.prepareOptions = func() error {
		if options.BackgroundRate == 0 {
			return errors.New("--rate is 0, expected a positive value")
		}
		return nil
	}
	return b.Command
}

func newBenchHotAccountCommand() *cobra.Command {
	var options bench.HotAccountOptions
	b := newBenchmark("hot-account", "Credit or debit one account from other partitions while its leader moves",
		localcluster.DefaultPartitionCount, &options, bench.RunHotAccount)
	b.addBackgroundFlags(&options.BackgroundOptions)
	flags := b.Flags()
	flags.Float64Var(&options.Rate, "rate", 0, "payments per second; 0 saturates")
	flags.IntVar(&options.Concurrency, "concurrency", 1024, "payments in flight with --rate 0")
	flags.DurationVar(&options.Duration, "duration", 20*time.Second, "length of the run")
	flags.DurationVar(&options.SwitchInterval, "switch-interval", time.Second, "time between switches of the account's partition; 0 makes none")
	flags.BoolVar(&options.IsOneShot, "one-shot", false, "send each payment as one request")
	flags.BoolVar(&options.IsDebit, "debit", false, "pay from the account with AddWithFloor, and then run it down to its floor")
	return b.Command
}

func newBenchOverloadCommand() *cobra.Command {
	var options bench.OverloadOptions
	b := newBenchmark("overload", "Offer more than the capacity, then flood the cluster with status queries",
		localcluster.DefaultPartitionCount, &options, bench.RunOverload)
	b.addAccountFlag(&options.AccountCount)
	flags := b.Flags()
	// One driver can offer several times the capacity only of small nodes.
	b.serverCoreCount, flags.Lookup("server-cores").DefValue = 1, "1"
	flags.IntVar(&options.Concurrency, "concurrency", 512, "payments in flight while capacity is measured")
	flags.Float64Var(&options.Factor, "factor", 4, "offered load as a multiple of the capacity")
	flags.DurationVar(&options.PhaseDuration, "duration", 10*time.Second, "length of each phase")
	flags.DurationVar(&options.Timeout, "timeout", workload.DefaultTimeout, "deadline of each payment")
	flags.DurationVar(&options.DrainInterval, "drain-interval", 0, "time between the drains of the nodes in turn during the overload; 0 makes none")
	flags.IntVar(&options.BurstCount, "burst", 0, "payments that start at once after the recovery; 0 omits the phase")
	addPaymentKindFlags(flags, &options.PaymentKind)
	b.prepareOptions = func() error { return options.Validate() }
	flags.IntVar(&options.FloodConcurrency, "flood-concurrency", 4096, "status queries in flight during the flood; 0 omits the phase")
	return b.Command
}
