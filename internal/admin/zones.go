package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// Domain is a zone, or a region if Zone is empty.
type Domain struct{ Zone, Region string }

// String names the domain in a sentence.
func (d Domain) String() string {
	if d.Zone != "" {
		return fmt.Sprintf("zone %q", d.Zone)
	}
	return fmt.Sprintf("region %q", d.Region)
}

// ListDomainNodes returns the IDs of at least one node, or an error.
func (a *Admin) ListDomainNodes(ctx context.Context, domain Domain) (nodeIDs []uint64, err error) {
	nodes, err := a.ListNodes(ctx)
	for _, node := range nodes {
		if node.Zone != "" && (node.Zone == domain.Zone || domain.Zone == "" && api.GetRegion(node.Zone) == domain.Region) {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	if err == nil && len(nodeIDs) == 0 {
		err = fmt.Errorf("no node is in %v", domain)
	}
	return nodeIDs, err
}

// DrainNodes is DrainForStop for all nodeIDs at once, so that none hands its leaders to another. If
// one is unreachable or refuses, it undrains those that it has drained.
func (a *Admin) DrainNodes(ctx context.Context, nodeIDs []uint64) error {
	if len(nodeIDs) == 1 {
		return a.DrainForStop(ctx, nodeIDs[0])
	}
	s, err := a.queryNodes(ctx, nodeIDs, &api.GetNodeStatus{LeadersOnly: true})
	if err != nil {
		return err
	}
	for _, id := range nodeIDs {
		if s.Failures[id] != nil {
			return fmt.Errorf("no node was drained, since node %d is unreachable: %w", id, s.Failures[id])
		}
	}
	changedIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint64) bool { return s.Nodes[id].Draining })
	if err := a.setNodesDraining(ctx, changedIDs, true); err != nil {
		return errors.Join(err, a.UndrainNodes(ctx, changedIDs))
	}
	// Each wait ends by itself once it makes no progress.
	return errors.Join(platform.RunTasks(ctx, platform.NoTaskTimeout, nodeIDs, func(ctx context.Context, index int) error {
		return a.DrainForStop(ctx, nodeIDs[index])
	})...)
}

// UndrainNodes is Undrain for all nodeIDs at once.
func (a *Admin) UndrainNodes(ctx context.Context, nodeIDs []uint64) error {
	return a.setNodesDraining(ctx, nodeIDs, false)
}

func (a *Admin) setNodesDraining(ctx context.Context, nodeIDs []uint64, isEnabled bool) error {
	// setDraining makes two requests.
	return errors.Join(platform.RunTasks(ctx, 2*NodeTimeout, nodeIDs, func(ctx context.Context, index int) error {
		_, err := a.setDraining(ctx, nodeIDs[index], isEnabled)
		return err
	})...)
}

// DeclareLost lets the controller replace the replicas of those nodeIDs that are unreachable, at once
// and also during an outage of their zone.
func (a *Admin) DeclareLost(ctx context.Context, nodeIDs []uint64) error {
	s, err := a.queryNodes(ctx, nodeIDs, &api.GetNodeStatus{LeadersOnly: true})
	if err != nil {
		return err
	}
	lostIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(id uint64) bool { return s.Nodes[id] != nil })
	if len(lostIDs) == 0 {
		return fmt.Errorf("nodes %v are reachable, so none is lost", nodeIDs)
	}
	return a.UpdateMembership(ctx, func(membership *api.Membership) error {
		for _, id := range lostIDs {
			member := membership.GetMember(id)
			if member == nil || member.IsRemoved() {
				return fmt.Errorf("node %d is not a member of the cluster", id)
			}
			member.IsLost = true
		}
		return nil
	})
}
