package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
)

// The faults of RunFailover.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
	// FaultCut silences a node's links to its peers. Clients still reach it.
	FaultCut = "cut"
	// FaultCPU saturates this machine's processors. No node fails.
	FaultCPU = "cpu"
)

// maxAppliedLag is the number of log entries by which a replica that is caught
// up may trail its leader, since their statuses are not read at the same instant.
const maxAppliedLag = 100

var errRemoteCluster = errors.New("requires a temporary cluster or a local cluster directory")

// injectFault starts a fault that lasts until healFault or Close. Only one fault
// is active at a time.
func (h *Harness) injectFault(fault string, nodeID uint64) error {
	switch fault {
	case FaultKill:
		h.undoFault = func() error { return h.processes.Restart(nodeID) }
		return h.processes.Kill(nodeID)
	case FaultPause:
		h.undoFault = func() error { return h.processes.Resume(nodeID) }
		return h.processes.Pause(nodeID)
	default:
		h.undoFault = func() error { h.mesh.Heal(); return nil }
		h.mesh.Isolate(nodeID)
		return nil
	}
}

// healFault ends the active fault, if any, and waits until every replica is a
// voter that has caught up.
func (h *Harness) healFault(ctx context.Context) error {
	if h.undoFault == nil {
		return nil
	}
	undoFault := h.undoFault
	h.undoFault = nil
	if err := undoFault(); err != nil {
		return err
	}
	return h.waitForFullReplication(ctx)
}

func (h *Harness) waitForFullReplication(ctx context.Context) error {
	return waitUntil(ctx, "all replicas have caught up", slowPollInterval, func(ctx context.Context) error {
		status, err := h.fetchClusterStatus(ctx)
		if err != nil {
			return err
		}
		return CheckFullReplication(status)
	})
}

// CheckFullReplication returns an error unless every replica on the nodes is a
// voter that has caught up with a serving leader.
func CheckFullReplication(nodes []*api.NodeStatus) error {
	leaders := map[uint64]*api.ReplicaStatus{}
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			if replica.State == api.ReplicaState_REPLICA_STATE_LEADER {
				leaders[replica.GetRoute().GetPartition().GetId()] = replica
			}
		}
	}
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			descriptor := replica.GetRoute().GetPartition()
			leader := leaders[descriptor.GetId()]
			isCurrent := replica == leader || (leader != nil && replica.State == api.ReplicaState_REPLICA_STATE_FOLLOWER && replica.Route.Term == leader.Route.Term)
			if !isCurrent || len(descriptor.Learners) > 0 || replica.AppliedIndex+maxAppliedLag < leader.AppliedIndex {
				return fmt.Errorf("node %d has replica {%v} with leader {%v}", node.GetNode().GetId(), replica, leader)
			}
		}
	}
	return nil
}
