package engine

import (
	"os"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// The measurements behind these values are in journal/storage-cost.md.
const (
	// The default cache size is this fraction of the memory. The rest is for the operating
	// system's page cache, which holds the rows, and for transactions.
	defaultCacheDivisor  = 4
	minDefaultCacheBytes = 128 << 20

	// These fractions divide the cache size. Two memtables exist during a flush.
	indexDivisor, valueCacheDivisor, blockCacheDivisor, memtableDivisor = 2, 4, 8, 16

	// minMemtableBytes is also the size of the first memtable. Only a small disk has smaller ones.
	minMemtableBytes = 32 << 20
	// A restart applies again what a memtable held, which these limits keep to a few seconds.
	// Compactions rewrite less the larger a memtable is. See journal/write-amplification.md.
	maxMemtableBytes, maxMemtableBytesPerCore = 512 << 20, 256 << 20
	// diskBytesPerMemtableByte keeps two memtables within the disk's reserve.
	diskBytesPerMemtableByte = 64

	// The block cache serves scans. Once it is full, each miss walks much of one shard, so it
	// stays small. A shard must still hold several filters of 150 KB.
	maxBlockCacheBytes, maxBlockCacheBytesPerCore = 32 << 20, 2 << 20
)

// GetDefaultCacheBytes returns the default of PebbleOptions.CacheBytes. It follows the
// memory of the machine, or memory.max or memory.high of the process's control group if that is lower.
func GetDefaultCacheBytes() int64 {
	memoryBytes, _ := memlimit.FromSystem() // 0 after an error
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, limitBytes)
	}
	memoryBytes = min(memoryBytes, readThrottlingLimit(os.DirFS("/")))
	return max(minDefaultCacheBytes, int64(memoryBytes/defaultCacheDivisor))
}

// GetMemtableBytes returns the PebbleOptions.MemtableBytes for a cache size, and for a disk
// of diskBytes in all, which is 0 if unknown.
func GetMemtableBytes(cacheBytes, diskBytes int64) int {
	byteCount := max(minMemtableBytes, min(cacheBytes/memtableDivisor, maxMemtableBytes, maxMemtableBytesPerCore*int64(runtime.GOMAXPROCS(0))))
	if diskBytes == 0 {
		return minMemtableBytes
	}
	return int(min(byteCount, max(diskBytes/diskBytesPerMemtableByte, maxBatchFlushBytes)))
}

func getBlockCacheBytes(cacheBytes int64) int64 {
	return min(cacheBytes/blockCacheDivisor, max(maxBlockCacheBytes, maxBlockCacheBytesPerCore*int64(runtime.GOMAXPROCS(0))))
}
