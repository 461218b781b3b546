package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/internal/admin"
)

func init() {
	command := &cobra.Command{Use: "node", Short: "Inspect, drain and remove nodes"}
	command.AddCommand(newNodeListCommand(), newDecommissionCommand(), newConfirmCopyCommand(), newNodeWaitCommand(),
		newNodeChangeCommand("drain", "Hand all leaderships of a node, zone or region to other nodes, and take none until undrain", (*admin.Admin).DrainNodes),
		newNodeChangeCommand("undrain", "Let drained nodes lead partitions again", (*admin.Admin).UndrainNodes),
		newNodeChangeCommand("declare-lost", "Rebuild the replicas of unreachable nodes now, also during a zone outage", (*admin.Admin).DeclareLost))
	addRequestCommand(command)
}

// newNodeChangeCommand returns a command that applies change to one node, or to those of a zone or region.
func newNodeChangeCommand(name, summary string, change func(*admin.Admin, context.Context, []uint64) error) *cobra.Command {
	var domain admin.Domain
	command := &cobra.Command{
		Use:   name + " (NODE | --zone ZONE | --region REGION)",
		Short: summary,
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if (len(arguments) == 0) == (domain == admin.Domain{}) {
				return errors.New("expected exactly one of a node ID, --zone and --region")
			}
			if len(arguments) == 0 {
				return changeDomain(command, domain, change)
			}
			nodeID, err := parseID("node", arguments[0])
			if err != nil {
				return err
			}
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				if err := change(cluster, ctx, []uint64{nodeID}); err != nil {
					return err
				}
				return printNodeChange(command, nodeID, name+" complete")
			})
		},
	}
	command.Flags().StringVar(&domain.Zone, "zone", "", "all nodes of this `zone`, such as a/1")
	command.Flags().StringVar(&domain.Region, "region", "", "all nodes of this `region`, such as a")
	command.MarkFlagsMutuallyExclusive("zone", "region")
	return command
}

func changeDomain(command *cobra.Command, domain admin.Domain, change func(*admin.Admin, context.Context, []uint64) error) error {
	return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
		nodeIDs, err := cluster.ListDomainNodes(ctx, domain)
		if err != nil {
			return err
		}
		if err := change(cluster, ctx, nodeIDs); err != nil {
			return err
		}
		return printResult(command, map[string]any{"ok": true, "ids": nodeIDs}, func(output io.Writer) {
			fmt.Fprintf(output, "%v, nodes %v: %s complete\n", domain, nodeIDs, command.Name())
		})
	})
}

func printNodeChange(command *cobra.Command, nodeID uint64, result string) error {
	return printResult(command, map[string]any{"ok": true, "id": nodeID}, func(output io.Writer) {
		fmt.Fprintf(output, "node %d: %s\n", nodeID, result)
	})
}
