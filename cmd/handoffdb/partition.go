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
		Long: "List the partitions in key order. The state is serving, unwritable (the leader refuses writes) or\n" +
			"unavailable (leader 0: none that can commit answers within 2 seconds). The detail gives the reason.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				overview, err := cluster.GetOverview(ctx, &api.GetNodeStatus{})
				if err != nil {
					return err
				}
				// Sizes may need the disk, so the overview must not wait for them.
				leaders, err := cluster.GetLeaderStatuses(ctx, overview.ListRoutes())
				if err != nil {
					return err
				}
				var summaries []partitionSummary
				for _, partition := range overview.Partitions {
					summary := newListedPartition(partition)
					if leader := leaders[summary.ID]; leader != nil {
						summary.SizeBytes, summary.CommitsPerSecond = &leader.SizeBytes, leader.CommitsPerSecond
					}
					summaries = append(summaries, summary)
				}
				metadata := overview.Metadata
				result := map[string]any{"partitions": summaries, "metadata": map[string]any{
					"state": metadata.State, "leader": metadata.Route.LeaderId, "detail": metadata.Detail,
				}}
				return printResult(command, result, func(output io.Writer) {
					if printPartitionTable(output, summaries...); metadata.State != admin.PartitionServing {
						fmt.Fprintf(output, "The metadata partition is %s: %s\n", metadata.State, metadata.Detail)
					}
				})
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
		summary := newPartitionSummary(route)
		return printResult(command, summary, func(output io.Writer) { printPartitionTable(output, summary) })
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
	// State is set in a listing. Detail says why it is not serving.
	State  admin.PartitionState `json:"state,omitempty"`
	Detail string               `json:"detail,omitempty"`

	descriptor *api.Descriptor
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
		Learners: descriptor.GetLearners(), Term: route.GetTerm(), rangeFields: newRangeFields(descriptor), descriptor: descriptor,
	}
	slices.Sort(summary.Replicas)
	return summary
}

func newListedPartition(partition admin.PartitionSummary) partitionSummary {
	summary := newPartitionSummary(partition.Route)
	summary.State, summary.Detail = partition.State, partition.Detail
	return summary
}

func printPartitionTable(output io.Writer, summaries ...partitionSummary) {
	fmt.Fprintln(output, "ID\tSTART\tEND\tLEADER\tTERM\tVOTERS\tLEARNERS\tSIZE\tCOMMITS/S\tSTATE\tDETAIL")
	for _, s := range summaries {
		var size, rate string
		if s.SizeBytes != nil {
			size = fmt.Sprintf("%.1f MiB", float64(*s.SizeBytes)/(1<<20))
		}
		if s.CommitsPerSecond != nil {
			rate = fmt.Sprintf("%.0f", *s.CommitsPerSecond)
		}
		d := s.descriptor
		fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", s.ID, quoteIfNeeded(d.GetStart()), quoteIfNeeded(d.GetEnd()),
			s.Leader, s.Term, joinIDs(d.GetVoters()), joinIDs(d.GetLearners()), size, rate, s.State, s.Detail)
	}
}

func joinIDs(ids []uint64) string {
	var texts []string
	for _, id := range slices.Sorted(slices.Values(ids)) {
		texts = append(texts, strconv.FormatUint(id, 10))
	}
	return strings.Join(texts, ",")
}
