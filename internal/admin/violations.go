package admin

import (
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/topology"
)

// ViolationSummary counts the partitions that violate the policy in one way.
type ViolationSummary struct {
	Kind           topology.Violation `json:"kind"`
	PartitionCount int                `json:"partition_count"`
	// Message names the first of the partitions.
	Message string `json:"message"`
}

var violationPhrases = []struct {
	kind   topology.Violation
	phrase string
}{
	{topology.ViolationReplicaCount, "another number of replicas than the policy"},
	{topology.ViolationPlacement, "too many replicas in one zone or region, or none in the first leader region"},
	{topology.ViolationLeaderRegion, "a leader outside the most preferred available region"},
}

// addViolations needs the other fields of o.
func (o *Overview) addViolations(nodes []*api.NodeInfo) {
	var formatVersion uint32
	// ranks holds the nodes that can lead.
	ranks, outages := map[uint64]int{}, topology.Census{}
	for _, node := range o.Nodes {
		formatVersion = max(formatVersion, node.FormatVersion)
		if outages.AddNode(node.Zone, node.Status == nil); node.State == "up" && !node.IsDegraded && !node.Status.Stalled {
			ranks[node.ID] = o.Policy.RankZone(node.Zone)
		}
	}
	for index, node := range o.Nodes {
		o.Nodes[index].IsInZoneOutage = node.Status == nil && outages.IsMostlyAffected(node.Zone)
	}
	checker, violators := topology.NewChecker(nodes, o.Policy, formatVersion), map[topology.Violation][]*api.Route{}
	for _, route := range append(o.ListRoutes(), o.Metadata.Route) {
		if kind := checker.CheckPartition(route.Partition); kind != "" && len(route.Partition.Voters) > 0 {
			violators[kind] = append(violators[kind], route)
		}
		if slices.ContainsFunc(route.Partition.Voters, func(id uint64) bool {
			rank, canLead := ranks[id]
			return canLead && rank < ranks[route.LeaderId]
		}) {
			violators[topology.ViolationLeaderRegion] = append(violators[topology.ViolationLeaderRegion], route)
		}
	}
	o.Violations = []ViolationSummary{}
	for _, entry := range violationPhrases {
		if routes := violators[entry.kind]; len(routes) > 0 {
			message := fmt.Sprintf("partitions with %s: %d, such as %s on nodes %v",
				entry.phrase, len(routes), api.FormatPartitionName(routes[0].Partition.Id), routes[0].Partition.ListReplicas())
			o.Violations = append(o.Violations, ViolationSummary{entry.kind, len(routes), message})
		}
	}
}
