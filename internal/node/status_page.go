package node

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// maxStatusPageBytes leaves room in a response for the diagnostics and the rest of the status.
const maxStatusPageBytes = api.MaxResponseBytes / 2

// selectStatusPage returns a replacement of respond that first reduces the replicas of a
// status to the page from minPartitionID. If that is 0, the requester expects all replicas.
func selectStatusPage(minPartitionID uint64, respond func(*api.Response)) func(*api.Response) {
	return func(response *api.Response) {
		if status := response.NodeStatus; status != nil && minPartitionID != 0 {
			status.Replicas = slices.DeleteFunc(status.Replicas, func(replica *api.ReplicaStatus) bool { return replica.Route.Partition.Id < minPartitionID })
			byteCount := 0
			for index, replica := range status.Replicas {
				if byteCount >= maxStatusPageBytes {
					status.Replicas, status.NextPartitionId = status.Replicas[:index], replica.Route.Partition.Id
					break
				}
				byteCount += replica.SizeVT()
			}
		}
		respond(response)
	}
}
