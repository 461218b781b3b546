package placement

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// reportTimeout is how long a round waits for a silent node.
const reportTimeout = 2 * time.Second

// observeCluster asks every member for the partitions that it leads.
func observeCluster(ctx context.Context, cluster *admin.Admin, membership *api.Membership) (observed observation, err error) {
	observed = observation{time: platform.FromContext(ctx).GetMonotonicTime(), membership: membership}
	if observed.nodes, err = cluster.ListNodes(ctx); err != nil {
		return observed, err
	}
	var nodeIDs []uint64
	for _, node := range observed.nodes {
		nodeIDs = append(nodeIDs, node.Id)
	}
	observed.reports = collectReports(ctx, nodeIDs, cluster.GetLeaderReport)
	return observed, ctx.Err()
}

// collectReports returns the answers to query by node ID.
func collectReports(ctx context.Context, nodeIDs []uint64, query func(context.Context, uint64) (*api.NodeStatus, error)) map[uint64]*api.NodeStatus {
	reports := make([]*api.NodeStatus, len(nodeIDs))
	errs := platform.RunTasks(ctx, reportTimeout, nodeIDs, func(ctx context.Context, index int) (err error) {
		reports[index], err = query(ctx, nodeIDs[index])
		return err
	})
	reportsByID := map[uint64]*api.NodeStatus{}
	for index, id := range nodeIDs {
		if errs[index] == nil {
			reportsByID[id] = reports[index]
		}
	}
	return reportsByID
}
