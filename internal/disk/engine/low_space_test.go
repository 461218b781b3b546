package engine

import (
	"context"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// sumFileBytes returns the size of the tables in the directory of a test's engine.
func sumFileBytes(fileSystem vfs.FS) (byteCount int64) {
	names, _ := fileSystem.List("engine")
	for _, name := range names {
		if info, err := fileSystem.Stat(fileSystem.PathJoin("engine", name)); err == nil && strings.HasSuffix(name, ".sst") {
			byteCount += info.Size()
		}
	}
	return byteCount
}

func TestSpaceIsReclaimedIfAllTablesOverlapAndExceedFreeSpace(t *testing.T) {
	const rowCount, freeBytes = 48_000, 12 << 20
	var diskBytes atomic.Int64
	diskBytes.Store(1 << 40)
	fileSystem := vfs.NewMem()
	engine := openPebbleWith(t, PebbleOptions{
		Space: &lowSpaceMonitor{}, garbageCheckInterval: time.Hour, MemtableBytes: 32 << 20,
		fileSystem: &scriptedDisk{fileSystem, func(string) uint64 { return uint64(max(diskBytes.Load()-sumFileBytes(fileSystem), 0)) }},
	})
	defer diskBytes.Store(1 << 40)
	// Each flush spans all keys, in tables with other boundaries.
	for firstIndex, valueBytes := range []int{700, 1000, 1300} {
		batch := engine.NewBatch()
		for index := firstIndex; index < rowCount; index += 3 {
			batch.Set(formatRowKey(index), makeRandomBytes(valueBytes))
		}
		batch.Commit()
		engine.Flush()
		engine.flushBoundaries = nil
	}
	fullBytes := sumFileBytes(fileSystem)
	diskBytes.Store(fullBytes + minFreeBytes + freeBytes)
	deleteIndexedRows(engine, rowCount, 2)
	for deadline := time.Now().Add(3 * time.Minute); sumFileBytes(fileSystem) > fullBytes*3/4; engine.ReclaimSpace() {
		require.True(t, time.Now().Before(deadline), "the tables have %d bytes, and had %d before the deletes", sumFileBytes(fileSystem), fullBytes)
		time.Sleep(10 * time.Millisecond)
	}
	require.Len(t, readRows(t, engine.NewIterator(fullSpan)), rowCount/2)
}

func TestOneCompactionRunsWhileSpaceIsLow(t *testing.T) {
	options := PebbleOptions{Space: &lowSpaceMonitor{}}.applyDefaults()
	_, maxCount := options.buildDatabaseOptions().CompactionConcurrencyRange()
	require.Equal(t, 1, maxCount)
}

func TestMemtablesGrowOnlyWhileSpaceIsNotLow(t *testing.T) {
	for space, expectedBytes := range map[SpaceMonitor]int64{unmonitoredSpace{}: 4 * minMemtableBytes, &lowSpaceMonitor{}: 2 * minMemtableBytes} {
		engine := openPebbleWith(t, PebbleOptions{Space: space, MemtableBytes: 4 * minMemtableBytes})
		writeIndexedRows(engine, minMemtableBytes*7/8/1000, 1000)
		require.Equal(t, expectedBytes, engine.GetMaxUnflushedBytes())
	}
}

func TestSplitTablesKeepRowsAndSnapshots(t *testing.T) {
	const keyCount, roundCount = 300, 30
	random, expected := rand.New(rand.NewPCG(1, 2)), model{}
	options := PebbleOptions{Space: &lowSpaceMonitor{}, fileSystem: vfs.NewMem(), blobRewriteAge: time.Nanosecond, garbageCheckInterval: time.Millisecond}
	engine := openTestPebbleWith(t, options)
	defer func() { closeTestPebble(t, engine) }()
	drawKey := func() []byte { return formatRowKey(random.IntN(keyCount)) }
	for round := range roundCount {
		snapshot, snapshotRows, batch := engine.NewSnapshot(), maps.Clone(expected), engine.NewBatch()
		first := random.IntN(keyCount)
		deleted := Span{formatRowKey(first), formatRowKey(first + 20)}
		batch.DeleteRange(deleted)
		maps.DeleteFunc(expected, func(key, _ string) bool { return containsKey(deleted, key) })
		for range 60 {
			key, value := drawKey(), makeRandomBytes(random.IntN(2*separatedValueBytes))
			batch.Set(key, value)
			expected[string(key)] = string(value)
		}
		batch.Commit()
		engine.Flush()
		for _, key := range [][]byte{formatRowKey(first + 10), drawKey(), drawKey()} {
			require.NoError(t, splitTablesAfter(engine.database, key))
		}
		if round%3 == 0 {
			engine.compactSpan(context.Background(), Span{formatRowKey(first), formatRowKey(first + 50)}, func() bool { return true })
		}
		checkIterator(t, snapshot.NewIterator(fullSpan), fullSpan, snapshotRows)
		if snapshot.Close(); round%10 == 9 {
			closeTestPebble(t, engine)
			engine = openTestPebbleWith(t, options)
		}
		checkIterator(t, engine.NewIterator(fullSpan), fullSpan, expected)
		for index := range keyCount {
			value, _ := engine.Get(formatRowKey(index))
			require.Equal(t, expected[string(formatRowKey(index))], string(value))
		}
	}
}

func TestCompactionCopiesNoValuesWhileSpaceIsLow(t *testing.T) {
	const flushCount = maxBlobReferenceDepth + 10
	for space, expectsCopy := range map[SpaceMonitor]bool{unmonitoredSpace{}: true, &lowSpaceMonitor{}: false} {
		engine := openPebbleWith(t, PebbleOptions{Space: space, garbageCheckInterval: time.Hour})
		// Each flush adds a blob file that overlaps all others.
		for index := range flushCount {
			batch := engine.NewBatch()
			batch.Set(formatRowKey(index), makeRandomBytes(separatedValueBytes))
			batch.Set(formatRowKey(2*flushCount-index), makeRandomBytes(separatedValueBytes))
			batch.Commit()
			engine.Flush()
		}
		engine.compactSpan(context.Background(), Span{formatRowKey(0), formatRowKey(2 * flushCount)}, func() bool { return true })
		fileCount := engine.database.Metrics().BlobFiles.LiveCount
		require.Equal(t, expectsCopy, fileCount < flushCount, "%d flushes left %d blob files with a %T", flushCount, fileCount, space)
	}
}

func TestFlushOnExhaustedDiskCompactsStoredTombstonesFirst(t *testing.T) {
	const keyBytes, flushCount = 1000, 4
	const keysPerFlush = maxStoredTombstoneBytes / keyBytes * 5 / 4
	engine := openPebbleWith(t, PebbleOptions{
		Space: &lowSpaceMonitor{}, garbageCheckInterval: time.Hour, DiskBytes: 1 << 40,
		fileSystem: &scriptedDisk{vfs.NewMem(), func(string) uint64 { return maxReserveBytes / 4 }},
	})
	keys, batch := make([][]byte, flushCount*keysPerFlush), engine.NewBatch()
	for index := range keys {
		keys[index] = append(formatRowKey(index), makeRandomBytes(keyBytes)...)
		batch.Set(keys[index], nil)
	}
	batch.Commit()
	engine.Flush()
	for firstIndex := range flushCount {
		batch := engine.NewBatch()
		for index := firstIndex; index < len(keys); index += flushCount {
			batch.Delete(keys[index])
		}
		batch.Commit()
		engine.Flush()
		require.Less(t, engine.sumTombstoneBytes(), uint64(maxStoredTombstoneBytes+len(keys[0])*keysPerFlush*11/10), "flush %d followed uncompacted tombstones", firstIndex)
	}
	require.Empty(t, readRows(t, engine.NewIterator(fullSpan)))
}

func TestFlushOnExhaustedDiskCompactsFewTombstonesFirst(t *testing.T) {
	const rowCount = 1000
	engine := openPebbleWith(t, PebbleOptions{
		Space: &lowSpaceMonitor{}, garbageCheckInterval: time.Hour, DiskBytes: 1 << 40,
		fileSystem: &scriptedDisk{vfs.NewMem(), func(string) uint64 { return maxReserveBytes / 4 }},
	})
	writeIndexedRows(engine, rowCount, 100)
	deleteIndexedRows(engine, rowCount, rowCount/4)
	engine.Flush()
	require.NotZero(t, engine.sumTombstoneBytes())
	commitRows(engine, model{"later": "value"})
	engine.Flush()
	// A busy machine may finish the compaction only after the flush.
	require.Eventually(t, func() bool { return engine.sumTombstoneBytes() == 0 }, 10*time.Second, time.Millisecond)
}
