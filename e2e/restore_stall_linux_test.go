package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreTaskMovesFromNodeWhoseDestinationHangs(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("stop", destination)
	// A pipe in place of a piece blocks its first reader.
	path, intactPath := listFiles(t, destination, "*/base/0/*")[0], filepath.Join(destination, "intact")
	require.NoError(t, os.Rename(path, intactPath))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	var output strings.Builder
	command := c.newCommand("backup", "restore", destination, "--to-prefix", "~")
	command.Stderr = &output
	c.requireSuccess(command.Start())
	defer c.openPipe(path).Close()
	require.NoError(t, os.Rename(intactPath, path))
	require.NoError(t, command.Wait(), "the restore printed %s", &output)
	c.requireRows(rows{"alice": "1", "zoe": "2", "~alice": "1", "~zoe": "2"})
	c.waitUntil("no node has scratch files", func() bool {
		for _, node := range c.Nodes {
			if entries, _ := os.ReadDir(filepath.Join(node.DataDirectory, "scratch")); len(entries) > 0 {
				return false
			}
		}
		return true
	})
}
