package router

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/router/permits"
	"github.com/handoffdb/handoffdb/internal/router/watchers"
)

// NewPermits returns an empty set for requests that must end by deadline.
func (r *Router) NewPermits(deadline time.Duration) permits.Set { return r.permits.NewSet(deadline) }

// permitRoutes implements permits.Routes.
type permitRoutes struct{ *Router }

func (r permitRoutes) FindPartition(partitionID uint64) permits.Partition {
	if p := r.cache.findPartition(partitionID); p != nil {
		return p
	}
	return nil
}

func (r permitRoutes) GetAddress(nodeID uint64) string { return r.cache.getAddress(nodeID) }

func (r permitRoutes) WatchLeader(partitionID uint64, isFull bool) {
	if p := r.cache.findPartition(partitionID); p != nil {
		r.watchReplicas(p, p.GetLeaderID(), isFull)
	}
}

// The following methods implement permits.Partition.

func (p *partition) GetLeaderID() uint64              { return p.route.Load().LeaderId }
func (p *partition) GetRangeGeneration() uint64       { return p.route.Load().Partition.GetRangeGeneration() }
func (p *partition) IsUnavailable() bool              { return p.outage.isUnavailable.Load() }
func (p *partition) GetWatchers() *watchers.List      { return &p.watchers }
func (p *partition) GetLoopCache() *permits.LoopCache { return &p.loopCache }
