package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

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
			// A move without a source would add a replica.
			if fromID == 0 {
				return errors.New("--from is 0, expected a node ID")
			}
			return runRouteRequest(command, func(ctx context.Context, cluster *admin.Admin) (*api.Route, error) {
				// The leader takes a source without a replica for the repetition of a completed move.
				if nodes, err := cluster.ListNodes(ctx); err != nil {
					return nil, err
				} else if !slices.ContainsFunc(nodes, func(node *api.NodeInfo) bool { return node.Id == fromID }) {
					return nil, fmt.Errorf("--from: node %d is not a member of the cluster", fromID)
				}
				if err := cluster.CheckDestination(ctx, toID); err != nil {
					return nil, err
				}
				if _, err := cluster.RequestMove(ctx, partitionID, fromID, toID); err != nil {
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
