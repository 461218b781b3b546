package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

// addPolicyFlags returns the policy that --replicas and --leader-regions will describe.
func addPolicyFlags(command *cobra.Command) *api.ClusterPolicy {
	policy := &api.ClusterPolicy{}
	command.Flags().Uint32Var(&policy.ReplicaCount, "replicas", api.ReplicaCount, "replicas of each partition: 3 or 5")
	command.Flags().StringSliceVar(&policy.LeaderRegions, "leader-regions", nil,
		"comma-separated `regions` for leaders, most preferred first; a+b ranks two equally")
	command.PreRunE = func(*cobra.Command, []string) error {
		if policy.ReplicaCount != api.ReplicaCount && policy.ReplicaCount != api.MaxVoterCount {
			return fmt.Errorf("--replicas is %d, expected %d or %d", policy.ReplicaCount, api.ReplicaCount, api.MaxVoterCount)
		}
		return nil
	}
	return policy
}

func newClusterSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set [--replicas 3|5] [--leader-regions REGIONS]",
		Short: "Change the replica count or the regions of leaders",
		Long: `Change the policy of a running cluster. A flag that is omitted keeps its value, and
--leader-regions "" removes the preference. Replicas and leaders then move in the
background; "node wait --caught-up" returns when the replicas have.`,
		Example: "  handoffdb cluster set --replicas 5 --leader-regions a,b --cluster wallet",
		Args:    cobra.NoArgs,
	}
	requested := addPolicyFlags(command)
	command.MarkFlagsOneRequired("replicas", "leader-regions")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithAdmin(command, func(ctx context.Context, cluster *admin.Admin) error {
			policy, err := cluster.UpdatePolicy(ctx, func(policy *api.ClusterPolicy) {
				if command.Flags().Changed("replicas") {
					policy.ReplicaCount = requested.ReplicaCount
				}
				if command.Flags().Changed("leader-regions") {
					policy.LeaderRegions = requested.LeaderRegions
				}
			})
			if err != nil {
				return err
			}
			return printResult(command, map[string]any{"ok": true, "policy": admin.SummarizePolicy(policy)}, func(output io.Writer) { printPolicy(output, policy) })
		})
	}
	addRequestFlags(command)
	return command
}

func printPolicy(output io.Writer, policy *api.ClusterPolicy) {
	fmt.Fprintf(output, "Policy: %s\n", policy.Describe())
}
