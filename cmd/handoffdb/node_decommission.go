package main

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func newDecommissionCommand() *cobra.Command {
	var shouldCancel bool
	command := &cobra.Command{
		Use:   "decommission NODE",
		Short: "Move a node's leaders and replicas away, and remove it permanently",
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
				return printNodeChange(command, nodeID, "decommission "+result)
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
	if err := waitForDecommission(getCopyContext(ctx, command), command, cluster, nodeID); err != nil || clusterDirectory == "" {
		return err
	}
	local, err := localcluster.Load(clusterDirectory)
	if err != nil {
		return err
	}
	return local.MarkRemoved(nodeID)
}

func waitForDecommission(ctx context.Context, command *cobra.Command, cluster *admin.Admin, nodeID uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer startProgressReports(command, &decommissionProgress{ctx: ctx, cluster: cluster, nodeID: nodeID})()
	defer cancel()
	return placement.WaitForDecommission(ctx, cluster, nodeID)
}

// decommissionProgress surveys the cluster at most once per waitProgressInterval.
type decommissionProgress struct {
	ctx         context.Context
	cluster     *admin.Admin
	nodeID      uint64
	description string
	surveyTime  time.Time
}

// String repeats the previous description if the survey fails.
func (p *decommissionProgress) String() string {
	if time.Since(p.surveyTime) >= waitProgressInterval {
		if overview, err := p.cluster.GetOverview(p.ctx, &api.GetNodeStatus{}); err == nil {
			p.description, p.surveyTime = overview.DescribeDecommission(p.nodeID), time.Now()
		}
	}
	return cmp.Or(p.description, "surveying the nodes")
}
