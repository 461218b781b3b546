package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// NodeSummary is one node of an Overview, with the JSON of "node list".
type NodeSummary struct {
	ID      uint64 `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	Region  string `json:"region,omitempty"`
	// BuildVersion is empty for a build without format version 4.
	BuildVersion string `json:"build_version,omitempty"`
	// State is up, draining, drained, waiting (for its cluster, without data) or unreachable.
	State        string `json:"state"`
	LeaderCount  int    `json:"leader_count"`
	ReplicaCount int    `json:"replica_count"`
	// RecoveringCount is at least 1 until the node has all its replicas, and they have caught up.
	RecoveringCount  int    `json:"recovering_count"`
	OpenTransactions uint64 `json:"open_transactions"`
	// MetadataState is that of the metadata partition's replica, which the other counts omit.
	MetadataState string `json:"metadata,omitempty"`
	// FormatVersion is the active version, and MaxFormatVersion the node's highest.
	FormatVersion    uint32 `json:"format_version"`
	MaxFormatVersion uint32 `json:"max_format_version"`
	IsDiskFull       bool   `json:"disk_full,omitempty"`
	IsStalled        bool   `json:"stalled,omitempty"`
	IsDegraded       bool   `json:"degraded,omitempty"`
	// IsInZoneOutage is set if the node is unreachable with most of its zone or region.
	IsInZoneOutage bool `json:"zone_outage,omitempty"`
	// Detail says why the node is unreachable or degraded, or what its recovering replicas wait for.
	Detail string `json:"detail,omitempty"`
	// Status is the node's answer, or nil.
	Status *api.NodeStatus `json:"-"`
	// cutLinks is the result of Survey.describeCutLinks, and part of Detail.
	cutLinks string
}

// summarizeNode leaves LeaderCount to the caller. status is nil exactly if err is not.
func summarizeNode(node *api.NodeInfo, status *api.NodeStatus, err error) NodeSummary {
	summary := NodeSummary{
		ID: node.Id, Address: node.Address, Zone: node.Zone, Region: api.GetRegion(node.Zone), BuildVersion: status.GetBuildVersion(),
		State: "up", Status: status,
	}
	switch {
	case err != nil:
		summary.State, summary.Detail = "unreachable", err.Error()
		if transport.IsWaiting(err) {
			summary.State, summary.RecoveringCount = "waiting", 1
		}
	case status.Draining && status.LeaderCount > 0:
		summary.State = "draining"
	case status.Draining:
		summary.State = "drained"
	}
	summary.FormatVersion, summary.MaxFormatVersion = status.GetFormatVersion(), status.GetFormats().GetMax()
	summary.addReplicas(status.GetReplicas())
	if status.GetLacksReplicas() || slices.ContainsFunc(status.GetReplicas(), func(replica *api.ReplicaStatus) bool { return replica.IsCatchingUp(node.Id) }) {
		summary.RecoveringCount = max(summary.RecoveringCount, 1)
	}
	summary.IsDiskFull = status.GetDiskState() != api.DiskState_DISK_STATE_NORMAL
	summary.IsStalled = status.GetStalled() && !summary.IsDiskFull
	if summary.IsDegraded = status.GetDegradation() != ""; summary.IsDegraded {
		summary.Detail = strings.TrimSuffix("degraded, receives no leaders: "+status.Degradation+"; "+summary.Detail, "; ")
	}
	if reason := status.DescribeFault(); reason != "" {
		summary.Detail = strings.TrimSuffix(reason+"; "+summary.Detail, "; ")
	}
	for _, reason := range status.GetPeerRefusals() {
		summary.Detail = strings.TrimPrefix(summary.Detail+"; refuses a peer: "+reason, "; ")
	}
	return summary
}

// describeCutLinks names the nodes that answer the survey and share a partition with nodeID, but
// that it cannot reach, or returns "". Each such pair counts as one failure of that partition.
func (s *Survey) describeCutLinks(nodeID uint64) string {
	status := s.Nodes[nodeID]
	peerIDs := slices.DeleteFunc(slices.Clone(status.GetUnreachableIds()), func(peerID uint64) bool {
		return s.Nodes[peerID] == nil || !slices.ContainsFunc(status.Replicas, func(replica *api.ReplicaStatus) bool {
			return replica.Route.GetPartition().HasReplica(peerID)
		})
	})
	if len(peerIDs) == 0 {
		return ""
	}
	return fmt.Sprintf("cannot reach nodes %v, which are running: check the network between them", peerIDs)
}

func (s *NodeSummary) addReplicas(replicas []*api.ReplicaStatus) {
	// details holds each distinct reason once, with its first partition.
	var reasons, details []string
	for _, replica := range replicas {
		partitionID, isRecovering := replica.Route.GetPartition().GetId(), replica.IsCatchingUp(s.ID)
		name := fmt.Sprintf("partition %d", partitionID)
		if partitionID == api.MetadataPartitionID {
			name, s.MetadataState = "metadata partition", replica.State.GetName()
		} else {
			s.ReplicaCount++
			s.OpenTransactions += replica.OpenTransactions
			if isRecovering {
				s.RecoveringCount++
			}
		}
		if replica.Detail != "" && !slices.Contains(reasons, replica.Detail) {
			reasons, details = append(reasons, replica.Detail), append(details, name+": "+replica.Detail)
		}
	}
	s.Detail = cmp.Or(s.Detail, strings.Join(details, "; "))
}
