package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/feedcheck"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// workersPerClient makes some workers share a route cache and others not.
	workersPerClient = 2
	// gatewayWorkerInterval sends every third worker of a local cluster through its gateways.
	gatewayWorkerInterval = 3
	// progressCommitCount is how many commits must follow the last fault.
	progressCommitCount = 50
	maxSwitchInterval   = 100 * time.Millisecond
	// switchStream and faultStream select random streams that no worker uses.
	switchStream = maxWorkerCount
	faultStream  = maxWorkerCount + 1
)

// runWorkload runs the workers and planned switches beside injectFaults, and checks
// the history. injectFaults must repair its faults and return once faults ends.
func (r *run) runWorkload(ctx context.Context, config history.Config, clientConfig client.Config, injectFaults func(faults context.Context) error) error {
	connectContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var stores []*client.Client
	for range (config.WorkerCount + workersPerClient - 1) / workersPerClient {
		store, err := client.Connect(connectContext, clientConfig)
		if err != nil {
			return err
		}
		defer store.Close()
		stores = append(stores, store)
	}
	var follower *feedcheck.Follower
	if r.HasFeed {
		var err error
		if follower, err = feedcheck.StartFollower(ctx, stores[0], feedcheck.Source{}, func(client.FeedEvent) {}); err != nil {
			return err
		}
	}
	r.workload = history.NewWorkload(config)

	var tasks sync.WaitGroup
	load, stopLoad := context.WithCancel(ctx)
	faults, stopFaults := context.WithTimeout(load, r.Duration)
	for index := range config.WorkerCount {
		if r.gateways != nil && index%gatewayWorkerInterval == 1 {
			r.workload.UseGateways(index, r.gateways.selectGateway)
		}
		tasks.Go(func() {
			for load.Err() == nil {
				r.workload.RunStep(ctx, index, stores[index/workersPerClient])
			}
		})
	}
	tasks.Go(func() { r.switchLeaders(faults, config) })
	err := injectFaults(faults)
	stopFaults()
	if err == nil {
		err = r.waitForProgress(ctx)
	}
	stopLoad()
	tasks.Wait()
	if err == nil {
		err = r.workload.Finish(ctx, stores[0])
	}
	if follower != nil {
		err = errors.Join(err, follower.FinishCheck(ctx))
		r.result.FeedTransactionCount = follower.TransactionCount
	}
	for _, store := range stores {
		r.result.RebuildCount += store.GetStatistics().Rebuilds
	}
	recorded := r.workload.GetHistory()
	recorded.HasStrictSnapshots = true
	r.result.Report = history.Check(recorded)
	return errors.Join(err, context.Cause(ctx))
}

func (r *run) waitForProgress(ctx context.Context) error {
	initialCount := r.workload.GetCommitCount()
	return waitUntil(ctx, func() error {
		if count := r.workload.GetCommitCount() - initialCount; count < progressCommitCount {
			return fmt.Errorf("%d transactions committed, expected at least %d", count, progressCommitCount)
		}
		return nil
	})
}

// switchLeaders moves the leaders of the workload's partitions until ctx ends.
func (r *run) switchLeaders(ctx context.Context, config history.Config) {
	random := rand.New(rand.NewPCG(r.Seed, switchStream))
	keys := config.ListSplitKeys(maxPartitionCount)
	for ctx.Err() == nil {
		if r.switchLeader(ctx, keys[random.IntN(len(keys))], random.Uint64()) {
			r.result.SwitchCount++
		}
		_ = wait.Sleep(ctx, time.Duration(random.Int64N(int64(maxSwitchInterval))))
	}
}

// switchLeader reports whether the leader changed. A fault may prevent that.
func (r *run) switchLeader(ctx context.Context, key []byte, choice uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout/4)
	defer cancel()
	route, err := r.admin.LocateKey(ctx, key)
	if err != nil {
		return false
	}
	voters := route.Partition.Voters
	targetID := voters[choice%uint64(len(voters))]
	_, err = r.admin.TransferLeader(ctx, route.Partition.Id, targetID)
	return err == nil && targetID != route.LeaderId
}
