package placement

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/platform"
)

const (
	// reportTimeout is how long a round waits for a silent node.
	reportTimeout = 2 * time.Second
	// taskPollInterval is short against a round.
	taskPollInterval = 10 * time.Millisecond
)

// runTasks calls task for all elements concurrently, cancels the calls after
// timeout, and returns their errors once all have returned.
func runTasks[T any](ctx context.Context, timeout time.Duration, elements []T, task func(ctx context.Context, index int) error) []error {
	system := platform.FromContext(ctx)
	taskContext, cancel := context.WithCancel(ctx)
	defer cancel()
	errs := make([]error, len(elements))
	var finishedCount atomic.Int64
	for index := range elements {
		system.Go(func() {
			errs[index] = task(taskContext, index)
			finishedCount.Add(1)
		})
	}
	for deadline := system.GetMonotonicTime() + timeout; finishedCount.Load() < int64(len(elements)); {
		if system.GetMonotonicTime() >= deadline {
			cancel()
		}
		_ = system.Sleep(context.WithoutCancel(ctx), taskPollInterval) // The context never ends.
	}
	return errs
}

// observeCluster asks every member for the partitions that it leads.
func observeCluster(ctx context.Context, cluster *admin.Admin, membership *api.Membership) (observed observation, err error) {
	observed = observation{time: platform.FromContext(ctx).GetMonotonicTime(), membership: membership, reports: map[uint64]*api.NodeStatus{}}
	if observed.nodes, err = cluster.ListNodes(ctx); err != nil {
		return observed, err
	}
	reports := make([]*api.NodeStatus, len(observed.nodes))
	errs := runTasks(ctx, reportTimeout, observed.nodes, func(ctx context.Context, index int) (err error) {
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
