package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// A paused node keeps its connections open.
func TestBulkCommandsCompleteBesideSilentLeader(t *testing.T) {
	c, directory := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	exportPath, backupPath, archivePath := filepath.Join(directory, "rows.jsonl"), filepath.Join(directory, "backup"), filepath.Join(directory, "archive")
	c.switchLeaders(1)
	c.requireSuccess(c.Pause(1))
	// Only the first command meets the failover. The others meet the node as an endpoint and as the host of a task.
	c.runCommand("export", exportPath)
	c.runCommand("backup", "create", backupPath)
	c.runArchiveCommand("start", archivePath)
	c.runCommand("delete", "zoe")
	c.runCommand("import", exportPath)
	c.runArchiveCommand("stop", archivePath)
	c.runCommand("backup", "restore", backupPath, "--to-prefix", "~full/")
	c.runCommand("backup", "restore", archivePath, "--to-prefix", "~log/")
	c.requireSuccess(c.Resume(1))
	c.requireRows(rows{"alice": "1", "zoe": "2", "~full/alice": "1", "~full/zoe": "2", "~log/alice": "1", "~log/zoe": "2"})
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 3, "the commands have left temporary files")
}
