package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
)

// A label would let a node on the command's machine archive into a mount point without its file system.
func TestArchiveStartLeavesNothingInDirectoryThatNodesDoNotShare(t *testing.T) {
	c := startCluster(t)
	command := c.newCommand("backup", "archive", "start", "/proc/self/cwd/unshared")
	command.Dir, command.Stderr = t.TempDir(), nil
	output, err := command.CombinedOutput()
	require.Error(t, err)
	entries, err := os.ReadDir(filepath.Join(command.Dir, "unshared"))
	require.NoError(t, err)
	require.Empty(t, entries)
	require.Contains(t, string(output), "mount the shared file system")
}

func TestArchiveTaskMovesFromNodeWhoseDestinationHangs(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	// A pipe in place of the label blocks the first task of the next generation.
	path := filepath.Join(destination, "archive.json")
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	controller := &archiver.Controller{Cluster: c.admin, Location: &api.ArchiveLocation{Destination: destination}}
	c.requireSuccess(controller.StartBase(c.ctx))
	pipe := c.openPipe(path)
	defer pipe.Close()
	// The previous generation's check may have opened the pipe first.
	time.Sleep(time.Second)
	require.NoError(t, os.Rename(path+".intact", path))
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.waitUntilArchived(time.Now())
	c.requireLatestRestore(destination)
}

func TestDamageErrorNamesTimestampOfPreviousBaseCopy(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "2"})
	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("start", destination, "--new-base")
	c.runArchiveCommand("stop", destination)
	for index, pattern := range []string{"base/0/*", "manifests/0-*"} {
		require.NoError(t, os.Truncate(listFiles(t, destination, "*/"+pattern)[1], 8))
		command := c.newCommand("backup", "restore", destination, "--to-prefix", "~")
		command.Stderr = nil
		output, err := command.CombinedOutput()
		require.Error(t, err)
		match := regexp.MustCompile(`up to --as-of (\S+)`).FindSubmatch(output)
		require.NotNil(t, match, "damage %d has the output %s", index, output)
		c.requireInstant(destination, instant{string(match[1]), rows{"alice": "1", "zoe": "2"}})
		c.runCommand("delete-range", "~", "")
	}
}

func TestRangeCopyChecksForLongerThanTransactionTimeout(t *testing.T) {
	c := startCluster(t)
	c.commitRows(generateRows("doc/", 4<<20))
	directory, pipePath, content := c.copyBackupWithPipe(c.createBackup(), "000000.rows")
	config := c.GetClientConfig()
	config.TransactionTimeout = 2 * time.Second
	database, err := client.Connect(c.ctx, config)
	c.requireSuccess(err)
	defer database.Close()
	result := make(chan error, 1)
	go func() {
		options := backup.Options{Directory: directory, Parallelism: 1, Progress: &backup.Progress{}}
		_, err := backup.CopyRange(c.ctx, backup.Connections{Cluster: c.admin, Database: database}, &api.RangeCopy{Start: []byte("doc/"), End: []byte("doc0")}, options)
		result <- err
	}()
	// The check has read its first page of the cluster when it opens the file.
	pipe := c.openPipe(pipePath)
	require.NoError(t, os.Remove(pipePath))
	require.NoError(t, os.WriteFile(pipePath, content, 0o600))
	time.Sleep(2 * config.TransactionTimeout)
	// A failed check closes the pipe.
	_, _ = pipe.Write(content)
	require.NoError(t, pipe.Close())
	require.NoError(t, <-result)
}

func TestPruningMovesFromNodeThatFailsItsTask(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("start", destination, "--new-base")
	// A file in place of the directory fails the new tasks of the coordinator's node, which gets the deletion first.
	scratchPath := filepath.Join(c.getDataDirectory(c.locatePartition(api.MetadataPartitionID).LeaderId), "scratch")
	c.waitUntil("the scratch directory is replaced", func() bool {
		return os.RemoveAll(scratchPath) == nil && os.WriteFile(scratchPath, nil, 0o600) == nil
	})
	record := &api.ArchiveRecord{}
	c.requireSuccess(c.admin.UpdateMessage(c.ctx, admin.ArchiveKey, record, func() error {
		record.HistoryRetention = int64(time.Millisecond)
		return nil
	}))
	c.waitUntil("one generation remains", func() bool { return len(listFiles(t, destination, "[0-9]*")) == 1 })
}

func TestVerifyReportsLostPieceOfEarlierGeneration(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	c.runArchiveCommand("start", destination, "--new-base")
	c.runCommand("backup", "verify", destination)
	require.NoError(t, os.Remove(listFiles(t, destination, "*/base/0/*")[0]))
	c.requireCommandFailure("destination has lost objects", "backup", "verify", destination)
	require.NoError(t, os.RemoveAll(listFiles(t, destination, "*/manifests")[0]))
	c.runCommand("backup", "verify", destination)
}
