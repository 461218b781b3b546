package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// Join registers a node that has an empty disk, and returns the current nodes.
// A member may join again at the same address, without the metadata group; it
// then finds the active format version in the result. A refusal is an *api.JoinError.
func (a *Admin) Join(ctx context.Context, self *api.NodeInfo, formats *api.FormatRange) ([]*api.NodeInfo, error) {
	nodes, err := a.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		switch {
		case node.Id == self.Id && node.Address == self.Address:
			return nodes, nil
		case node.Id == self.Id:
			return nil, newIDInUseError(self.Id, node.Address)
		}
	}
	return nodes, a.UpdateMembership(ctx, func(membership *api.Membership) error {
		switch member := membership.GetMember(self.Id); {
		case member.IsRemoved():
			return &api.JoinError{Cause: api.NewRemovedError(self.Id)}
		case member == nil:
			membership.Members = append(membership.Members, &api.Member{Id: self.Id, Address: self.Address})
			slices.SortFunc(membership.Members, func(a, b *api.Member) int { return cmp.Compare(a.Id, b.Id) })
		case member.Address != self.Address:
			return newIDInUseError(self.Id, member.Address)
		}
		if err := formats.CheckVersion(self.Id, membership.FormatVersion); err != nil {
			return &api.JoinError{Cause: err}
		}
		return nil
	})
}

func newIDInUseError(nodeID uint64, address string) error {
	return &api.JoinError{Cause: fmt.Errorf("node ID %d belongs to the member at %s: join with a new ID, or at that address", nodeID, address)}
}

// Announce tells a node decisions of the metadata group.
func (a *Admin) Announce(ctx context.Context, nodeID uint64, announce *api.Announce) error {
	_, err := a.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_Announce{Announce: announce}}, NodeTimeout)
	return err
}

// RequestLeave makes a node without replicas leave the cluster permanently.
func (a *Admin) RequestLeave(ctx context.Context, nodeID uint64) error {
	_, err := a.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_Leave{Leave: &api.Leave{NodeId: nodeID}}}, NodeTimeout)
	return err
}

// GetLeaderReport is like GetNodeStatus, with the loads and only the partitions that the node leads.
func (a *Admin) GetLeaderReport(ctx context.Context, nodeID uint64) (*api.NodeStatus, error) {
	return a.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{WithSizes: true, LeadersOnly: true, WithLoad: true})
}
