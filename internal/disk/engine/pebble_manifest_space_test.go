package engine

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFlushSurvivesENOSPCOfManifestWhileReserveRemains(t *testing.T) {
	// The reserve file and the log's spare segments are released by one failure each.
	const failureCount, rowCount = 2, 10
	var remainingCount atomic.Int32
	space := &countingSpaceMonitor{}
	engine := openPebbleWith(t, PebbleOptions{Space: space, fileSystem: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") && remainingCount.Add(-1) >= 0 {
			return syscall.ENOSPC
		}
		return nil
	}))})
	remainingCount.Store(failureCount)
	writeIndexedRows(engine, rowCount, 100)
	require.EqualValues(t, failureCount, space.noSpaceCount.Load())
	require.Equal(t, rowCount, len(readRows(t, engine.NewIterator(fullSpan))))
}
