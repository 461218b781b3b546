package storage

import (
	"encoding/binary"
	"slices"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// recoveryCountPrefix precedes a partition ID. Earlier builds neither read nor delete these keys.
var recoveryCountPrefix = []byte{prefixLocal, 'n'}

// SaveRecoveryCount records the recovery count of this node's replica of partitionID.
func SaveRecoveryCount(target engine.Engine, partitionID, count uint64) {
	batch := target.NewBatch()
	batch.Set(binary.BigEndian.AppendUint64(slices.Clip(recoveryCountPrefix), partitionID), binary.BigEndian.AppendUint64(nil, count))
	batch.Commit()
}

// LoadRecoveryCounts returns the values recorded by SaveRecoveryCount, by partition ID.
func LoadRecoveryCounts(source engine.Reader) map[uint64]uint64 {
	counts := make(map[uint64]uint64)
	iterator := source.NewIterator(makePrefixSpan(recoveryCountPrefix))
	defer iterator.Close()
	for iterator.Next() {
		counts[binary.BigEndian.Uint64(iterator.Key()[len(recoveryCountPrefix):])] = binary.BigEndian.Uint64(iterator.Value())
	}
	return counts
}
