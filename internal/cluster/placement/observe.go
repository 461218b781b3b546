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
	observed = observation{time: platform.FromContext(ctx).GetMonotonicTime(), membership: membership, reports: map[uint64]*api.NodeStatus{}}
	if observed.nodes, err = cluster.ListNodes(ctx); err != nil {
		return observed, err
	}
	reports := make([]*api.NodeStatus, len(observed.nodes))
	errs := platform.RunTasks(ctx, reportTimeout, observed.nodes, func(ctx context.Context, index int) (err error) {
		reports[index], err = cluster.GetLeaderReport(ctx, observed.nodes[index].Id)
		return err
	})
	for index, node := range observed.nodes {
		if errs[index] == nil {
			observed.reports[node.Id] = reports[index]
		}
	}
	return observed, ctx.Err()
}
