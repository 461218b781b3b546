package server

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedWriteOfRetainedLogIsFatalUnlessTheDiskIsFull(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		for injected, isFatalExpected := range map[error]bool{syscall.EIO: true, syscall.ENOSPC: false} {
			files, isFatal := newRetainedFixture(t).files, false
			files.fatal = func(error) { isFatal = true }
			files.fileSystem = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind {
					return injected
				}
				return nil
			}))
			require.ErrorIs(t, files.WriteFile(1, []byte("page")), injected)
			require.Equal(t, isFatalExpected, isFatal, "after %v", injected)
		}
	}
}
