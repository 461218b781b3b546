package unsaferecovery

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

// A partition without any state takes its rows from a replica that has missed its split. That is
// either the source of another entry of the plan, or a replica that its own partition does not need.

// selectAncestorSource gives the empty recovery the newest such rows, if there are any. It returns
// the entry whose request must include recovery, or nil.
func (p *Plan) selectAncestorSource(recovery *PartitionRecovery) (carrier *PartitionRecovery) {
	carrier = p.findAncestor(recovery.Partition)
	switch nodeID, unused := p.findUnusedAncestor(recovery.Partition); {
	case unused != nil && (carrier == nil || carrier.source.Log.Partition.RangeGeneration < unused.Log.Partition.RangeGeneration):
		recovery.SourceID, recovery.source, recovery.sourcePartitionID = nodeID, proto.CloneOf(unused), unused.Log.Partition.Id
		// Its prepared transactions are discarded, although their records may say that they have committed.
		recovery.source.Clock, recovery.deletesSource = *unused.SplitOffRowsTimestamp, true
		carrier = nil
	case carrier != nil:
		recovery.SourceID, recovery.source, recovery.deletesSource = carrier.SourceID, carrier.source, carrier.deletesSource
	default:
		return nil
	}
	recovery.IsEmpty, recovery.isChild = false, true
	return carrier
}

// hasOwnRequest is false if the partition resumes with another entry, or needs no source.
func (p *PartitionRecovery) hasOwnRequest() bool {
	return p.SourceID != 0 && (!p.isChild || p.sourcePartitionID != 0)
}

// findAncestor returns the planned partition whose source has the rows of partition, or nil.
func (p *Plan) findAncestor(partition *api.Descriptor) *PartitionRecovery {
	for _, other := range slices.Backward(p.Partitions) {
		if partition.Id != api.MetadataPartitionID && other.hasOwnRequest() && other.source.GetAppliedIndex() > 0 && other.source.Log.Partition.ContainsRange(partition) {
			return other
		}
	}
	return nil
}

// findUnusedAncestor returns the newest replica that has rows of partition, and no vote once the
// plan's other entries have resumed, or nil.
func (p *Plan) findUnusedAncestor(partition *api.Descriptor) (bestNodeID uint64, best *api.ReplicaStatus) {
	for _, nodeID := range slices.Sorted(maps.Keys(p.survey.Nodes)) {
		for _, replica := range p.survey.Nodes[nodeID].Replicas {
			if replica.SplitOffRowsTimestamp == nil || !replica.Log.Partition.HasRowsOf(partition) {
				continue
			}
			if newest := replica.Route.Partition; newest.ExpectsVoteOf(nodeID) && p.findUnsafeRecovery(newest.Id) == nil {
				continue
			}
			splitOrder := cmp.Compare(replica.Log.Partition.RangeGeneration, best.GetLog().GetPartition().GetRangeGeneration())
			if cmp.Or(splitOrder, cmp.Compare(replica.AppliedIndex, best.GetAppliedIndex())) > 0 {
				bestNodeID, best = nodeID, replica
			}
		}
	}
	return bestNodeID, best
}
