package server

import (
	"io/fs"
	"log/slog"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// requireBacklogFileBytes resizes the backlog file for backlogBytes, and checks its allocated size.
func requireBacklogFileBytes(t *testing.T, monitor *diskMonitor, backlogBytes, expectedBytes int64) {
	t.Helper()
	require.NoError(t, monitor.resizeBacklogFile(backlogBytes))
	var status syscall.Stat_t
	if err := syscall.Stat(filepath.Join(monitor.directory, backlogFileName), &status); err != nil {
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	require.InDelta(t, expectedBytes, status.Blocks*512, 1<<20)
}

func TestBacklogFileGrowsShrinksAndIsReleased(t *testing.T) {
	monitor := &diskMonitor{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	if monitor.checkDisk(); monitor.IsSpaceLow() {
		t.Skipf("%s has too little space", monitor.directory)
	}
	for _, backlogBytes := range []int64{16 << 20, 48 << 20, 32 << 20, 0, 16 << 20} {
		requireBacklogFileBytes(t, monitor, backlogBytes, backlogBytes)
	}
	monitor.HandleNoSpace(syscall.ENOSPC)
	require.NoFileExists(t, filepath.Join(monitor.directory, backlogFileName))
}

func TestBacklogFileFillsDiskButLeavesHalfOfReserve(t *testing.T) {
	monitor := &diskMonitor{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	if output, err := exec.Command("mount", "-t", "tmpfs", "-o", "size=64M", "tmpfs", monitor.directory).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a tmpfs: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(monitor.directory, 0)) })
	requireBacklogFileBytes(t, monitor, 100<<20, 56<<20)
	monitor.checkDisk()
	require.Equal(t, api.DiskState_DISK_STATE_FULL, monitor.getState())
	requireBacklogFileBytes(t, monitor, 80<<20, 56<<20)
	requireBacklogFileBytes(t, monitor, 16<<20, 16<<20)
}
