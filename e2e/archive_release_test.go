package e2e

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// firstArchiveVersion is the format version of the first release with archives.
const firstArchiveVersion = 4

// storedArchivePath has two generations. The commits of TestGenerateStoredReleasesArchive follow each base copy.
var storedArchivePath = filepath.Join("testdata", "releases", "archive-4.zip")

func startClusterWithReleasedArchive(t *testing.T) (c *releasedCluster, destination string) {
	c, destination = startClusterOfRelease(t, testbinary.GetRelease(t, firstArchiveVersion)), t.TempDir()
	c.attachToCluster()
	c.commitRows(rows{"alice": "100", "bob": "1", "zoe": "0"})
	c.runReleasedCommand("backup", "archive", "start", destination)
	return c, destination
}

func (c *testCluster) payZoe(amount int64) {
	c.t.Helper()
	c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("alice"), -amount), client.Add([]byte("zoe"), amount)))
}

func TestGenerateStoredReleasesArchive(t *testing.T) {
	if !*generatesReleases {
		t.Skip("needs -generate-releases")
	}
	c, destination := startClusterWithReleasedArchive(t)
	c.payZoe(10)
	c.runReleasedCommand("backup", "archive", "start", destination, "--new-base")
	c.payZoe(20)
	c.requireSuccess(c.store.Delete(c.ctx, []byte("bob")))
	c.runReleasedCommand("backup", "archive", "stop", destination)
	file, err := os.Create(storedArchivePath)
	c.requireSuccess(err)
	writer := zip.NewWriter(file)
	c.requireSuccess(errors.Join(writer.AddFS(os.DirFS(destination)), writer.Close(), file.Close()))
}

func TestStoredArchiveRestoresWholeFromEachBaseCopy(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	stored, err := zip.OpenReader(storedArchivePath)
	require.NoError(t, err)
	defer stored.Close()
	require.NoError(t, os.CopyFS(destination, stored))
	c.runCommand("backup", "restore", destination)
	require.NoError(t, os.RemoveAll(listFiles(t, destination, "*/manifests")[1]))
	c.runCommand("backup", "restore", destination, "--to-prefix", "~")
	c.requireRows(rows{"alice": "70", "zoe": "30", "~alice": "70", "~zoe": "30"})
}

func TestArchiveContinuesThroughUpgrade(t *testing.T) {
	c, destination := startClusterWithReleasedArchive(t)
	first, instants := c.runArchiveCommand("status", destination), []instant{}
	for _, node := range c.Nodes {
		c.requireSuccess(c.Terminate(node.ID))
		c.payZoe(1)
		instants = append(instants, c.captureInstant())
		c.Nodes[node.ID-1].Arguments[0] = testbinary.GetPath(t)
		c.restartNodes(node.ID)
		c.waitUntilHealthy()
		// The upgraded node coordinates tasks on nodes of both builds.
		c.waitUntil("the upgraded node leads the metadata partition", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, api.MetadataPartitionID, node.ID)
			return err == nil
		})
		c.waitUntilArchived(time.Now())
	}
	c.waitForFormatVersion(format.LatestVersion)
	c.payZoe(1)
	instants = append(instants, c.captureInstant())
	c.runReleasedCommand("backup", "archive", "stop", destination)
	require.Equal(t, first.BaseTime, c.runArchiveCommand("status", destination).BaseTime, "the upgrade needs no base copy")
	c.runExecutable(c.release, "backup", "verify", destination)
	for _, expected := range instants {
		c.requireInstant(destination, expected)
	}
}
