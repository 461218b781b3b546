package node

import (
	"bytes"
	"math"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// A node that has joined starts without descriptors, and so without a replica that could
// report its recovery. It must not pass for ready before it knows what it lacks.

// hasAllReplicas reports whether the directory covers the key space, and the node has
// created each replica that it lists here.
func (n *Node) hasAllReplicas() bool {
	routes := n.directory.ListRoutes(nil, nil, math.MaxInt)
	var end []byte
	for _, route := range routes {
		if !bytes.Equal(route.Partition.Start, end) {
			return false
		}
		end = route.Partition.End
	}
	metadata := n.directory.GetRoute(api.MetadataPartitionID)
	if len(routes) == 0 || len(end) > 0 || metadata == nil {
		return false
	}
	replicas, _ := n.replicas.ListDescriptors()
	return !slices.ContainsFunc(append(routes, metadata), func(route *api.Route) bool {
		return route.Partition.HasReplica(n.id) && !slices.ContainsFunc(replicas, func(replica *api.Descriptor) bool { return replica.Id == route.Partition.Id })
	})
}
