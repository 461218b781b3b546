package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// NewManagerForRange returns a Manager for one half of a split that is not applied yet. It
// can import the part of a handoff within the range of half. SetPartition must precede Start.
func NewManagerForRange(resources *Resources, half *api.Descriptor) *Manager {
	return NewManager(resources, &storage.Partition{State: &logpb.PartitionState{Partition: half}})
}

// SetPartition gives the result of NewManagerForRange the state of its half.
func (m *Manager) SetPartition(partition *storage.Partition) {
	m.partition, m.leader.Partition = partition, partition
}

// HasMemoryForCopies reports whether the loop can hold copyCount more copies of the
// contexts without reaching the memory at which transactions spill earlier.
func (m *Manager) HasMemoryForCopies(copyCount int) bool {
	return m.GetMemoryBytes()+copyCount*m.ownBytes <= m.Settings.BufferBytes/2
}
