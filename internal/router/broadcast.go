package router

import "github.com/handoffdb/handoffdb/api"

// BroadcastOneWay sends request to every replica of a partition, for a caller whose
// cached leader has not answered and may be dead. Followers forward it.
func (r *Router) BroadcastOneWay(partitionID uint64, request *api.Request) {
	request.PartitionId = partitionID
	for _, nodeID := range r.GetRoute(partitionID).GetPartition().ListReplicas() {
		if address := r.cache.getAddress(nodeID); address != "" {
			r.network.SendOneWay(address, request)
		}
	}
}
