package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
)

func TestRepeatedArchiveStartKeepsEncryptionOfEmptiedDestination(t *testing.T) {
	c, destination, keyPath := startCluster(t), filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "key")
	c.runCommand("backup", "keygen", keyPath)
	c.runArchiveCommand("start", destination, "--key-file", keyPath)
	require.NoError(t, os.Rename(destination, destination+".lost"))
	c.requireCommandFailure("is encrypted; pass --key-file", "backup", "archive", "start", destination)
	c.runArchiveCommand("start", destination, "--key-file", keyPath)
	c.requireCommandFailure("is encrypted; pass --key-file", "backup", "verify", destination)
}

func TestArchiveStopAwaitsBaseCopyAfterLossOfPreviousGeneration(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "1"})
	c.runArchiveCommand("start", destination)
	previousPath := listFiles(t, destination, "[0-9]*")[0]
	controller := &archiver.Controller{Cluster: c.admin, Location: &api.ArchiveLocation{Destination: destination}}
	getStatus := func() *admin.BackupStatus {
		status, err := controller.GetStatus(c.ctx)
		c.requireSuccess(err)
		return status
	}
	c.requireSuccess(controller.StartBase(c.ctx))
	// A file in place of the directory keeps the base copy incomplete, while the log continues.
	manifestPath := filepath.Join(destination, fmt.Sprintf("%019d", getStatus().Record.Generation.Id), "manifests")
	require.NoError(t, os.MkdirAll(filepath.Dir(manifestPath), 0o700))
	require.NoError(t, os.WriteFile(manifestPath, nil, 0o600))
	require.NoError(t, os.Rename(previousPath, filepath.Join(t.TempDir(), "lost")))

	command, result := c.newCommand("backup", "archive", "stop", destination), make(chan error, 1)
	go func() { result <- command.Run() }()
	c.waitUntil("the loss is recorded", func() bool {
		require.Empty(t, result, "stop has returned without a base copy")
		return getStatus().GetLastBase() == nil
	})
	require.NoError(t, os.Remove(manifestPath))
	require.NoError(t, <-result)
	c.requireLatestRestore(destination)
}

func TestArchiveLagGrowsWhileOneDirectoryCannotBeListed(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	// Only the check reads this directory, so the uploads and the listing of the generations continue.
	path := listFiles(t, destination, "*/references/0-*")[0]
	require.NoError(t, os.Symlink(path, path+".loop"))
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, os.Rename(path+".loop", path))
	c.waitUntil("the lag grows", func() bool {
		status, err := c.admin.GetBackupStatus(c.ctx)
		return err == nil && status.GetLag() > 6*time.Second && strings.Contains(status.GetError(), "cannot check the destination")
	})
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".intact", path))
	c.waitUntilArchived(time.Now())
}
