package partition

import (
	"slices"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// intactRanges tells a replica that has missed its split from one that was wiped. If this
// disk has, or had, an unmarked ancestor from before that split, then the node has
// acknowledged nothing for the child that the disk does not show. It is safe for
// concurrent use.
type intactRanges struct {
	mutex sync.Mutex
	// unmarkedIDs holds the unmarked replicas.
	unmarkedIDs map[uint64]bool
	// ancestors are the former descriptors of unmarked replicas that skipped a split.
	ancestors []*api.Descriptor
}

func (i *intactRanges) setReplica(partitionID uint64, isUnmarked bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isUnmarked {
		i.unmarkedIDs[partitionID] = true
	} else {
		delete(i.unmarkedIDs, partitionID)
	}
}

// isIntact reports whether a replica of partition without state needs no mark.
func (s *ReplicaStore) isIntact(partition *api.Descriptor) bool {
	if partition == nil || partition.Id == api.MetadataPartitionID {
		return false
	}
	claim := s.claims.findAncestor(partition)
	i := &s.intactRanges
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return claim != nil && i.unmarkedIDs[claim.Id] || slices.ContainsFunc(i.ancestors, func(other *api.Descriptor) bool { return isAncestor(other, partition) })
}

// saveIntactRange must precede a snapshot or a removal that replaces the descriptor with
// successor. It reports whether it has written to the engine.
func (r *replica) saveIntactRange(successor *api.Descriptor) (isSaved bool) {
	if r.state == nil || r.log.HasLostData || successor.RangeGeneration <= r.descriptor.RangeGeneration {
		return false
	}
	storage.SaveIntactRange(r.worker.replicaStore.Engine, r.descriptor)
	i := &r.worker.replicaStore.intactRanges
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.ancestors = append(i.ancestors, r.descriptor)
	return true
}
