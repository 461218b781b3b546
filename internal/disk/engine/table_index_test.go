package engine

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestColdPointReadCostsOneFileReadAndMissNone(t *testing.T) {
	const rowCount, readCount = 50_000, 500
	var fileReadCount atomic.Int64
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			fileReadCount.Add(1)
		}
		return nil
	}))
	engine := openTestPebbleWith(t, PebbleOptions{fileSystem: fileSystem, maxBatchFlushBytes: minMemtableBytes})
	for index := 0; index < rowCount; index += 3 {
		writeScatteredRows(engine, index)
	}
	// A value in a blob file must not affect the other rows of its table.
	commitRows(engine, model{string(makeScatteredKey(-1)): string(makeRandomBytes(separatedValueBytes))})
	closeTestPebble(t, engine)

	engine = openPebbleWith(t, PebbleOptions{fileSystem: fileSystem})
	for _, testCase := range []struct{ firstIndex, maxFileReadCount int }{{0, readCount}, {2 * rowCount, 0}} {
		startCount := fileReadCount.Load()
		for index := testCase.firstIndex; index < testCase.firstIndex+readCount; index++ {
			_, found := engine.Get(makeScatteredKey(index))
			require.Equal(t, index < rowCount, found)
		}
		// A filter passes 1% of the absent keys, and Pebble reads a table's statistics meanwhile.
		const slackCount = readCount / 20
		require.LessOrEqual(t, fileReadCount.Load()-startCount, int64(testCase.maxFileReadCount+slackCount), "from row %d", testCase.firstIndex)
	}
	require.Less(t, engine.database.Metrics().BlockCache.Misses, int64(readCount/20))
}

// blockedCompactionFileSystem blocks each compaction until resumed is closed.
type blockedCompactionFileSystem struct {
	vfs.FS
	resumed chan struct{}
}

func (s blockedCompactionFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		<-s.resumed
	}
	return s.FS.Create(name, category)
}

func TestOpenDoesNotWaitForCompaction(t *testing.T) {
	memory, resumed := vfs.NewCrashableMem(), make(chan struct{})
	engine := openTestPebble(t, blockedCompactionFileSystem{memory, resumed})
	for index := range backlogSublevelCount {
		commitRows(engine, makeRows(2, fmt.Sprint(index)))
		engine.Flush()
	}
	image := cloneAfterCrash(memory, 0)
	close(resumed)
	closeTestPebble(t, engine)

	resumed = make(chan struct{})
	timer := time.AfterFunc(10*time.Second, func() { close(resumed) })
	engine = openTestPebble(t, blockedCompactionFileSystem{image, resumed})
	require.True(t, timer.Stop(), "OpenPebble returned only after the compaction")
	close(resumed)
	waitForBacklog(t, engine, false)
	closeTestPebble(t, engine)
}

// The tables have many index blocks, and gaps between the keys and at both ends of each block.
func TestPointReadsFindEveryRowOfLargeTables(t *testing.T) {
	const rowCount = 60_000
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "row/%07d/%060d", index, index) }
	formatValue := func(index int) []byte {
		if index%10_000 == 0 {
			return []byte{}
		}
		return fmt.Appendf(nil, "%0200d", index)
	}
	for name, cacheBytes := range map[string]int64{"resident": 1 << 30, "not resident": 1} {
		t.Run(name, func(t *testing.T) {
			engine := openPebbleWith(t, PebbleOptions{fileSystem: vfs.NewMem(), CacheBytes: cacheBytes, MemtableBytes: 256 << 20})
			batch := engine.NewBatch()
			for index := 2; index < rowCount; index += 2 {
				batch.Set(formatKey(index), formatValue(index))
			}
			batch.Commit()
			engine.Flush()
			maxLevelCount := 0
			for _, table := range engine.tables.current.Load().layers[0] {
				if index := table.reader.index; index != nil {
					maxLevelCount = max(maxLevelCount, index.blocks.levelCount)
				}
			}
			require.Equal(t, cacheBytes > 1, maxLevelCount > 1, "%d index levels", maxLevelCount)
			for index := range rowCount + 2 {
				value, found := engine.Get(formatKey(index))
				if expected := index%2 == 0 && index > 0 && index < rowCount; found != expected || found && !bytes.Equal(value, formatValue(index)) {
					t.Fatalf("Get(%q) = %q, %t, expected found to be %t", formatKey(index), value, found, expected)
				}
			}
		})
	}
}

// Pebble traces a read of 5 ms or more.
func TestPointReadSurvivesSlowDisk(t *testing.T) {
	var delay atomic.Int64
	engine := openTestPebble(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		time.Sleep(time.Duration(delay.Load()))
		return nil
	})))
	defer closeTestPebble(t, engine)
	commitRows(engine, model{"key": "value"})
	engine.Flush()
	delay.Store(int64(10 * time.Millisecond))
	value, _ := engine.Get([]byte("key"))
	delay.Store(0)
	require.Equal(t, "value", string(value))
}
