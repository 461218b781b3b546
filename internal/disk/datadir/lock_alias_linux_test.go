package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLinksToLockFileDoNotReleaseLock(t *testing.T) {
	t.Chdir(t.TempDir())
	lock, err := os.Create(lockFile)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, os.Link(lockFile, "hard"))
	require.NoError(t, os.Symlink("hard", "symbolic"))
	require.NoError(t, os.Symlink("hard/child", "dangling"))
	directory, err := Open(".", "wallet", 2)
	require.NoError(t, err)
	defer directory.Close()

	// Unlike F_GETLK, this query reports the record locks of its own process.
	query := unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, unix.FcntlFlock(lock.Fd(), unix.F_OFD_GETLK, &query))
	require.EqualValues(t, unix.F_WRLCK, query.Type)
}

// A repeated "ln -s /disk/wal data/wal" creates the link /disk/wal/wal.
func TestOpenAcceptsLinkLoopInLogDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	directory, err := Open(".", "wallet", 2)
	require.NoError(t, err)
	directory.Close()
	require.NoError(t, os.MkdirAll(logDirectory, 0o700))
	require.NoError(t, os.Symlink(".", logDirectory+"/"+logDirectory))
	directory, err = Open(".", "wallet", 2)
	require.NoError(t, err)
	directory.Close()
}
