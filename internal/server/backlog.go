package server

import (
	"cmp"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/node"
)

// backlogView is the part of a node.Node that isBacklogged reads.
type backlogView interface {
	EstimateBacklog(partitionID uint64) int
	GetBacklog() int
}

// isBacklogged reports whether request would add to a backlog above node.MaxBacklog. A request that names
// no partition may wait on every loop, except for a renewal and a lookup of routes.
func isBacklogged(backlogs backlogView, request *api.Request) bool {
	if request.GetRenewLease() != nil {
		return false
	}
	partitionID := getLoopPartitionID(request)
	mayUseAllLoops := partitionID == 0 && request.GetGetRoutes() == nil
	return (mayUseAllLoops || backlogs.EstimateBacklog(partitionID) > node.MaxBacklog) && backlogs.GetBacklog() > node.MaxBacklog
}

// getLoopPartitionID returns the partition on whose event loop request waits. A request to the node names it in its body.
func getLoopPartitionID(request *api.Request) uint64 {
	if resume := request.GetResumePartition(); resume != nil {
		return cmp.Or(request.PartitionId, resume.GetSourceID())
	}
	return cmp.Or(request.PartitionId, request.GetListIncomplete().GetPartitionId(), request.GetGetDigest().GetPartitionId())
}
