package placement

import (
	"context"
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// decommissionPollInterval is short against a round of the controller.
const decommissionPollInterval = 100 * time.Millisecond

// StartDecommission asks the controller to empty and remove a node, which may be
// unreachable. It refuses if the node's replicas have nowhere to go.
func StartDecommission(ctx context.Context, cluster *admin.Admin, nodeID uint64) error {
	return cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
		member := membership.GetMember(nodeID)
		if member == nil {
			return fmt.Errorf("node %d is not a member of the cluster", nodeID)
		}
		if member.IsRemoved() {
			return nil
		}
		member.IsLeaving = member.HasBegunRemoval()
		member.State = api.MemberState_MEMBER_STATE_DECOMMISSIONING
		observed, err := observeCluster(ctx, cluster, membership)
		if err != nil {
			return err
		}
		if err := checkDecommission(newTracker(DefaultSettings()).buildState(observed), nodeID); err != nil {
			return fmt.Errorf("node %d cannot be decommissioned: %w", nodeID, err)
		}
		return nil
	})
}

// CancelDecommission makes a decommissioning node active again. It stays drained.
func CancelDecommission(ctx context.Context, cluster *admin.Admin, nodeID uint64) error {
	return cluster.UpdateMembership(ctx, func(membership *api.Membership) error {
		switch member := membership.GetMember(nodeID); {
		case member == nil:
			return fmt.Errorf("node %d is not a member of the cluster", nodeID)
		case member.IsRemoved():
			return api.NewRemovedError(nodeID)
		case member.HasBegunRemoval():
			return fmt.Errorf("the decommission of node %d cannot be cancelled: the node has no replicas, and its removal has begun", nodeID)
		default:
			member.State = api.MemberState_MEMBER_STATE_ACTIVE
			return nil
		}
	})
}

// WaitForDecommission returns once the node is removed, and all reachable nodes know.
func WaitForDecommission(ctx context.Context, cluster *admin.Admin, nodeID uint64) error {
	for {
		membership, err := cluster.GetMembership(ctx)
		if err == nil {
			if member := membership.GetMember(nodeID); member.IsRemoved() {
				return announceRemoval(ctx, cluster, nodeID)
			} else if !member.IsDecommissioning() {
				return fmt.Errorf("the decommission of node %d was cancelled", nodeID)
			}
			err = platform.FromContext(ctx).Sleep(ctx, decommissionPollInterval)
		}
		if err != nil {
			return fmt.Errorf("the decommission of node %d continues in the background: %w", nodeID, err)
		}
	}
}

func announceRemoval(ctx context.Context, cluster *admin.Admin, nodeID uint64) error {
	nodes, err := cluster.ListNodes(ctx)
	// A node that does not answer learns of the removal from its peers.
	platform.RunTasks(ctx, reportTimeout, nodes, func(ctx context.Context, index int) error {
		return cluster.Announce(ctx, nodes[index].Id, &api.Announce{RemovedNodeIds: []uint64{nodeID}})
	})
	return err
}
