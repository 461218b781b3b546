package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/localcluster"
	"github.com/handoffdb/handoffdb/internal/placement"
)

const copyTimeoutHelp = "\n\nCopying replicas takes time, so only an explicit --timeout limits the wait.\nThe change continues if the command ends early."

func init() {
	partitionCommand.AddCommand(newSplitCommand(), newMoveCommand())
	nodeCommand.AddCommand(newDecommissionCommand())
}

// getCopyContext returns the context in which to wait for replicas to be copied.
// ctx has the request timeout.
func getCopyContext(ctx context.Context, command *cobra.Command) context.Context {
	if command.Flags().Changed("timeout") {
		return ctx
	}
	return command.Context()
}

func newSplitCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "split KEY",
		Short: "Start a new partition at a key",
		Long:  "Split the partition of KEY, keeping its open transactions, and show the partition that starts at KEY once it serves.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key := []byte(arguments[0])
			if err := api.ValidateKey(key); err != nil {
				return err
			}
			return runRouteRequest(command, func(ctx context.Context, cluster *admin.Admin) (*api.Route, error) {
				return cluster.SplitPartition(ctx, key)
			})
		},
	}
}

func newMoveCommand() *cobra.Command {
	var fromID, toID uint64
	command := &cobra.Command{
		Use:   "move ID --from NODE --to NODE",
		Short: "Move a replica to another node",
		Long:  "Copy partition ID to one node, and then remove its replica from another." + copyTimeoutHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			partitionID, err := parseID("partition", arguments[0])
			if err != nil {
				return err
			}
			return runRouteRequest(command, func(ctx context.Context, cluster *admin.Admin) (*api.Route, error) {
				if status, err := cluster.GetLeaderReport(ctx, toID); err != nil {
					return nil, fmt.Errorf("the destination is unavailable: %w", err)
				} else if status.Draining {
					return nil, fmt.Errorf("node %d is drained or being decommissioned", toID)
				}
				if _, err := cluster.MoveReplica(ctx, partitionID, fromID, toID); err != nil {
					return nil, err
				}
				return cluster.WaitForMove(getCopyContext(ctx, command), partitionID, fromID, toID)
			})
		},
	}
	command.Flags().Uint64Var(&fromID, "from", 0, "ID of the `node` that gives up its replica")
	command.Flags().Uint64Var(&toID, "to", 0, "ID of the `node` that receives a replica")
	requireFlags(command, "from", "to")
	return command
}

func newDecommissionCommand() *cobra.Command {
	var shouldCancel bool
	command := &cobra.Command{
		Use:   "decommission NODE",
		Short: "Move a node's leaders and replicas away, and remove it for good",
		Long: "Move the leaders and replicas of NODE, which may be dead, to other nodes, and remove it\n" +
			"from the cluster. Its process can then be stopped, and its ID is never used again." + copyTimeoutHelp,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			nodeID, err := parseID("node", arguments[0])
			if err != nil {
				return err
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				result, change := "complete", func() error { return decommissionNode(ctx, command, cluster, nodeID) }
				if shouldCancel {
					result, change = "cancelled; undrain the node to let it lead again", func() error { return placement.CancelDecommission(ctx, cluster, nodeID) }
				}
				if err := change(); err != nil {
					return err
				}
				return printResult(command, map[string]any{"ok": true, "id": nodeID}, func(output io.Writer) {
					fmt.Fprintf(output, "node %d: decommission %s\n", nodeID, result)
				})
			})
		},
	}
	command.Flags().BoolVar(&shouldCancel, "cancel", false, "stop a decommission that is in progress")
	return command
}

func decommissionNode(ctx context.Context, command *cobra.Command, cluster *admin.Admin, nodeID uint64) error {
	if err := placement.StartDecommission(ctx, cluster, nodeID); err != nil {
		return err
	}
	if err := placement.WaitForDecommission(getCopyContext(ctx, command), cluster, nodeID); err != nil || clusterDirectory == "" {
		return err
	}
	local, err := localcluster.Load(clusterDirectory)
	if err != nil {
		return err
	}
	return local.MarkRemoved(nodeID)
}

func newAddNodeCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:     "add-node --dir DIRECTORY [-- SERVER_FLAGS]",
		Short:   "Join a new node to a running local cluster",
		Long:    "Start a node with the next ID and the cluster's server flags, and wait until it is a member.\nBalancing then gives it replicas and leaders.",
		Example: "  handoffdb cluster add-node --dir /tmp/wallet -- --zone east",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkServerArguments(command, arguments); err != nil {
				return err
			}
			cluster, err := localcluster.Load(directory)
			if err != nil {
				return err
			}
			node, err := cluster.AddNode(command.Context(), arguments...)
			if err != nil {
				return err
			}
			return printResult(command, node, func(output io.Writer) { printLocalNodes(output, cluster, node) })
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "`directory` of the cluster")
	requireFlags(command, "dir")
	return command
}
