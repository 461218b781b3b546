package engine

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFlushedMemtablesAreReleasedAlthoughTheHeapDoesNotGrow(t *testing.T) {
	const memtableBytes = 1 << 20
	// This stands for a large heap, whose next collection is far away.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	engine := openPebbleWith(t, PebbleOptions{MemtableBytes: memtableBytes})
	for range 20 {
		writeIndexedRows(engine, 900, 1000)
	}
	require.Eventually(t, func() bool { return engine.buffer.pool.residentBytes.Load() <= 4*memtableBytes }, 20*time.Second, time.Millisecond)
}
