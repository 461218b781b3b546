package admin

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
)

// DescribeDecommission returns what the decommission of nodeID has left to do, and the faults that can delay it.
func (o *Overview) DescribeDecommission(nodeID uint64) string {
	var replicaCount int
	var leaderlessNames []string
	for _, route := range append(o.ListRoutes(), o.Metadata.Route) {
		if route.Partition.HasReplica(nodeID) {
			replicaCount++
		}
		if route.LeaderId == 0 {
			leaderlessNames = append(leaderlessNames, api.FormatPartitionName(route.Partition.Id))
		}
	}
	description := fmt.Sprintf("replicas left on node %d: %d", nodeID, replicaCount)
	for _, node := range o.Nodes {
		if node.ID == nodeID {
			continue
		}
		if node.Status == nil {
			description += fmt.Sprintf("; node %d is %s", node.ID, node.State)
		} else if fault := node.Status.DescribeFault(); fault != "" {
			description += fmt.Sprintf("; node %d: %s", node.ID, fault)
		}
	}
	if len(leaderlessNames) > 0 {
		description += fmt.Sprintf("; partitions without a leader: %d, such as %s", len(leaderlessNames), leaderlessNames[0])
	}
	return description
}
