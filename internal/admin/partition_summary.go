package admin

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// PartitionState says what a partition does with requests.
type PartitionState string

const (
	// PartitionServing has a leader that accepts reads and writes.
	PartitionServing PartitionState = "serving"
	// PartitionUnwritable has a leader that refuses writes.
	PartitionUnwritable PartitionState = "unwritable"
	// PartitionUnavailable has no leader that has answered and can commit.
	PartitionUnavailable PartitionState = "unavailable"
)

// PartitionSummary is one partition of an Overview.
type PartitionSummary struct {
	// Route has no leader exactly if State is PartitionUnavailable. The partition's ID is 0
	// for a range of which no reachable node knows.
	Route *api.Route
	State PartitionState
	// Detail says why State is not PartitionServing.
	Detail string
	// Leader is the leader's report, or nil.
	Leader *api.ReplicaStatus
}

func (s *Survey) summarizePartition(partition *api.Descriptor, leader *api.ReplicaStatus) PartitionSummary {
	if leader == nil || leader.CommitBlocker != "" {
		return PartitionSummary{
			Route: &api.Route{Partition: partition, Term: s.getTerm(partition.Id)}, State: PartitionUnavailable,
			Detail: cmp.Or(s.describeOutage(partition), leader.GetCommitBlocker(), s.describeVoters(partition)),
		}
	}
	summary := PartitionSummary{
		Route: &api.Route{Partition: partition, LeaderId: leader.Route.LeaderId, Term: leader.Route.Term}, State: PartitionServing, Leader: leader,
	}
	if leader.WriteRefusal != "" {
		summary.State, summary.Detail = PartitionUnwritable, leader.WriteRefusal
	}
	return summary
}

// describeVoters explains an outage for which the replicas give no reason.
func (s *Survey) describeVoters(partition *api.Descriptor) string {
	var silentIDs, stalledIDs []uint64
	for _, nodeID := range slices.Sorted(slices.Values(partition.Voters)) {
		if status := s.Nodes[nodeID]; status == nil {
			silentIDs = append(silentIDs, nodeID)
		} else if status.Stalled {
			stalledIDs = append(stalledIDs, nodeID)
		}
	}
	switch {
	case len(partition.Voters) == 0:
		return "no reachable node knows its replicas"
	case len(stalledIDs) > 0:
		return fmt.Sprintf("the disks of nodes %v are full or make no progress", stalledIDs)
	case len(silentIDs) > 0:
		return fmt.Sprintf("nodes %v do not answer", silentIDs)
	}
	return "its voters answer, but have elected no leader: check the network between them"
}
