package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
)

func init() {
	command := &cobra.Command{Use: "check", Short: "Check the stored data of a running cluster"}
	command.AddCommand(newCheckReplicasCommand())
	addRequestCommand(command)
}

// checkSummary is the JSON output of "check replicas".
type checkSummary struct {
	IsOK           bool   `json:"ok"`
	PartitionCount int    `json:"partition_count"`
	ByteCount      uint64 `json:"bytes"`
	// Failures holds the partitions with problems.
	Failures []replicacheck.Result `json:"failures"`
}

func newCheckReplicasCommand() *cobra.Command {
	var rateText string
	var partitionTexts []string
	command := &cobra.Command{
		Use:   "replicas",
		Short: "Compare the replicas of each partition, and read all their data",
		Long: `Compare the replicas of each partition at one log index, while the cluster serves. The exit
status is 0 only if all replicas answer and agree. Only an explicit --timeout limits the check.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			rate, err := parseSize(rateText)
			if err != nil {
				return fmt.Errorf("--rate: %w", err)
			}
			partitionIDs := make([]uint64, len(partitionTexts))
			for index, text := range partitionTexts {
				if partitionIDs[index], err = parseID("partition", text); err != nil {
					return err
				}
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				return checkReplicas(getCopyContext(ctx, command), command, replicacheck.Checker{Cluster: cluster, BytesPerSecond: uint64(rate)}, partitionIDs)
			})
		},
	}
	command.Flags().StringVar(&rateText, "rate", "64MiB", "`size` that each node reads per second, in MiB or GiB")
	command.Flags().StringSliceVar(&partitionTexts, "partitions", nil, "check only the partitions with these `IDs`")
	return command
}

func checkReplicas(ctx context.Context, command *cobra.Command, checker replicacheck.Checker, partitionIDs []uint64) (err error) {
	summary, reportTime := checkSummary{Failures: []replicacheck.Result{}}, time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var denial error
	addResult := func(result replicacheck.Result) {
		if denial = cmp.Or(denial, result.Denial); denial != nil {
			cancel()
			return
		}
		summary.PartitionCount++
		if summary.ByteCount += result.ByteCount; len(result.Problems) > 0 {
			summary.Failures = append(summary.Failures, result)
		}
		if time.Since(reportTime) >= waitProgressInterval {
			reportTime = time.Now()
			command.PrintErrf("checked %d partitions, of which %d have problems\n", summary.PartitionCount, len(summary.Failures))
		}
	}
	for _, id := range partitionIDs {
		addResult(checker.CheckPartition(ctx, id))
	}
	if len(partitionIDs) == 0 {
		err = checker.CheckAll(ctx, addResult)
	}
	if denial != nil {
		return denial
	}
	// An interrupted check still prints what it has found.
	if err == nil && len(summary.Failures) > 0 {
		err = fmt.Errorf("%d of %d partitions have problems", len(summary.Failures), summary.PartitionCount)
	}
	summary.IsOK = err == nil
	slices.SortFunc(summary.Failures, func(a, b replicacheck.Result) int { return cmp.Compare(a.PartitionID, b.PartitionID) })
	return cmp.Or(printResult(command, summary, summary.printText), err)
}

func (s checkSummary) printText(output io.Writer) {
	for _, failure := range s.Failures {
		for _, problem := range failure.Problems {
			name := api.FormatPartitionName(failure.PartitionID)
			if problem.NodeID != 0 {
				name += fmt.Sprintf(" on node %d", problem.NodeID)
			}
			fmt.Fprintf(output, "%s: %s: %s\n", problem.Kind, name, quoteIfNeeded([]byte(problem.Detail)))
		}
	}
	if s.IsOK {
		fmt.Fprintf(output, "The replicas of all %d partitions agree. They hold %d MiB.\n", s.PartitionCount, s.ByteCount>>20)
	}
}
