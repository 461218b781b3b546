package rejoin

import (
	"slices"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/partition/claims"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// IntactRanges tells a replica that has missed its split from one that was wiped. If this
// disk has, or had, an intact ancestor from before that split, then the node has
// acknowledged nothing for the child that the disk does not show, except in a dropped tail.
// It is safe for concurrent use.
type IntactRanges struct {
	engine engine.Engine
	table  *claims.Table

	mutex sync.Mutex
	// intactIDs holds the replicas that have lost no data, and droppedTailIDs those with HasDroppedTail.
	intactIDs, droppedTailIDs map[uint64]bool
	// ancestors are the former descriptors of intact replicas that skipped a split.
	ancestors []*api.Descriptor
	// droppedTailAncestors are those of ancestors that had HasDroppedTail then.
	droppedTailAncestors []*api.Descriptor
}

// LoadIntactRanges reads the saved ancestors from store.
func LoadIntactRanges(store engine.Engine, table *claims.Table) *IntactRanges {
	i := &IntactRanges{engine: store, table: table, intactIDs: make(map[uint64]bool), droppedTailIDs: make(map[uint64]bool)}
	i.ancestors, i.droppedTailAncestors = storage.LoadIntactRanges(store)
	return i
}

// DeleteAncestors forgets the saved ancestors.
func (i *IntactRanges) DeleteAncestors() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.ancestors, i.droppedTailAncestors = nil, nil
	storage.DeleteIntactRanges(i.engine)
}

// publishFlags must follow each change of HasLostData, HasDroppedTail, isMarkDeferred or isClosed.
func (m *Machine) publishFlags() {
	setMember := func(ids map[uint64]bool, isMember bool) {
		if isMember && !m.isClosed {
			ids[m.partitionID] = true
		} else {
			delete(ids, m.partitionID)
		}
	}
	i := m.service.IntactRanges
	i.mutex.Lock()
	defer i.mutex.Unlock()
	setMember(i.intactIDs, !m.log.HasLostData && !m.diskCheck.isMarkDeferred)
	setMember(i.droppedTailIDs, m.log.HasDroppedTail)
}

// getInheritedFlags returns the flags of a replica of partition without state. An ancestor's
// dropped tail may have held the split, and entries of partition.
func (i *IntactRanges) getInheritedFlags(partition *api.Descriptor) (hasLostData, hasDroppedTail bool) {
	if partition == nil || partition.Id == api.MetadataPartitionID {
		return true, false
	}
	claim := i.table.FindAncestor(partition)
	hasAncestorIn := func(ids map[uint64]bool, saved []*api.Descriptor) bool {
		return claim != nil && ids[claim.Id] || slices.ContainsFunc(saved, func(other *api.Descriptor) bool { return claims.IsAncestor(other, partition) })
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return !hasAncestorIn(i.intactIDs, i.ancestors), hasAncestorIn(i.droppedTailIDs, i.droppedTailAncestors)
}

// SaveIntactRange must precede a snapshot or a removal that replaces the descriptor with
// successor. It reports whether it has written to the engine.
func (m *Machine) SaveIntactRange(successor *api.Descriptor) (isSaved bool) {
	if !m.hasState() || m.log.HasLostData || successor.RangeGeneration <= m.target.GetDescriptor().RangeGeneration {
		return false
	}
	i := m.service.IntactRanges
	storage.SaveIntactRange(i.engine, m.target.GetDescriptor(), m.log.HasDroppedTail)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.ancestors = append(i.ancestors, m.target.GetDescriptor())
	if m.log.HasDroppedTail {
		i.droppedTailAncestors = append(i.droppedTailAncestors, m.target.GetDescriptor())
	}
	return true
}
