package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

func newNodeListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the nodes with their state and load",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
				overview, err := cluster.GetOverview(ctx, &api.GetNodeStatus{})
				if err != nil {
					return err
				}
				identity := cluster.GetClusterIdentity()
				result := map[string]any{
					"nodes": overview.Nodes, "cluster_identity": identity,
					"policy": admin.SummarizePolicy(overview.Policy), "policy_violations": overview.Violations,
				}
				return printResult(command, result, func(output io.Writer) {
					if printNodeTable(output, overview.Nodes); identity != "" {
						fmt.Fprintf(output, "Cluster identity: %s\n", identity)
					}
					printPolicy(output, overview.Policy)
					for _, violation := range overview.Violations {
						fmt.Fprintf(output, "Policy violation: %s\n", violation.Message)
					}
				})
			})
		},
	}
}

func printNodeTable(output io.Writer, summaries []admin.NodeSummary) {
	fmt.Fprintln(output, "ID\tADDRESS\tZONE\tSTATE\tLEADERS\tREPLICAS\tRECOVERING\tTRANSACTIONS\tMETADATA\tFORMAT\tBUILD\tDETAIL")
	for _, s := range summaries {
		fmt.Fprintf(output, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%d\t%s\t%d of %d\t%s\t%s\n",
			s.ID, s.Address, s.Zone, s.State, s.LeaderCount, s.ReplicaCount, s.RecoveringCount, s.OpenTransactions,
			s.MetadataState, s.FormatVersion, s.MaxFormatVersion, s.BuildVersion, s.Detail)
	}
}
