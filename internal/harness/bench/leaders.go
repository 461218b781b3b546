package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// fastPollInterval is the resolution of a measured wait.
	fastPollInterval = 2 * time.Millisecond
	// slowPollInterval serves waits that are not measured.
	slowPollInterval = 100 * time.Millisecond
)

// waitUntil calls check until it returns nil, for at most recoveryTimeout.
func waitUntil(ctx context.Context, condition string, interval time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := wait.Until(ctx, interval, func() error { return check(ctx) }); err != nil {
		return fmt.Errorf("wait until %s: %w", condition, err)
	}
	return nil
}

// locatePartition returns the route that the partition's serving leader reports.
func (h *Harness) locatePartition(ctx context.Context, target partition) (*api.Route, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	route, err := h.admin.LocateKey(ctx, target.formatPrefix(h.name))
	if err != nil {
		return nil, fmt.Errorf("locate partition %d: %w", target.id, err)
	}
	return route, nil
}

func (h *Harness) transferLeader(ctx context.Context, target partition, nodeID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	if _, err := h.admin.TransferLeader(ctx, target.id, nodeID); err != nil {
		return fmt.Errorf("transfer partition %d to node %d: %w", target.id, nodeID, err)
	}
	return nil
}

func getNextVoter(route *api.Route) uint64 {
	voters := route.Partition.Voters
	return voters[(slices.Index(voters, route.LeaderId)+1)%len(voters)]
}

func (h *Harness) transferToNextVoter(ctx context.Context, target partition, route *api.Route) error {
	if len(route.Partition.Voters) == 1 {
		return fmt.Errorf("partition %d has one voter, and a switch requires two", target.id)
	}
	return h.transferLeader(ctx, target, getNextVoter(route))
}

// transferToOtherVoter is transferToNextVoter, but tries the remaining voters if that one is refused.
func (h *Harness) transferToOtherVoter(ctx context.Context, target partition, route *api.Route) error {
	err := h.transferToNextVoter(ctx, target, route)
	for _, voterID := range route.Partition.Voters {
		if isRefusedRequest(err) && voterID != route.LeaderId && voterID != getNextVoter(route) {
			err = h.transferLeader(ctx, target, voterID)
		}
	}
	return err
}

// checkLeader returns an error unless the node leads all the partitions.
func (h *Harness) checkLeader(ctx context.Context, partitions []partition, nodeID uint64) error {
	for _, target := range partitions {
		route, err := h.locatePartition(ctx, target)
		if err != nil {
			return err
		}
		if route.LeaderId != nodeID {
			return fmt.Errorf("node %d leads partition %d, expected node %d", route.LeaderId, target.id, nodeID)
		}
	}
	return nil
}

// waitForNewLeaders returns once another node serves each of the partitions.
func (h *Harness) waitForNewLeaders(ctx context.Context, partitions []partition, oldLeaderID uint64) error {
	for _, target := range partitions {
		err := waitUntil(ctx, fmt.Sprintf("partition %d has a new leader", target.id), fastPollInterval, func(ctx context.Context) error {
			route, err := h.locatePartition(ctx, target)
			if err == nil && route.LeaderId == oldLeaderID {
				return fmt.Errorf("node %d still leads", oldLeaderID)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
