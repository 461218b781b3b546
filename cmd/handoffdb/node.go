package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/admin"
)

func init() {
	command := &cobra.Command{Use: "node", Short: "Inspect, drain and remove nodes"}
	command.AddCommand(newNodeListCommand(), newDecommissionCommand(), newConfirmCopyCommand(),
		newNodeChangeCommand("drain", "Hand all of a node's leaderships to other nodes, and take none until undrain", (*admin.Admin).DrainForStop),
		newNodeChangeCommand("undrain", "Let a drained node lead partitions again", (*admin.Admin).Undrain))
	addRequestCommand(command)
}

// newNodeChangeCommand returns a command that applies change to one node.
func newNodeChangeCommand(name, summary string, change func(*admin.Admin, context.Context, uint64) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " NODE",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			nodeID, err := parseID("node", arguments[0])
			if err != nil {
				return err
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				if err := change(cluster, ctx, nodeID); err != nil {
					return err
				}
				return printNodeChange(command, nodeID, name+" complete")
			})
		},
	}
}

func printNodeChange(command *cobra.Command, nodeID uint64, result string) error {
	return printResult(command, map[string]any{"ok": true, "id": nodeID}, func(output io.Writer) {
		fmt.Fprintf(output, "node %d: %s\n", nodeID, result)
	})
}
