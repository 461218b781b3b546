package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// membershipTimeout keeps a failure of the metadata partition from delaying an overview.
const membershipTimeout = 500 * time.Millisecond

// addUnlistedMembers returns nodes and the members that the directory lacks, which it adds to
// s.Failures. A joining node becomes a member before it adds itself to the directory.
func (a *Admin) addUnlistedMembers(ctx context.Context, s *Survey, nodes []*api.NodeInfo) []*api.NodeInfo {
	// An overview does not need the metadata partition.
	membership, _ := a.WithMetadataTimeout(membershipTimeout).GetMembership(ctx)
	nodes = slices.Clone(nodes)
	for _, member := range membership.GetMembers() {
		if !member.IsRemoved() && s.Nodes[member.Id] == nil && s.Failures[member.Id] == nil {
			nodes = append(nodes, &api.NodeInfo{Id: member.Id, Address: member.Address})
			s.Failures[member.Id] = fmt.Errorf("node %d has not completed its join: start it again, or decommission it", member.Id)
		}
	}
	slices.SortFunc(nodes, api.CompareNodes)
	return nodes
}
