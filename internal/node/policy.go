package node

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
)

// countMisplacedPartitions counts only leaders, so that a sum over all nodes has each partition once.
func (n *Node) countMisplacedPartitions(replicas []*api.ReplicaStatus) (count uint32) {
	checker := topology.NewChecker(n.directory.ListNodes(), n.directory.GetPolicy(), n.directory.GetFormatVersion())
	for _, replica := range replicas {
		if replica.Route.LeaderId == n.id && checker.CheckPartition(replica.Route.Partition) != "" {
			count++
		}
	}
	return count
}
