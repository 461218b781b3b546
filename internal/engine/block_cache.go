package engine

import (
	"runtime"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minDefaultCacheBytes is small because one large transaction fills the cache, and may
	// add only 256 MB to a node's memory.
	minDefaultCacheBytes = 64 << 20
	// defaultCacheBytesPerCore leaves each shard room for several filters of 150 KB.
	defaultCacheBytesPerCore = 2 << 20
	// shardedBytesPerCore is the size from which Pebble gives a cache four shards per core.
	// A smaller cache gets four in all, and the event loops then wait for each other's
	// evictions; see journal/engine.md.
	shardedBytesPerCore = 16 << 20
)

// GetDefaultCacheBytes returns the default of PebbleOptions.CacheBytes on this machine.
func GetDefaultCacheBytes() int64 {
	return max(minDefaultCacheBytes, defaultCacheBytesPerCore*int64(runtime.GOMAXPROCS(0)))
}

// newBlockCache returns a cache of sizeBytes with four shards per core. It creates a
// larger one and reserves the surplus, which takes no memory.
func newBlockCache(sizeBytes int64) *pebble.Cache {
	nominalBytes := max(sizeBytes, shardedBytesPerCore*int64(runtime.GOMAXPROCS(0)))
	cache := pebble.NewCache(nominalBytes)
	cache.Reserve(int(nominalBytes - sizeBytes))
	return cache
}
