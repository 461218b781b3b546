package admin

import (
	"context"
	"maps"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// GetLeaderStatuses returns, by partition ID, the status with sizes of the leaders of routes. It
// omits those that do not answer within 2 seconds.
func (a *Admin) GetLeaderStatuses(ctx context.Context, routes []*api.Route) (map[uint64]*api.ReplicaStatus, error) {
	nodeIDs := map[uint64]bool{}
	for _, route := range routes {
		nodeIDs[route.LeaderId] = true
	}
	delete(nodeIDs, 0)
	s, err := a.queryNodes(ctx, slices.Sorted(maps.Keys(nodeIDs)), &api.GetNodeStatus{WithSizes: true, LeadersOnly: true})
	if err != nil {
		return nil, err
	}
	statuses := map[uint64]*api.ReplicaStatus{}
	for id, replicas := range s.Replicas {
		for _, replica := range replicas {
			statuses[id] = replica
		}
	}
	return statuses, nil
}
