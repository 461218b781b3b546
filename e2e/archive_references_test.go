package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node of format version 4 writes no references.
func TestEncryptedBaseCopyWithoutReferencesIsReplaced(t *testing.T) {
	c, destination, keyPath := startCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "key")
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.runCommand("backup", "keygen", keyPath)
	first := c.runArchiveCommand("start", destination, "--key-file", keyPath)
	require.NoError(t, os.RemoveAll(listFiles(t, destination, "*/references")[0]))
	c.waitUntil("a new base copy is complete", func() bool {
		status := c.runArchiveCommand("status", destination)
		require.False(t, status.RestorableTime.IsZero(), "the first base copy is not restorable")
		return status.BaseTime != first.BaseTime
	})
	c.runArchiveCommand("stop", destination)
	require.Len(t, listFiles(t, destination, "*/manifests"), 2)
	c.requireLatestRestore(destination, "--key-file", keyPath)
}
