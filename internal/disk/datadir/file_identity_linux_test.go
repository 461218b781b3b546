package datadir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBtrfsIdentityOmitsAttributesThatLogReplayChanges(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	require.NoError(t, err)
	defer file.Close()
	var status unix.Stat_t
	require.NoError(t, unix.Stat(file.Name(), &status))
	require.Equal(t, fileIdentity{InodeNumber: status.Ino}, readStableAttributes(int(file.Fd()), unix.BTRFS_SUPER_MAGIC))
}
