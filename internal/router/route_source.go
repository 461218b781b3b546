package router

import (
	"context"

	"github.com/handoffdb/handoffdb/api"
)

type routeSourceKey struct{}

// WithRouteSource returns a context in which GetUnsafeRecoveryCount and GetLossCount also consult getRoute,
// which may return nil. A node's directory learns of an unsafe recovery before an idle router's cache does.
func WithRouteSource(ctx context.Context, getRoute func(partitionID uint64) *api.Route) context.Context {
	return context.WithValue(ctx, routeSourceKey{}, getRoute)
}

// GetUnsafeRecoveryCount returns the highest known unsafe recovery count of partitionID.
func (r *Router) GetUnsafeRecoveryCount(ctx context.Context, partitionID uint64) uint64 {
	count := r.GetRoute(partitionID).Partition.GetUnsafeRecoveryCount()
	if getRoute := getRouteSource(ctx); getRoute != nil {
		count = max(count, getRoute(partitionID).GetPartition().GetUnsafeRecoveryCount())
	}
	return count
}

// GetLossCount returns the highest known loss count that all of span has. It ignores a descriptor
// from after a split of span, since the child does not share the later losses of its parent.
func (r *Router) GetLossCount(ctx context.Context, span *api.Descriptor) (count uint64) {
	raiseCount := func(route *api.Route) {
		if partition := route.GetPartition(); partition.GetLossCount() > count && partition.ContainsRange(span) {
			count = partition.GetLossCount()
		}
	}
	if r.cache.hasLoss.Load() {
		raiseCount(r.GetRoute(span.Id))
	}
	if getRoute := getRouteSource(ctx); getRoute != nil {
		raiseCount(getRoute(span.Id))
	}
	return count
}

// getRouteSource returns the argument of WithRouteSource, or nil.
func getRouteSource(ctx context.Context) func(partitionID uint64) *api.Route {
	getRoute, _ := ctx.Value(routeSourceKey{}).(func(uint64) *api.Route)
	return getRoute
}
