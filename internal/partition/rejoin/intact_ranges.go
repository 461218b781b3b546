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
// acknowledged nothing for the child that the disk does not show. It is safe for
// concurrent use.
type IntactRanges struct {
	engine engine.Engine
	table  *claims.Table

	mutex sync.Mutex
	// intactIDs holds the replicas that have lost no data.
	intactIDs map[uint64]bool
	// ancestors are the former descriptors of intact replicas that skipped a split.
	ancestors []*api.Descriptor
}

// LoadIntactRanges reads the saved ancestors from store.
func LoadIntactRanges(store engine.Engine, table *claims.Table) *IntactRanges {
	return &IntactRanges{engine: store, table: table, intactIDs: make(map[uint64]bool), ancestors: storage.LoadIntactRanges(store)}
}

// DeleteAncestors forgets the saved ancestors. It must precede the first message of any replica.
func (i *IntactRanges) DeleteAncestors() {
	i.ancestors = nil
	storage.DeleteIntactRanges(i.engine)
}

func (i *IntactRanges) setReplica(partitionID uint64, isIntact bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if isIntact {
		i.intactIDs[partitionID] = true
	} else {
		delete(i.intactIDs, partitionID)
	}
}

// isIntact reports whether a replica of partition without state has lost no data.
func (i *IntactRanges) isIntact(partition *api.Descriptor) bool {
	if partition == nil || partition.Id == api.MetadataPartitionID {
		return false
	}
	claim := i.table.FindAncestor(partition)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return claim != nil && i.intactIDs[claim.Id] || slices.ContainsFunc(i.ancestors, func(other *api.Descriptor) bool { return claims.IsAncestor(other, partition) })
}

// SaveIntactRange must precede a snapshot or a removal that replaces the descriptor with
// successor. It reports whether it has written to the engine.
func (m *Machine) SaveIntactRange(successor *api.Descriptor) (isSaved bool) {
	if !m.hasState() || m.log.HasLostData || successor.RangeGeneration <= m.target.GetDescriptor().RangeGeneration {
		return false
	}
	i := m.service.IntactRanges
	storage.SaveIntactRange(i.engine, m.target.GetDescriptor())
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.ancestors = append(i.ancestors, m.target.GetDescriptor())
	return true
}
