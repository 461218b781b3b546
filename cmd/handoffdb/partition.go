package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

func init() {
	command := &cobra.Command{Use: "partition", Short: "Inspect and split partitions, and move their leaders and replicas"}
	command.AddCommand(newPartitionListCommand(), addKeyFormatFlag(newPartitionLocateCommand()), newTransferLeaderCommand(), addKeyFormatFlag(newSplitCommand()), newMoveCommand(), newRecoverCommand())
	addRequestCommand(command)
}

func newPartitionListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the partitions in key order, with their size and load",
		Long:  "List the partitions in key order. The leader is 0 if none answers within 2 seconds,\nand the detail then gives the reason that the replicas report.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				routes, err := cluster.ListPartitions(ctx)
				if err != nil {
					return err
				}
				reasons, err := cluster.DescribeOutages(ctx, routes)
				if err != nil {
					return err
				}
				leaders, err := cluster.GetLeaderStatuses(ctx, routes)
				if err != nil {
					return err
				}
				var summaries []partitionSummary
				for _, route := range routes {
					summary := newPartitionSummary(route)
					summary.Detail = reasons[summary.ID]
					if leader := leaders[summary.ID]; leader != nil {
						summary.SizeBytes, summary.CommitsPerSecond = &leader.SizeBytes, leader.CommitsPerSecond
					}
					summaries = append(summaries, summary)
				}
				return printResult(command, map[string]any{"partitions": summaries}, func(output io.Writer) { printRouteTable(output, reasons, leaders, routes...) })
			})
		},
	}
}

func newPartitionLocateCommand() *cobra.Command {
	return defaultToJSON(&cobra.Command{
		Use:   "locate KEY",
		Short: "Show the partition of a key",
		Long:  "Show the partition of KEY, as its serving leader reports it.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := parseKey(arguments[0])
			if err != nil {
				return err
			}
			if err := api.ValidateRange(key, nil); err != nil {
				return err
			}
			return runRouteRequest(command, func(ctx context.Context, cluster *admin.Admin) (*api.Route, error) {
				return cluster.LocateKey(ctx, key)
			})
		},
	})
}

func newTransferLeaderCommand() *cobra.Command {
	var target string
	command := &cobra.Command{
		Use:   "transfer-leader ID --to NODE",
		Short: "Move a partition's leadership, with its open transactions",
		Long:  "Hand partition ID and its open transactions to the replica on NODE, and wait until it serves.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			partitionID, err := parseID("partition", arguments[0])
			if err != nil {
				return err
			}
			nodeID, err := parseID("node", target)
			if err != nil {
				return err
			}
			return runRouteRequest(command, func(ctx context.Context, cluster *admin.Admin) (*api.Route, error) {
				return cluster.TransferLeader(ctx, partitionID, nodeID)
			})
		},
	}
	command.Flags().StringVar(&target, "to", "", "ID of the `node` that takes over")
	requireFlags(command, "to")
	return command
}

func newSplitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "split KEY",
		Short: "Start a new partition at a key",
		Long:  "Split the partition of KEY, keeping its open transactions, and show the partition that starts at KEY once it serves.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := parseKey(arguments[0])
			if err != nil {
				return err
			}
			if err := api.ValidateKey(key); err != nil {
				return err
			}
			return runRouteRequest(command, func(ctx context.Context, cluster *admin.Admin) (*api.Route, error) {
				return cluster.SplitPartition(ctx, key)
			})
		},
	}
}

// runRouteRequest prints the route that request returns.
func runRouteRequest(command *cobra.Command, request func(context.Context, *admin.Admin) (*api.Route, error)) error {
	return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
		route, err := request(ctx, cluster)
		if err != nil {
			return err
		}
		return printResult(command, newPartitionSummary(route), func(output io.Writer) { printRouteTable(output, nil, nil, route) })
	})
}

type partitionSummary struct {
	ID       uint64   `json:"id"`
	Leader   uint64   `json:"leader"`
	Replicas []uint64 `json:"replicas"`
	// Learners are the replicas that do not vote.
	Learners []uint64 `json:"learners,omitempty"`
	Term     uint64   `json:"term"`
	rangeFields
	// SizeBytes and CommitsPerSecond are set if the leader has reported them.
	SizeBytes        *uint64  `json:"size_bytes,omitempty"`
	CommitsPerSecond *float64 `json:"commits_per_second,omitempty"`
	// Detail says why the partition has no leader.
	Detail string `json:"detail,omitempty"`
}

type rangeFields struct {
	Start       *jsonText `json:"start,omitempty"`
	StartBase64 []byte    `json:"start_base64,omitempty"`
	End         *jsonText `json:"end,omitempty"`
	EndBase64   []byte    `json:"end_base64,omitempty"`
}

func newRangeFields(descriptor *api.Descriptor) (fields rangeFields) {
	fields.Start, fields.StartBase64 = encodeBytes(descriptor.GetStart())
	fields.End, fields.EndBase64 = encodeBytes(descriptor.GetEnd())
	return fields
}

func newPartitionSummary(route *api.Route) partitionSummary {
	descriptor := route.GetPartition()
	summary := partitionSummary{
		ID: descriptor.GetId(), Leader: route.GetLeaderId(), Replicas: descriptor.ListReplicas(),
		Learners: descriptor.GetLearners(), Term: route.GetTerm(), rangeFields: newRangeFields(descriptor),
	}
	slices.Sort(summary.Replicas)
	return summary
}

func printRouteTable(output io.Writer, reasons map[uint64]string, leaders map[uint64]*api.ReplicaStatus, routes ...*api.Route) {
	fmt.Fprintln(output, "ID\tSTART\tEND\tLEADER\tTERM\tVOTERS\tLEARNERS\tSIZE\tCOMMITS/S\tDETAIL")
	for _, route := range routes {
		d := route.GetPartition()
		var size, rate string
		if leader := leaders[d.GetId()]; leader != nil {
			if size = fmt.Sprintf("%.1f MiB", float64(leader.SizeBytes)/(1<<20)); leader.CommitsPerSecond != nil {
				rate = fmt.Sprintf("%.0f", *leader.CommitsPerSecond)
			}
		}
		fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", d.GetId(), quoteIfNeeded(d.GetStart()), quoteIfNeeded(d.GetEnd()),
			route.GetLeaderId(), route.GetTerm(), joinIDs(d.GetVoters()), joinIDs(d.GetLearners()), size, rate, reasons[d.GetId()])
	}
}

func joinIDs(ids []uint64) string {
	var texts []string
	for _, id := range slices.Sorted(slices.Values(ids)) {
		texts = append(texts, strconv.FormatUint(id, 10))
	}
	return strings.Join(texts, ",")
}
