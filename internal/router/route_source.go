package router

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

type routeSourceKey struct{}

// WithRouteSource returns a context in which GetResumptionCount also consults getRoute, which may
// return nil. A node's directory learns of a resumption before an idle router's cache does.
func WithRouteSource(ctx context.Context, getRoute func(partitionID uint64) *api.Route) context.Context {
	return context.WithValue(ctx, routeSourceKey{}, getRoute)
}

// GetResumptionCount returns the highest known resumption count of partitionID.
func (r *Router) GetResumptionCount(ctx context.Context, partitionID uint64) uint64 {
	count := r.GetRoute(partitionID).Partition.GetResumptionCount()
	if getRoute, _ := ctx.Value(routeSourceKey{}).(func(uint64) *api.Route); getRoute != nil {
		count = max(count, getRoute(partitionID).GetPartition().GetResumptionCount())
	}
	return count
}
