package storage

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
)

// PrefetchRows loads the rows of keys into the caches of reader, up to maxBytes as a Meter
// counts them. Unlike the rest of this package, it may be called on any goroutine.
func PrefetchRows(reader engine.Reader, partitionID uint64, keys [][]byte, maxBytes int) {
	for ; len(keys) > 0 && maxBytes > 0; keys = keys[1:] {
		value, _ := reader.Get(makeRowKey(getTable(partitionID), keys[0]))
		maxBytes -= len(value) + pointReadBytes
	}
}

// AppendReadKeys appends the keys whose rows are read when the writes of command commit:
// those of additions, and under a pin all others too, for their undo records.
func AppendReadKeys(keys [][]byte, command *api.Command, hasPin bool) [][]byte {
	for _, record := range [...]*api.TransactionRecord{command.GetCommit(), command.GetPrepare()} {
		for _, write := range record.GetWrites() {
			if hasPin || write.Kind == api.MutationKind_MUTATION_KIND_ADD {
				keys = append(keys, write.Key)
			}
		}
	}
	return keys
}
