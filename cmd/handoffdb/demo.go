package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

func init() {
	// The sizes leave two cores enough for three nodes and the driver.
	cluster := localcluster.Options{NodeCount: localcluster.DefaultNodeCount, PartitionCount: 8}
	options := bench.PaymentsOptions{
		AccountCount:   10_000,
		Rate:           300,
		SwitchInterval: 250 * time.Millisecond,
		PaymentKind:    bench.PaymentKind{CrossPartitionFraction: bench.StandardCrossPartitionFraction},
		SeriesInterval: time.Second,
		Phases:         []string{bench.PhaseLoad, bench.PhaseRun, bench.PhaseVerify},
		Shard:          workload.AllPartitions,
	}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Run payments on a temporary cluster while its leaders move, and verify the result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkBenchmarkFlag(command.Flags().Lookup("duration")); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "HandoffDB demo: %.0f payments a second, while a partition changes its leader every %v.\n\n", options.Rate, options.SwitchInterval)
			options.ReportInterval = func(point bench.Interval) { printInterval(output, point) }
			return runOnHarness(command.Context(), bench.Options{Temporary: cluster, Progress: output}, func(harness *bench.Harness) error {
				report, err := bench.RunPayments(command.Context(), harness, options)
				if err != nil {
					return err
				}
				return errors.Join(printDemoReport(output, report), getVerificationError(&report.Summary))
			})
		},
	}
	command.Flags().DurationVar(&options.Duration, "duration", 12*time.Second, "how long payments run")
	rootCommand.AddCommand(command)
}

func printDemoReport(output io.Writer, report *bench.PaymentsReport) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nPayments\t%d committed, %d failed\n", report.Committed, report.Failed)
	fmt.Fprintf(table, "Payment latency\tmedian %.1f ms, p99 %.1f ms, slowest %.1f ms\n", report.Latency.P50, report.Latency.P99, report.Latency.Max)
	fmt.Fprintf(table, "Leader switches\t%d, with %d payments in progress on their partitions\n", report.SwitchCount, report.SwitchLatency.Count)
	fmt.Fprintf(table, "Aborts\t%d by switches, %d by lock conflicts\n", report.SwitchAborts, report.ConflictAborts)
	fmt.Fprintf(table, "Pause per switch\tmedian %.1f ms, longest %.1f ms\n", report.PauseP50Milliseconds, report.PauseMaxMilliseconds)
	if report.Verified {
		fmt.Fprintf(table, "Verified\tall %d balances agree with the ledger, which holds each of the %d payments once\n", report.AccountCount, report.LedgerRowCount)
	}
	return table.Flush()
}
