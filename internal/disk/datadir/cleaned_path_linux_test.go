package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The node's files are under the cleaned path, which differs from the kernel's resolution of "link/..".
func TestOpenSyncsFilesUnderCleanedPath(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("other/target", 0o700))
	require.NoError(t, os.Symlink("other/target", "link"))
	require.NoError(t, os.Mkdir("data", 0o700))
	require.NoError(t, os.WriteFile("data/copied", nil, 0o600))
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, "data/copied", unix.IN_OPEN)
	require.NoError(t, err)

	directory, err := Open("link/../data", "wallet", 2)
	require.NoError(t, err)
	defer directory.Close()
	_, err = unix.Read(watcher, make([]byte, 1024))
	require.NoError(t, err, "expected data/copied to be opened for its sync")
}
