package partition

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Diverged logs split independently, and a diverged metadata partition allocates an ID twice.
// Their children then overlap the other log's partitions, or share an ID or a start with one.
// All of them stop. The recovery narrows the ranges, and replaces those with a shared ID or start.

// notifyOverlappingReplicas shows partition to the local replicas that it may replace, or that have its start.
func (s *ReplicaStore) notifyOverlappingReplicas(partition *api.Descriptor) {
	ids := slices.Clone(partition.ReplacedIds)
	if claim := s.claims.FindAncestor(partition); claim != nil && bytes.Equal(claim.Start, partition.Start) {
		ids = append(ids, claim.Id)
	}
	for _, id := range ids {
		if s.claims.HasReplica(id) {
			s.HandlePeerMessage(s.NodeID, &peerpb.PeerMessage{PartitionId: id, Body: &peerpb.PeerMessage_Partition{Partition: partition}})
		}
	}
}

// checkConflictingSplit deletes the replica if other replaces it, and stops it if they share only an ID or a start.
func (r *replica) checkConflictingSplit(other *api.Descriptor) {
	switch {
	case other.Replaces(r.descriptor):
		r.deleteReplica(r.descriptor)
	case r.state == nil || r.rejoin.HasDiverged() || r.descriptor.Replaces(other):
	case other.Id == r.id:
		r.stopForDivergence(other.Generation)
	// An unsafe recovery gives a lost child's range a new ID, and that child may return.
	case bytes.Equal(other.Start, r.descriptor.Start) && r.descriptor.UnsafeRecoveryClock <= other.UnsafeRecoveryClock && other.UnsafeRecoveryClock <= r.state.State.Clock:
		r.stopForDivergence(other.Generation)
	}
}
