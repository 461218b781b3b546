// Package replicacheck compares the replicas of partitions while they serve.
//
// Each replica hashes its state as of the same log entry (package partition/digest), which reads
// all its stored data. The replicas that differ from a majority, or cannot read their data, are
// reported. Nothing is repaired. All blocking goes through the platform of the context.
package replicacheck

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// leaderTimeout exceeds a failover, and applyTimeout is how long a follower may lag behind the entry.
	leaderTimeout, applyTimeout = 10 * time.Second, 10 * time.Second
	// A restart, a move or a Raft snapshot can make a replica miss one attempt.
	attemptCount, retryDelay = 3, 500 * time.Millisecond
	noTimeout                = math.MaxInt64 / 2
)

// Checker runs the checks of one cluster.
type Checker struct {
	Cluster *admin.Admin
	// BytesPerSecond bounds the reads of each node.
	BytesPerSecond uint64
}

// CheckAll checks all partitions, those that splits add meanwhile included. It passes each result
// to report, one at a time.
func (c Checker) CheckAll(ctx context.Context, report func(Result)) error {
	nodes, err := c.Cluster.ListNodes(ctx)
	if err != nil {
		return err
	}
	isChecked, pendingIDs := map[uint64]bool{}, []uint64{api.MetadataPartitionID}
	for {
		routes, err := c.Cluster.ListPartitions(ctx)
		if err != nil {
			return err
		}
		for _, route := range routes {
			if id := route.Partition.Id; !isChecked[id] {
				isChecked[id], pendingIDs = true, append(pendingIDs, id)
			}
		}
		if len(pendingIDs) == 0 {
			return nil
		}
		// With one check per node, each node has about as many as a partition has replicas.
		c.checkConcurrently(ctx, pendingIDs, len(nodes), report)
		pendingIDs = nil
	}
}

func (c Checker) checkConcurrently(ctx context.Context, partitionIDs []uint64, taskCount int, report func(Result)) {
	var mutex sync.Mutex
	takeID := func() (id uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(partitionIDs) > 0 {
			id, partitionIDs = partitionIDs[0], partitionIDs[1:]
		}
		return id
	}
	platform.RunTasks(ctx, noTimeout, make([]struct{}, taskCount), func(ctx context.Context, _ int) error {
		for id := takeID(); id != 0; id = takeID() {
			result := c.CheckPartition(ctx, id)
			if ctx.Err() != nil {
				break
			}
			mutex.Lock()
			report(result)
			mutex.Unlock()
		}
		return nil
	})
}

// CheckPartition compares all voters and learners of one partition.
func (c Checker) CheckPartition(ctx context.Context, partitionID uint64) Result {
	for attempt := 1; ; {
		result, isRepeatable := c.attemptCheck(ctx, partitionID, attempt == attemptCount)
		if !result.isBusy {
			attempt++
		}
		if !isRepeatable || result.HasFault() || attempt > attemptCount || platform.FromContext(ctx).Sleep(ctx, retryDelay) != nil {
			return result
		}
	}
}

// attemptCheck compares the replicas that answer. Unless isLast, it reads nothing if one does not.
func (c Checker) attemptCheck(ctx context.Context, partitionID uint64, isLast bool) (_ Result, isRepeatable bool) {
	system := platform.FromContext(ctx)
	leaderContext, cancel := system.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	route, err := c.Cluster.LocatePartition(leaderContext, partitionID)
	if err != nil {
		return newUncheckedResult(partitionID, err), false
	}
	nodeIDs := slices.Sorted(slices.Values(route.Partition.ListReplicas()))
	request := &api.GetDigest{PartitionId: partitionID, CheckId: system.GetRandom() | 1, BytesPerSecond: c.BytesPerSecond}
	errs := platform.RunTasks(ctx, noTimeout, nodeIDs, func(ctx context.Context, index int) error {
		_, err := c.getDigest(ctx, nodeIDs[index], request, false)
		return err
	})
	for _, err := range errs {
		if err == nil {
			continue
		}
		if result := newUncheckedResult(partitionID, err); !isLast || result.isBusy || result.Denial != nil {
			return result, result.Denial == nil
		}
	}
	logRequest := &api.Request{PartitionId: partitionID, Body: &api.Request_LogCheck{LogCheck: &api.LogCheck{CheckId: request.CheckId}}}
	if _, err := c.Cluster.GetRouter().Call(leaderContext, logRequest, 0); err != nil {
		return newUncheckedResult(partitionID, err), false
	}
	replicas := make([]replicaAnswer, len(nodeIDs))
	platform.RunTasks(ctx, noTimeout, nodeIDs, func(ctx context.Context, index int) error {
		if replicas[index] = (replicaAnswer{nodeID: nodeIDs[index], err: errs[index]}); errs[index] == nil {
			replicas[index].digest, replicas[index].err = c.waitForDigest(ctx, nodeIDs[index], request)
		}
		return nil
	})
	result := compareReplicas(route.Partition, replicas)
	return result, len(result.Problems) > 0
}

func (c Checker) getDigest(ctx context.Context, nodeID uint64, request *api.GetDigest, waits bool) (*api.ReplicaDigest, error) {
	body := &api.GetDigest{PartitionId: request.PartitionId, CheckId: request.CheckId, BytesPerSecond: request.BytesPerSecond, Waits: waits}
	response, err := c.Cluster.GetRouter().CallNode(ctx, nodeID, &api.Request{Body: &api.Request_GetDigest{GetDigest: body}}, admin.NodeTimeout+time.Second)
	return response.GetDigest(), err
}

func (c Checker) waitForDigest(ctx context.Context, nodeID uint64, request *api.GetDigest) (*api.ReplicaDigest, error) {
	system := platform.FromContext(ctx)
	for deadline := system.GetMonotonicTime() + applyTimeout; ; {
		digest, err := c.getDigest(ctx, nodeID, request, true)
		if err != nil || digest.GetIsComplete() {
			return digest, err
		}
		if digest.GetIndex() == 0 && system.GetMonotonicTime() >= deadline {
			return nil, fmt.Errorf("the replica has not applied the entry of the check within %v, or has restarted", applyTimeout)
		}
	}
}
