package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/harness/history"
	"github.com/handoffdb/handoffdb/internal/harness/linkproxy"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// nodeCount leaves one node without a replica of each partition, to move one to.
	nodeCount             = api.ReplicaCount + 1
	initialPartitionCount = 5
	maxPartitionCount     = 64
	// maxFaultDuration exceeds the time after which a dead voter is demoted.
	maxFaultDuration = 8 * time.Second
	maxFaultInterval = time.Second
)

// injector injects the faults of one run, from one goroutine.
type injector struct {
	*run
	cluster *localcluster.Cluster
	mesh    *linkproxy.Mesh
	random  *rand.Rand
	// deadline ends when no more faults are due.
	deadline  context.Context
	splitKeys [][]byte
	// schedule holds the rest of a permutation of all faults.
	schedule []fault
	// faultyNodeIDs holds the targets of the faults in progress.
	faultyNodeIDs []uint64
}

func (r *run) verifyLocalCluster(ctx context.Context, config history.Config) (err error) {
	// Few prefixes cause many conflicts, and many prefixes a high commit rate.
	config.Prefixes = make([]string, 2<<(r.Seed%4))
	for index := range config.Prefixes {
		config.Prefixes[index] = fmt.Sprintf("history/%02d/", index)
	}
	options := localcluster.Options{
		Directory: filepath.Join(r.directory, "cluster"), Binary: r.Binary, NodeCount: nodeCount,
		ServerArguments: slices.Concat(listPlacementArguments(), r.ServerArguments),
	}
	for _, key := range config.ListSplitKeys(initialPartitionCount - 1) {
		options.SplitKeys = append(options.SplitKeys, string(key))
	}
	i := &injector{run: r, random: rand.New(rand.NewPCG(r.Seed, faultStream)), splitKeys: config.ListSplitKeys(maxPartitionCount)}
	if i.cluster, i.mesh, err = linkproxy.StartExtensibleCluster(ctx, options, maxReplacementCount); err != nil {
		return err
	}
	defer i.mesh.Close()
	defer func() { err = errors.Join(err, i.cluster.Stop(), CheckLogs(i.cluster)) }()
	if r.isScheduled(foreignNodesFault) {
		if err := i.createEarlierCluster(ctx); err != nil {
			return err
		}
	}
	if r.admin, err = admin.Connect(ctx, i.cluster.GetClientConfig()); err != nil {
		return err
	}
	defer r.admin.Close()
	r.gateways = &gatewayPool{identity: r.admin.GetClusterIdentity()}
	if err := r.gateways.connectNodes(i.cluster.ListMembers()); err != nil {
		return err
	}
	defer r.gateways.close()
	lossyContext := platform.NewContext(ctx, lossyPlatform{platform.FromContext(ctx)})
	err = r.runWorkload(lossyContext, config, i.cluster.GetClientConfig(), func(deadline context.Context) error {
		for i.deadline = deadline; deadline.Err() == nil; {
			_ = wait.Sleep(deadline, i.drawDuration(maxFaultInterval))
			if err := i.injectFault(ctx, i.drawScheduledFault()); err != nil {
				return err
			}
		}
		if err := WaitUntilHealthy(ctx, i.cluster, r.admin); err != nil {
			return err
		}
		return compareReplicas(ctx, r.admin)
	})
	if err != nil {
		return err
	}
	return checkRunning(i.cluster, i.cluster.ListMembers()...)
}

func (o Options) isScheduled(faultName string) bool {
	return len(o.FaultNames) == 0 || slices.Contains(o.FaultNames, faultName)
}

// drawScheduledFault returns every fault once before it repeats any.
func (i *injector) drawScheduledFault() fault {
	if len(i.schedule) == 0 {
		i.schedule = slices.DeleteFunc(listFaults(), func(f fault) bool { return !i.isScheduled(f.name) })
		i.random.Shuffle(len(i.schedule), func(a, b int) { i.schedule[a], i.schedule[b] = i.schedule[b], i.schedule[a] })
	}
	next := i.schedule[0]
	i.schedule = i.schedule[1:]
	return next
}

// injectFault applies f to a node without a fault, and repairs it.
func (i *injector) injectFault(ctx context.Context, f fault) error {
	nodes := i.listNodesWithoutFault()
	if err := checkRunning(i.cluster, nodes...); err != nil || i.deadline.Err() != nil {
		return err
	}
	node := nodes[i.random.IntN(len(nodes))]
	i.faultyNodeIDs = append(i.faultyNodeIDs, node.ID)
	defer func() { i.faultyNodeIDs = i.faultyNodeIDs[:len(i.faultyNodeIDs)-1] }()
	i.result.FaultCounts[f.name]++
	i.Logger.Info("fault begins", "fault", f.name, "node", node.ID, "commit_count", i.workload.GetCommitCount())
	if err := f.inject(i, ctx, node); err != nil {
		return fmt.Errorf("fault %s on node %d: %w", f.name, node.ID, err)
	}
	i.Logger.Info("fault ends", "fault", f.name, "node", node.ID, "commit_count", i.workload.GetCommitCount())
	return nil
}

func (i *injector) listNodesWithoutFault() []localcluster.Node {
	return slices.DeleteFunc(i.cluster.ListMembers(), func(node localcluster.Node) bool {
		return slices.Contains(i.faultyNodeIDs, node.ID)
	})
}

// sustainFault lets the current fault last, and sometimes overlaps it with a second.
func (i *injector) sustainFault(ctx context.Context) error {
	_ = wait.Sleep(i.deadline, i.drawDuration(maxFaultDuration))
	if len(i.faultyNodeIDs) > 1 || i.random.IntN(3) > 0 {
		return nil
	}
	return i.injectOverlappingFault(ctx)
}

func (i *injector) injectOverlappingFault(ctx context.Context) error {
	candidates := slices.DeleteFunc(listFaults(), func(f fault) bool { return !f.canOverlap })
	return i.injectFault(ctx, candidates[i.random.IntN(len(candidates))])
}

// drawDuration returns up to limit, with a median of an eighth of it.
func (i *injector) drawDuration(limit time.Duration) time.Duration {
	fraction := i.random.Float64()
	return time.Duration(fraction * fraction * fraction * float64(limit))
}
