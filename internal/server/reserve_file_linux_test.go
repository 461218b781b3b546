package server

import (
	"log/slog"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveFileGrowsWithMemtables(t *testing.T) {
	const unflushedBytes = 128 << 20
	monitor := &diskMonitor{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	getFileBytes := func() int64 {
		monitor.checkDisk()
		var status syscall.Stat_t
		if err := syscall.Stat(filepath.Join(monitor.directory, reserveFileName), &status); err != nil || status.Blocks == 0 || monitor.spareBytes.Load() < 0 {
			t.Skipf("%s has too little space, or cannot preallocate: %v", monitor.directory, err)
		}
		return status.Blocks * 512
	}
	require.Less(t, getFileBytes(), int64(unflushedBytes))
	monitor.unflushedBytes.Store(unflushedBytes)
	require.GreaterOrEqual(t, getFileBytes(), int64(unflushedBytes+reservedLogBytes))
}
