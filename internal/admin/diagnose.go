package admin

import (
	"context"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/diagnosis"
)

// Diagnose reports what slows or stops transactions. It waits as GetOverview does. limit bounds
// the report's lists of keys and transactions.
func (a *Admin) Diagnose(ctx context.Context, limit int) (*diagnosis.Report, error) {
	overview, err := a.GetOverview(ctx, &api.GetNodeStatus{})
	if err != nil {
		return nil, err
	}
	cluster := &diagnosis.Cluster{Failures: map[uint64]string{}, Outages: map[uint64]string{}, WriteRefusals: map[uint64]string{}, ZoneOutages: map[uint64]string{}}
	for _, violation := range overview.Violations {
		cluster.Violations = append(cluster.Violations, violation.Message)
	}
	var nodeIDs []uint64
	for _, node := range overview.Nodes {
		if node.IsInZoneOutage {
			cluster.ZoneOutages[node.ID] = node.Zone
		}
		if node.Status == nil {
			cluster.Failures[node.ID] = node.Detail
		} else {
			nodeIDs = append(nodeIDs, node.ID)
		}
	}
	// The overview is as old as its wait for silent nodes, so the others are asked again.
	s, err := a.queryNodes(ctx, nodeIDs, &api.GetNodeStatus{DiagnosticsLimit: uint32(max(limit, diagnosis.MinExaminedCount))})
	if err != nil {
		return nil, err
	}
	cluster.Statuses, cluster.Diagnostics = s.Nodes, s.diagnostics
	for nodeID, err := range s.Failures {
		cluster.Failures[nodeID] = err.Error()
	}
	for _, summary := range append(overview.Partitions, overview.Metadata) {
		partition := summary.Route.Partition
		silentIDs := slices.DeleteFunc(slices.Clone(partition.Voters), func(nodeID uint64) bool { return s.Nodes[nodeID] != nil })
		if 2*len(silentIDs) >= len(partition.Voters) {
			// Its leader may not have noticed their failure at that time.
			summary = s.summarizePartition(partition, s.findLeader(partition.Id))
		}
		switch summary.State {
		case PartitionUnavailable:
			cluster.Outages[partition.Id] = summary.Detail
		case PartitionUnwritable:
			cluster.WriteRefusals[partition.Id] = summary.Detail
		}
	}
	return diagnosis.BuildReport(cluster, limit), nil
}
