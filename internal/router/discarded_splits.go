package router

import (
	"errors"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// Ranges only split, except that an unsafe recovery can discard splits that the cache knows. Their
// children then no longer exist, and the parent's range generation starts again from a lower one.

// ErrDiscardedSplit ends a call that was routed by a discarded split. An earlier copy may have taken effect.
var ErrDiscardedSplit = errors.New("a recovery has discarded the split by which the request was routed")

// IsDiscarded reports whether the cache knows that span results from a discarded split.
func (r *Router) IsDiscarded(span *api.Descriptor) bool {
	p := r.cache.findPartition(span.Id)
	if p == nil {
		return false
	}
	// Another split can have reached the range generation of the discarded one.
	cached := p.route.Load().Partition
	return p.hasDiscardedGeneration(span.RangeGeneration) ||
		cached.GetUnsafeRecoveryClock() != 0 && cached.RangeGeneration == span.RangeGeneration && !cached.ContainsRange(span)
}

// hasDiscardedGeneration reports whether p has lost rangeGeneration, which the cache once had for it.
func (p *partition) hasDiscardedGeneration(rangeGeneration uint64) bool {
	cached := p.route.Load().Partition
	return p.isDiscarded.Load() || cached.GetUnsafeRecoveryClock() != 0 && cached.RangeGeneration < rangeGeneration
}

// isDiscardedBy reports whether a later unsafe recovery has given the start of child to other. The
// unsafe recovery counts cannot order the two, since that of a partition with a new ID starts at 1.
func isDiscardedBy(child, other *api.Descriptor) bool {
	return other.UnsafeRecoveryClock > child.UnsafeRecoveryClock && other.Id != child.Id && other.ContainsKey(child.Start)
}

// isDescriptorDiscarded recognizes a discarded child in a delayed response.
func (c *cache) isDescriptorDiscarded(descriptor *api.Descriptor) bool {
	previous := c.findPrevious(descriptor.Start)
	return descriptor.Id != api.MetadataPartitionID && previous != nil && isDiscardedBy(descriptor, previous.route.Load().Partition)
}

// removeDiscardedChildren removes from the index the partitions whose starts descriptor has taken over.
func (c *cache) removeDiscardedChildren(descriptor *api.Descriptor) {
	var discarded []indexItem
	c.index.AscendGreaterOrEqual(indexItem{start: descriptor.Start}, func(item indexItem) bool {
		if isDiscardedBy(item.partition.route.Load().Partition, descriptor) {
			discarded = append(discarded, item)
		}
		return descriptor.ContainsKey(item.start)
	})
	for _, item := range discarded {
		c.index.Delete(item)
		item.partition.isDiscarded.Store(true)
		item.partition.watchers.WakeAll()
	}
}

// queryStartKey asks the node at address, which has no route of p, for the partition of p's start key.
func (b *Batch) queryStartKey(address string, p *partition) {
	if cached := p.route.Load().Partition; cached != nil && cached.Id != api.MetadataPartitionID {
		b.send(address, newRoutesRequest(&api.GetRoutes{Start: cached.Start, End: slices.Concat(cached.Start, []byte{0})}), sentCopy{})
	}
}
