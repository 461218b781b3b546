package storage

import (
	"encoding/binary"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// intactRangePrefix is followed by a partition ID and a range generation.
var intactRangePrefix = []byte{prefixLocal, 'i'}

// SaveIntactRange records that this disk had an unmarked replica with the range of partition.
func SaveIntactRange(target engine.Engine, partition *api.Descriptor) {
	key := binary.BigEndian.AppendUint64(slices.Clone(intactRangePrefix), partition.Id)
	batch := target.NewBatch()
	batch.Set(binary.BigEndian.AppendUint64(key, partition.RangeGeneration), api.MustMarshal(partition))
	batch.Commit()
}

// LoadIntactRanges returns the descriptors of SaveIntactRange.
func LoadIntactRanges(source engine.Reader) (partitions []*api.Descriptor) {
	visitValues(source, intactRangePrefix, func(value []byte) {
		partitions = append(partitions, api.MustUnmarshal(value, &api.Descriptor{}))
	})
	return partitions
}

// DeleteIntactRanges undoes all calls of SaveIntactRange.
func DeleteIntactRanges(target engine.Engine) {
	batch := target.NewBatch()
	batch.DeleteRange(makePrefixSpan(intactRangePrefix))
	batch.Commit()
}
