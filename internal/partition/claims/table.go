// Package claims lists a node's replicas, and the key ranges that they occupy in the engine. A
// replica claims its range while it has state or receives a snapshot. One without a claim
// can still recover and vote.
//
// Invariant: claimed ranges are disjoint, because replicas share the engine's key space. A
// child gets no state until its parent's replica has split, or has been replaced.
package claims

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/handoffdb/handoffdb/api"
)

// Table holds the replicas and claims of one node. It is safe for concurrent use.
type Table struct {
	publish func(*api.Descriptor)

	mutex       sync.Mutex
	descriptors map[uint64]*api.Descriptor
	// version changes whenever descriptors does.
	version    uint64
	claimedIDs map[uint64]bool
	// byStart holds the claims in the user's key space.
	byStart *btree.BTreeG[*api.Descriptor]
}

// NewTable returns an empty Table. UpdateClaims calls publish with the table locked.
func NewTable(publish func(*api.Descriptor)) *Table {
	const degree = 16
	return &Table{
		publish:     publish,
		descriptors: make(map[uint64]*api.Descriptor), claimedIDs: make(map[uint64]bool),
		byStart: btree.NewG(degree, func(a, b *api.Descriptor) bool { return bytes.Compare(a.Start, b.Start) < 0 }),
	}
}

// ListDescriptors returns the descriptors of the replicas in ID order, and a
// number that changes whenever they do.
func (t *Table) ListDescriptors() (partitions []*api.Descriptor, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(t.descriptors)) {
		partitions = append(partitions, t.descriptors[id])
	}
	return partitions, t.version
}

// ListReplicaNodes returns the nodes that the descriptors name, in ID order, and the version of ListDescriptors.
func (t *Table) ListReplicaNodes() (nodeIDs []uint64, version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	addNodes := func(ids []uint64) {
		for _, id := range ids {
			if index, found := slices.BinarySearch(nodeIDs, id); !found {
				nodeIDs = slices.Insert(nodeIDs, index, id)
			}
		}
	}
	for _, partition := range t.descriptors {
		addNodes(partition.Voters)
		addNodes(partition.Learners)
	}
	return nodeIDs, t.version
}

// GetDescriptorVersion returns the version of ListDescriptors.
func (t *Table) GetDescriptorVersion() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.version
}

// UpdateClaims atomically stores descriptors whose ranges are claimed already,
// and publishes them.
func (t *Table) UpdateClaims(partitions ...*api.Descriptor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, partition := range partitions {
		t.storeClaim(partition)
		t.publish(partition)
	}
}

// HasReplica reports whether the node has a replica of partitionID, with or without a claim.
func (t *Table) HasReplica(partitionID uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.descriptors[partitionID] != nil
}

// AddEmptyReplica fails if a split or an unsafe recovery is about to start that replica.
func (t *Table) AddEmptyReplica(partition *api.Descriptor) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isAdded = t.descriptors[partition.Id] == nil; isAdded {
		t.descriptors[partition.Id] = partition
		t.version++
	}
	return isAdded
}

// RemoveReplica keeps a replica that has a claim.
func (t *Table) RemoveReplica(partitionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.claimedIDs[partitionID] {
		delete(t.descriptors, partitionID)
		t.version++
	}
}

// ClaimRange fails if the partition has a claim, or its range overlaps another claim.
func (t *Table) ClaimRange(partition *api.Descriptor) (isClaimed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isClaimed = !t.claimedIDs[partition.Id]
	// Claims are disjoint, so only the nearest on each side can overlap.
	check := func(other *api.Descriptor) bool {
		isClaimed = isClaimed && !other.Overlaps(partition.Start, partition.End)
		return false
	}
	if partition.Id != api.MetadataPartitionID {
		t.byStart.DescendLessOrEqual(partition, check)
		t.byStart.AscendGreaterOrEqual(partition, check)
	}
	if isClaimed {
		t.storeClaim(partition)
	}
	return isClaimed
}

func (t *Table) storeClaim(partition *api.Descriptor) {
	t.descriptors[partition.Id], t.claimedIDs[partition.Id] = partition, true
	t.version++
	if partition.Id == api.MetadataPartitionID {
		return
	}
	if previous, _ := t.byStart.ReplaceOrInsert(partition); partition.Replaces(previous) {
		delete(t.descriptors, previous.Id)
		delete(t.claimedIDs, previous.Id)
	}
}

// TransferClaim atomically replaces the replica of ancestorID by those of descendants, which are in its range.
func (t *Table) TransferClaim(ancestorID uint64, descendants []*api.Descriptor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byStart.Delete(t.descriptors[ancestorID])
	delete(t.descriptors, ancestorID)
	delete(t.claimedIDs, ancestorID)
	for _, partition := range descendants {
		t.storeClaim(partition)
	}
}

// ReleaseClaim requires that the partition has a claim.
func (t *Table) ReleaseClaim(partitionID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if delete(t.claimedIDs, partitionID); partitionID != api.MetadataPartitionID {
		t.byStart.Delete(t.descriptors[partitionID])
	}
}

// FindAncestor returns the claim of another partition that contains the start of partition, or nil.
func (t *Table) FindAncestor(partition *api.Descriptor) (ancestor *api.Descriptor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byStart.DescendLessOrEqual(partition, func(claim *api.Descriptor) bool {
		if IsAncestor(claim, partition) {
			ancestor = claim
		}
		return false
	})
	return ancestor
}

// ListClaims returns the claims in the user's key space, in key order.
func (t *Table) ListClaims() (partitions []*api.Descriptor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(func(yield func(*api.Descriptor) bool) { t.byStart.Ascend(yield) })
}

// IsAncestor reports whether other predates the split that created partition.
func IsAncestor(other, partition *api.Descriptor) bool {
	return partition.Id != api.MetadataPartitionID && other.Id != partition.Id && other.ContainsKey(partition.Start)
}
