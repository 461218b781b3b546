package storage

import "github.com/handoffdb/handoffdb/internal/engine"

// PrefetchRows loads the rows of keys into the caches of reader. Unlike the rest
// of this package, it may be called on any goroutine.
func PrefetchRows(reader engine.Reader, partitionID uint64, keys [][]byte) {
	for _, key := range keys {
		reader.Get(makeRowKey(getTable(partitionID), key))
	}
}
