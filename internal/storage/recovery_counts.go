package storage

import (
	"encoding/binary"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
)

// recoveryCountPrefix precedes a partition ID.
var recoveryCountPrefix = []byte{prefixLocal, 'n'}

// LoadRecoveryCounts returns the counts that a node stored outside its log before format version 3, by partition ID.
func LoadRecoveryCounts(source engine.Reader) map[uint64]uint64 {
	counts := make(map[uint64]uint64)
	iterator := source.NewIterator(makePrefixSpan(recoveryCountPrefix))
	defer iterator.Close()
	for iterator.Next() {
		counts[binary.BigEndian.Uint64(iterator.Key()[len(recoveryCountPrefix):])] = binary.BigEndian.Uint64(iterator.Value())
	}
	return counts
}
