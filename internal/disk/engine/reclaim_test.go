package engine

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type lowSpaceMonitor struct{ countingSpaceMonitor }

func (*lowSpaceMonitor) IsSpaceLow() bool { return true }

func TestSpaceIsReclaimedWhileAFlushDoesNotFit(t *testing.T) {
	const rowCount = 2000
	var isFlushRefused, hasReturned atomic.Bool
	defer isFlushRefused.Store(false)
	engine := openPebbleWith(t, PebbleOptions{
		Space: &lowSpaceMonitor{}, maxBatchFlushBytes: 1, garbageCheckInterval: time.Hour,
		fileSystem: &scriptedDisk{vfs.NewMem(), func(directory string) uint64 {
			if isFlushRefused.Load() && strings.HasSuffix(directory, stagingDirectoryName) {
				return 0
			}
			return 1 << 30
		}},
	})
	writeIndexedRows(engine, rowCount, 1000)
	deleteIndexedRows(engine, rowCount, 2)
	engine.Flush()
	isFlushRefused.Store(true)
	commitRows(engine, model{"unflushed": "value"})
	go func() {
		engine.ReclaimSpace()
		hasReturned.Store(true)
	}()
	require.Eventually(t, hasReturned.Load, 30*time.Second, 10*time.Millisecond)
	require.Less(t, engine.database.Metrics().Total().TablesSize, int64(rowCount*1000*3/4))
}
