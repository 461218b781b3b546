package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/replicacheck"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// WaitUntilHealthy waits until every partition has a leader and all its voters,
// and each voter has applied what the leader had applied at some time during the
// call. It fails at once if a node is not running.
func WaitUntilHealthy(ctx context.Context, cluster *localcluster.Cluster, operator *admin.Admin) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	targetIndexes := map[uint64]uint64{}
	return waitUntil(ctx, func() error {
		if err := checkRunning(cluster, cluster.ListMembers()...); err != nil {
			cancel(err)
			return err
		}
		return checkHealth(ctx, cluster, operator, targetIndexes)
	})
}

// checkHealth adds each partition's applied index to targetIndexes when it first
// finds the leader.
func checkHealth(ctx context.Context, cluster *localcluster.Cluster, operator *admin.Admin, targetIndexes map[uint64]uint64) error {
	// replicas is keyed by partition ID, then by node ID.
	replicas := map[uint64]map[uint64]*api.ReplicaStatus{}
	for _, node := range cluster.ListMembers() {
		status, err := operator.GetNodeStatus(ctx, node.ID)
		if err != nil {
			return fmt.Errorf("node %d does not answer: %w", node.ID, err)
		}
		for _, replica := range status.Replicas {
			partitionID := replica.GetRoute().GetPartition().GetId()
			if replicas[partitionID] == nil {
				replicas[partitionID] = map[uint64]*api.ReplicaStatus{}
			}
			replicas[partitionID][node.ID] = replica
		}
	}
	var errs []error
	for partitionID, byNode := range replicas {
		if err := checkPartition(partitionID, byNode, targetIndexes); err != nil {
			errs = append(errs, fmt.Errorf("partition %d %w", partitionID, err))
		}
	}
	return errors.Join(errs...)
}

// HasDefaultVoters reports whether partition has no learner, and three voters. The metadata partition may also have five.
func HasDefaultVoters(partition *api.Descriptor) bool {
	voterCount := len(partition.Voters)
	return len(partition.Learners) == 0 && (voterCount == api.ReplicaCount || voterCount == api.MaxVoterCount && partition.Id == api.MetadataPartitionID)
}

func checkPartition(partitionID uint64, byNode map[uint64]*api.ReplicaStatus, targetIndexes map[uint64]uint64) error {
	var leader *api.ReplicaStatus
	for _, replica := range byNode {
		if replica.State == api.ReplicaState_REPLICA_STATE_LEADER && replica.Route.Term >= leader.GetRoute().GetTerm() {
			leader = replica
		}
	}
	if leader == nil {
		return fmt.Errorf("has no leader: %v", byNode)
	}
	if _, isKnown := targetIndexes[partitionID]; !isKnown {
		targetIndexes[partitionID] = leader.AppliedIndex
	}
	descriptor := leader.Route.Partition
	if !HasDefaultVoters(descriptor) {
		return fmt.Errorf("has voters %v and learners %v: %v", descriptor.Voters, descriptor.Learners, byNode)
	}
	for _, nodeID := range descriptor.Voters {
		if replica := byNode[nodeID]; replica == nil || replica.State == api.ReplicaState_REPLICA_STATE_RECOVERING || replica.AppliedIndex < targetIndexes[partitionID] {
			return fmt.Errorf("has not reached index %d on node %d: %v", targetIndexes[partitionID], nodeID, replica)
		}
	}
	return nil
}

// checkRunning fails if one of nodes has exited.
func checkRunning(cluster *localcluster.Cluster, nodes ...localcluster.Node) error {
	for _, node := range nodes {
		if pid, err := cluster.GetPID(node.ID); err != nil {
			return err
		} else if pid == 0 {
			return fmt.Errorf("node %d exited by itself; see %s", node.ID, cluster.GetLogPath(node.ID))
		}
	}
	return nil
}

// compareReplicas fails if a replica differs or is damaged. One that the controller is moving may remain unchecked.
func compareReplicas(ctx context.Context, operator *admin.Admin) error {
	const bytesPerSecond = 1 << 30
	var faults []error
	err := replicacheck.Checker{Cluster: operator, BytesPerSecond: bytesPerSecond}.CheckAll(ctx, func(result replicacheck.Result) {
		if result.HasFault() {
			faults = append(faults, fmt.Errorf("the replicas of partition %d disagree at index %d: %+v", result.PartitionID, result.Index, result.Problems))
		}
	})
	return errors.Join(append(faults, err)...)
}

// CheckLogs fails if a node has crashed, even one that was about to be killed.
func CheckLogs(cluster *localcluster.Cluster) error {
	const maxExcerptBytes = 2 << 10
	for _, node := range cluster.Nodes {
		path := cluster.GetLogPath(node.ID)
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for _, marker := range []string{"\npanic: ", "\nfatal error: ", "\nWARNING: DATA RACE"} {
			if index := bytes.Index(content, []byte(marker)); index >= 0 {
				return fmt.Errorf("node %d crashed; %s says:%s", node.ID, path, content[index:min(len(content), index+maxExcerptBytes)])
			}
		}
	}
	return nil
}
