package directory

import (
	"hash/crc32"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Summarize returns what ListMissingIndexes needs of partitions.
func Summarize(partitions []*api.Descriptor) *peerpb.DirectorySummary {
	summary := &peerpb.DirectorySummary{}
	for _, partition := range partitions {
		summary.PartitionIds, summary.Generations = append(summary.PartitionIds, partition.Id), append(summary.Generations, partition.Generation)
		summary.StartChecksums = append(summary.StartChecksums, crc32.ChecksumIEEE(partition.Start))
	}
	return summary
}

// ListMissingIndexes returns the indexes in summary, which may be nil, of the descriptors that AddPartition may accept.
func (d *Directory) ListMissingIndexes(summary *peerpb.DirectorySummary) (indexes []int) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for index := range min(len(summary.GetPartitionIds()), len(summary.GetGenerations()), len(summary.GetStartChecksums())) {
		known, generation := d.findPartition(summary.PartitionIds[index]), summary.Generations[index]
		if known == nil || known.route.Partition.Generation < generation ||
			known.route.Partition.Generation == generation && crc32.ChecksumIEEE(known.route.Partition.Start) != summary.StartChecksums[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
