package engine

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// smallFileSystem has a constant free space, by which Pebble limits optional inputs.
type smallFileSystem struct{ vfs.FS }

func (smallFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 128 << 20}, nil
}

// A disk of 768 MiB has a reserve of 192 MiB, which flushes and the log need too.
func TestCompactionsFitInTheReserveOfASmallDisk(t *testing.T) {
	const batchCount, batchRowCount, maxBytes = 450, 1024, 128 << 20
	var mutex sync.Mutex
	var largestBytes uint64
	engine := openPebbleWith(t, PebbleOptions{DiskBytes: 768 << 20, fileSystem: smallFileSystem{vfs.NewMem()}, observeCompaction: func(info pebble.CompactionInfo) {
		var outputBytes uint64
		for _, table := range info.Output.Tables {
			outputBytes += table.Size
		}
		mutex.Lock()
		defer mutex.Unlock()
		largestBytes = max(largestBytes, outputBytes)
	}})
	for batchIndex := range batchCount {
		batch := engine.NewBatch()
		for index := batchIndex * batchRowCount; index < (batchIndex+1)*batchRowCount; index++ {
			batch.Set(fmt.Appendf(nil, "r%03d/%d", index%997, index), makeRandomBytes(1<<10))
		}
		batch.Commit()
		// Checkpoints flush memtables of any size.
		if batchIndex%101 == 0 {
			engine.Flush()
		}
		waitForBacklog(t, engine, false)
	}
	engine.Flush()
	require.Eventually(t, func() bool { return engine.database.Metrics().Compact.NumInProgress == 0 }, time.Minute, 10*time.Millisecond)
	mutex.Lock()
	defer mutex.Unlock()
	require.Positive(t, largestBytes)
	require.Less(t, largestBytes, uint64(maxBytes))
}
