package storage

import (
	"encoding/binary"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// Both prefixes are followed by a partition ID and a range generation. The second has a subset of the first's descriptors.
var (
	intactRangePrefix      = []byte{prefixLocal, 'i'}
	droppedTailRangePrefix = []byte{prefixLocal, 'I'}
)

// SaveIntactRange records that this disk had an unmarked replica with the range of partition.
func SaveIntactRange(target engine.Engine, partition *api.Descriptor, hasDroppedTail bool) {
	suffix := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, partition.Id), partition.RangeGeneration)
	batch, value := target.NewBatch(), api.MustMarshal(partition)
	batch.Set(slices.Concat(intactRangePrefix, suffix), value)
	if hasDroppedTail {
		batch.Set(slices.Concat(droppedTailRangePrefix, suffix), value)
	}
	batch.Commit()
}

// LoadIntactRanges returns the descriptors of SaveIntactRange, and those of them that had hasDroppedTail.
func LoadIntactRanges(source engine.Reader) (all, withDroppedTail []*api.Descriptor) {
	loadRanges := func(prefix []byte) (partitions []*api.Descriptor) {
		visitValues(source, prefix, func(value []byte) {
			partitions = append(partitions, api.MustUnmarshal(value, &api.Descriptor{}))
		})
		return partitions
	}
	return loadRanges(intactRangePrefix), loadRanges(droppedTailRangePrefix)
}

// DeleteIntactRanges undoes all calls of SaveIntactRange.
func DeleteIntactRanges(target engine.Engine) {
	batch := target.NewBatch()
	batch.DeleteRange(makePrefixSpan(intactRangePrefix))
	batch.DeleteRange(makePrefixSpan(droppedTailRangePrefix))
	batch.Commit()
}
