package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func newBenchPaymentsCommand() *cobra.Command {
	var options bench.PaymentsOptions
	var startTime string
	b := newBenchmark("payments", "Run standard payments, optionally while leaders move", localcluster.DefaultPartitionCount, &options, bench.RunPayments)
	b.addAccountFlag(&options.AccountCount)
	b.addCacheFlag(&options.AccountCount)
	flags := b.Flags()
	flags.IntVar(&options.OldRowsPerAccount, "old-ledger-rows", 0, "`count` of ledger rows that the load phase stores after each account")
	b.MarkFlagsMutuallyExclusive("old-ledger-rows", "cache-dir")
	flags.Float64Var(&options.Rate, "rate", 0, "payments per second of this process; 0 saturates")
	flags.IntVar(&options.Concurrency, "concurrency", 512, "payments in flight with --rate 0")
	flags.DurationVar(&options.Duration, "duration", 30*time.Second, "length of the run")
	flags.DurationVar(&options.SwitchInterval, "switch-interval", 0, "time between planned leader switches; 0 makes none")
	flags.DurationVar(&options.DrainInterval, "drain-interval", 0, "time between the drains of the nodes in turn, each of which is undrained at once; 0 makes none")
	b.MarkFlagsMutuallyExclusive("switch-interval", "drain-interval")
	b.addLoadFractionFlags(&options.LoadFraction, &options.CapacityDuration, "rate")
	addPaymentKindFlags(flags, &options.PaymentKind)
	flags.DurationVar(&options.SeriesInterval, "series-interval", time.Minute, "period of the time series; 0 records none")
	flags.StringVar(&options.DataSet, "data-set", "", "`name` of accounts that several processes or runs share")
	flags.StringSliceVar(&options.Phases, "phases", []string{bench.PhaseLoad, bench.PhaseRun, bench.PhaseVerify}, "comma-separated `phases` to execute")
	flags.IntVar(&options.Shard.Index, "shard-index", 0, "index of this process among those that share the data set")
	flags.IntVar(&options.Shard.Count, "shard-count", 1, "number of processes that share the data set")
	flags.StringVar(&startTime, "start-time", "", "RFC 3339 `time` at which the run phase starts (default: at once)")
	flags.BoolVar(&options.IsColdStart, "cold-start", false, "start the run without connections and leaders, as a new client does")
	flags.BoolVar(&options.HasFeed, "feed", false, "read a feed of all keys, report its lag, and compare it with the store; keeps all rows in memory")
	options.ReportInterval = func(point bench.Interval) { printInterval(b.ErrOrStderr(), point) }
	b.prepareOptions = func() (err error) {
		if options.DataSet != "" && !hasClusterFlags() {
			return errors.New("--data-set requires --cluster or --endpoints")
		}
		if startTime != "" {
			if options.StartTime, err = time.Parse(time.RFC3339, startTime); err != nil {
				return fmt.Errorf("--start-time: %w", err)
			}
		}
		return options.Validate()
	}
	return b.Command
}

func addPaymentKindFlags(flags *pflag.FlagSet, kind *bench.PaymentKind) {
	flags.Float64Var(&kind.CrossPartitionFraction, "cross-partition", bench.StandardCrossPartitionFraction, "`fraction` of payees on another partition")
	flags.BoolVar(&kind.IsOneShot, "one-shot", false, "send each payment as one request")
	flags.BoolVar(&kind.HasUniformPayees, "uniform-payees", false, "draw payees uniformly instead of from a Zipf distribution")
	flags.Float64Var(&kind.HotPayeeRate, "hot-payee-rate", workload.StandardHotPayeeRate, "payments per second above which a payee is credited with Add")
}

func printInterval(output io.Writer, point bench.Interval) {
	fmt.Fprintf(output, "%5.0f s  %6.0f payments/s  p50 %6.1f ms  p99 %6.1f ms  slowest %6.1f ms  %3d failed  %4d switches so far\n",
		point.ElapsedSeconds, point.PaymentsPerSecond, point.Latency.P50, point.Latency.P99, point.Latency.Max, point.Failed, point.SwitchCount)
}

func newBenchMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the reports of the shards of one \"bench payments\" run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]bench.PaymentsReport, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				if err := json.Unmarshal(content, &reports[index]); err != nil {
					return fmt.Errorf("parse %s: %w", path, err)
				}
			}
			merged, err := bench.MergePaymentsReports(reports)
			if err != nil {
				return err
			}
			return errors.Join(printJSON(command, merged), getVerificationError(&merged.Summary))
		},
	}
}
