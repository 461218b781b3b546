package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/bench"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/verify"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const (
	// loadedPartitionCount is the number of partitions with accounts. Partition n
	// starts with the keys that have the prefix "pn/".
	loadedPartitionCount = 4
	accountCount         = 400
	// paymentRate is low enough for several clusters on two cores.
	paymentRate = 200
)

// loadedCluster is a cluster without proxies under payment load. When the test
// ends, no payment may have failed and all balances must be right.
type loadedCluster struct {
	*testCluster
	paymentCount atomic.Int64
}

// startLoadedCluster marks t as parallel. The controller runs fast rounds.
func startLoadedCluster(t *testing.T, options localcluster.Options) *loadedCluster {
	t.Parallel()
	options.ServerArguments = append(options.ServerArguments, "--placement-interval=100ms", "--loops=1")
	var prefixes [][]byte
	for index := range loadedPartitionCount {
		prefixes = append(prefixes, fmt.Appendf(nil, "p%d/", index+1))
		options.SplitKeys = append(options.SplitKeys, string(prefixes[index]))
	}
	options.SplitKeys = options.SplitKeys[1:]
	c := &loadedCluster{testCluster: startLocalCluster(context.Background(), t, testTimeout+getMoveTimeout(), options)}
	c.attachToCluster()
	c.startPayments(workload.NewLayout(prefixes, accountCount))
	return c
}

func (c *loadedCluster) startPayments(layout workload.Layout) {
	const crossPartitionFraction = 0.2
	store := bench.NewStore(c.connect(true))
	c.requireSuccess(workload.Load(c.ctx, store, layout, workload.AllPartitions))
	stream := workload.NewStream(layout, workload.NewSpecification(workload.PatternZipf, crossPartitionFraction))
	ctx, stop := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		workload.Run(ctx, store, stream, workload.RunOptions{Rate: paymentRate, RecordSample: func(sample workload.Sample) {
			if c.paymentCount.Add(1); sample.Err != nil {
				c.t.Errorf("payment %d failed: %v", sample.Sequence, sample.Err)
			}
		}})
	})
	c.t.Cleanup(func() {
		defer group.Wait()
		defer stop()
		if c.t.Failed() {
			return
		}
		c.waitForPayments()
		stop()
		group.Wait()
		_, err := workload.Verify(c.ctx, store, layout, workload.AllPartitions, []workload.Receipt{stream.GetReceipt()})
		c.requireSuccess(err)
	})
	c.waitForPayments()
}

// waitForPayments returns after enough payments to have reached every partition.
func (c *loadedCluster) waitForPayments() {
	c.t.Helper()
	expected := c.paymentCount.Load() + paymentRate/4
	c.waitUntil("payments complete", func() bool { return c.paymentCount.Load() >= expected })
}

func (c *loadedCluster) addNode(arguments ...string) uint64 {
	c.t.Helper()
	node, err := c.AddNode(c.ctx, arguments...)
	c.requireSuccess(err)
	return node.ID
}

func (c *loadedCluster) listPartitions() []*api.Route {
	c.t.Helper()
	routes, err := c.admin.ListPartitions(c.ctx)
	c.requireSuccess(err)
	return routes
}

// waitForReplicas waits until every partition, that of the metadata included, has
// all its voters, which have a current replica and are not among excludedIDs.
func (c *loadedCluster) waitForReplicas(excludedIDs ...uint64) {
	c.t.Helper()
	c.waitUntil("all partitions are fully replicated", func() bool {
		for _, route := range append(c.listPartitions(), c.locatePartition(api.MetadataPartitionID)) {
			partition := route.Partition
			if route.LeaderId == 0 || !verify.HasDefaultVoters(partition) || slices.ContainsFunc(excludedIDs, partition.HasReplica) {
				return false
			}
			for _, nodeID := range partition.Voters {
				if !slices.ContainsFunc(c.getNodeStatus(nodeID).Replicas, func(replica *api.ReplicaStatus) bool {
					return replica.Route.Partition.Id == partition.Id && replica.State != api.ReplicaState_REPLICA_STATE_RECOVERING
				}) {
					return false
				}
			}
		}
		return true
	})
}

func (c *loadedCluster) requireErrorText(err error, expected string) {
	c.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}
