package engine

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

// shardedBytesPerCore is the size from which Pebble gives a cache four shards per core.
// A smaller cache gets four in all, and the event loops then wait for each other's
// evictions; see journal/engine.md.
const shardedBytesPerCore = 16 << 20

// newBlockCache returns a cache of sizeBytes with four shards per core. It creates a
// larger one and reserves the surplus, which takes no memory.
func newBlockCache(sizeBytes int64) *pebble.Cache {
	nominalBytes := max(sizeBytes, shardedBytesPerCore*int64(runtime.GOMAXPROCS(0)))
	cache := pebble.NewCache(nominalBytes)
	cache.Reserve(int(nominalBytes - sizeBytes))
	return cache
}
