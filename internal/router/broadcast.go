package router

import "github.com/handoffdb/handoffdb/api"

// BroadcastOneWay sends request to every replica of a partition, for a caller whose
// cached leader has not answered and may be dead. Followers forward it, so a replica
// whose connection has just failed is skipped.
func (r *Router) BroadcastOneWay(partitionID uint64, request *api.Request) {
	request.PartitionId = partitionID
	p, now := r.cache.findPartition(partitionID), r.platform.GetMonotonicTime()
	if p == nil {
		return
	}
	for _, nodeID := range p.route.Load().GetPartition().ListReplicas() {
		if address := r.cache.getAddress(nodeID); address != "" && !p.unreachable.matches(nodeID, now) {
			r.network.SendOneWay(address, request)
		}
	}
}

// SendOneWayAfter sends request to the node that answered call or else received its
// latest copy, unless that is the cached leader. It complements SendOneWay, since a
// late hint can replace that node in the cache by its dead predecessor.
func (r *Router) SendOneWayAfter(call *Call, request *api.Request) {
	request.PartitionId = call.Request.PartitionId
	if call.nodeID == r.GetRoute(request.PartitionId).LeaderId {
		return
	}
	if address := r.cache.getAddress(call.nodeID); address != "" {
		r.network.SendOneWay(address, request)
	}
}
