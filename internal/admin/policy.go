package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// UpdatePolicy atomically applies change, which must be idempotent, to the cluster's policy. It
// returns the result once the reachable nodes have stored it. The controller then moves
// replicas and leaders.
func (a *Admin) UpdatePolicy(ctx context.Context, change func(*api.ClusterPolicy)) (policy *api.ClusterPolicy, err error) {
	nodes, err := a.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	s, err := a.queryNodes(ctx, listNodeIDs(nodes), &api.GetNodeStatus{LeadersOnly: true})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(nodes, func(node *api.NodeInfo) bool {
		return format.IsActive(format.ClusterPolicy, s.Nodes[node.Id].GetFormatVersion())
	}) {
		return nil, fmt.Errorf("a policy needs format version %d, which becomes active once all nodes run a build that supports it", format.ClusterPolicy)
	}
	err = a.UpdateMembership(ctx, func(membership *api.Membership) error {
		// The metadata partition lacks the founding policy, and may have lost a later one in an unsafe recovery.
		policy = proto.CloneOf(cmp.Or(api.SelectNewerPolicy(membership.Policy, s.getPolicy()), &api.ClusterPolicy{}))
		change(policy)
		policy.Generation++
		membership.Policy = policy
		return policy.CheckNodes(slices.DeleteFunc(slices.Clone(nodes), func(node *api.NodeInfo) bool {
			return membership.GetMember(node.Id).GetState() != api.MemberState_MEMBER_STATE_ACTIVE
		}))
	})
	if err != nil {
		return nil, err
	}
	// A node that does not answer learns the policy from its peers, or from the controller.
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *api.NodeInfo) bool { return s.Nodes[node.Id] == nil })
	platform.RunTasks(ctx, leaderTimeout, nodes, func(ctx context.Context, index int) error {
		return a.Announce(ctx, nodes[index].Id, &api.Announce{Policy: policy})
	})
	return policy, nil
}

// getPolicy returns the newest policy that a node has reported, or nil.
func (s *Survey) getPolicy() (policy *api.ClusterPolicy) {
	for _, status := range s.Nodes {
		policy = api.SelectNewerPolicy(policy, status.Policy)
	}
	return policy
}

// PolicySummary is the JSON of a policy.
type PolicySummary struct {
	ReplicaCount  int      `json:"replicas"`
	LeaderRegions []string `json:"leader_regions"`
}

// SummarizePolicy fills in the defaults of policy, which may be nil.
func SummarizePolicy(policy *api.ClusterPolicy) PolicySummary {
	return PolicySummary{policy.GetVoterCount(), append([]string{}, policy.GetLeaderRegions()...)}
}
