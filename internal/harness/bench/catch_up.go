package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// maxAppliedLag is the number of log entries by which a replica that is caught
	// up may trail its leader, since it learns of a commit only with a later message.
	maxAppliedLag = 100
	// catchUpTimeout allows for copying 100 GB at 100 MB/s.
	catchUpTimeout = 20 * time.Minute
)

// checkCaughtUp defines when replicas have caught up: every partition has a serving
// leader in earlier, and in later each of its replicas has reached that leader's term
// and nearly its applied index. Whether a replica votes is irrelevant.
func checkCaughtUp(earlier, later clusterStatus) error {
	type replicaID struct{ nodeID, partitionID uint64 }
	leaders, replicas := map[uint64]*api.ReplicaStatus{}, map[replicaID]*api.ReplicaStatus{}
	for _, node := range earlier {
		for _, replica := range node.Replicas {
			if replica.State == api.ReplicaState_REPLICA_STATE_LEADER {
				leaders[replica.GetRoute().GetPartition().GetId()] = replica
			}
		}
	}
	for _, node := range later {
		for _, replica := range node.Replicas {
			partitionID := replica.GetRoute().GetPartition().GetId()
			if leaders[partitionID] == nil {
				return fmt.Errorf("node %d has replica {%v} without a serving leader", node.GetNode().GetId(), replica)
			}
			replicas[replicaID{node.GetNode().GetId(), partitionID}] = replica
		}
	}
	for partitionID, leader := range leaders {
		for _, node := range later {
			nodeID := node.GetNode().GetId()
			replica := replicas[replicaID{nodeID, partitionID}]
			isCurrent := replica != nil && replica.Route.Term == leader.Route.Term && replica.AppliedIndex+maxAppliedLag >= leader.AppliedIndex
			if leader.Route.Partition.HasReplica(nodeID) && !isCurrent {
				return fmt.Errorf("node %d has replica {%v} with leader {%v}", nodeID, replica, leader)
			}
		}
	}
	return nil
}

// waitUntilCaughtUp reads the leaders before the replicas, so that the time between
// two status requests does not appear as lag.
func (h *Harness) waitUntilCaughtUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := wait.Until(ctx, slowPollInterval, func() error {
		earlier, err := h.fetchClusterStatus(ctx)
		if err != nil {
			return err
		}
		later, err := h.fetchClusterStatus(ctx)
		if err != nil {
			return err
		}
		return checkCaughtUp(earlier, later)
	})
	if err != nil {
		return fmt.Errorf("wait until all replicas have caught up: %w", err)
	}
	return nil
}

func (h *Harness) waitForFullReplication(ctx context.Context) error {
	return waitUntil(ctx, "all replicas are voters that have caught up", slowPollInterval, func(ctx context.Context) error {
		status, err := h.fetchClusterStatus(ctx)
		if err != nil {
			return err
		}
		return CheckFullReplication(status)
	})
}

// CheckFullReplication returns an error unless every replica on the nodes is a
// voter that has caught up with a serving leader, so that any one node may fail.
func CheckFullReplication(nodes []*api.NodeStatus) error {
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			isSettled := replica.State == api.ReplicaState_REPLICA_STATE_LEADER || replica.State == api.ReplicaState_REPLICA_STATE_FOLLOWER
			if !isSettled || len(replica.GetRoute().GetPartition().GetLearners()) > 0 {
				return fmt.Errorf("node %d has replica {%v}, expected a leader or follower without learners", node.GetNode().GetId(), replica)
			}
		}
	}
	return checkCaughtUp(nodes, nodes)
}
