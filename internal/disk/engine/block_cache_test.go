package engine

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestShardedBlockCacheHoldsOnlyItsConfiguredSize(t *testing.T) {
	const coreCount, cacheBytes, rowBytes = 32, 8 << 20, 1 << 10
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(coreCount))
	target, err := OpenPebble("state", PebbleOptions{CacheBytes: cacheBytes, fileSystem: vfs.NewMem()})
	require.NoError(t, err)
	defer target.Close()
	const limit = cacheBytes + reservedCacheBytes
	batch := target.NewBatch()
	for index := range 2 * limit / rowBytes {
		batch.Set([]byte{byte(index >> 16), byte(index >> 8), byte(index)}, make([]byte, rowBytes))
	}
	batch.Commit()
	target.Flush()

	iterator := target.NewIterator(Span{Start: []byte{0}, End: []byte{0xff}})
	for iterator.Next() {
		require.Len(t, iterator.Value(), rowBytes)
	}
	iterator.Close()
	// Each shard may exceed its share by the block that it received last.
	const excessBytes = 4 * coreCount * 8 << 10
	if size := target.database.Metrics().BlockCache.Size; size == 0 || size > limit+excessBytes {
		t.Errorf("the block cache holds %d bytes, expected 1 to %d", size, limit+excessBytes)
	}
}
