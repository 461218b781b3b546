package e2e

import (
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
	"github.com/handoffdb/handoffdb/internal/util/splitkeys"
)

func TestRepeatedArchiveStartMakesEarlierCommitsRestorable(t *testing.T) {
	for name, testCase := range map[string]struct {
		// lostPattern matches the files that are deleted before the second start.
		lostPattern string
		// awaitsUpload lets the running tasks write to the emptied destination, as they can in S3.
		addsKey, awaitsUpload, keepsBase bool
	}{
		"intact":             {},
		"emptied":            {lostPattern: "*"},
		"emptied, other key": {lostPattern: "*", addsKey: true},
		"lost manifests":     {lostPattern: "*/manifests"},
		"lost label":         {lostPattern: "archive.json", keepsBase: true},
		"emptied, in use":    {lostPattern: "[^.]*", awaitsUpload: true},
		"lost pieces":        {lostPattern: "*/base/0"},
		"lost generation":    {lostPattern: "*/generation"},
		"lost changes":       {lostPattern: "*/log/0/*"},
	} {
		t.Run(name, func(t *testing.T) {
			c, destination := startCluster(t), t.TempDir()
			c.commitRows(rows{"alice": "1", "zoe": "1"})
			first := c.runArchiveCommand("start", destination)
			if testCase.lostPattern != "" {
				// A rename is atomic, whereas a recursive delete races with the uploads.
				for _, path := range listFiles(t, destination, testCase.lostPattern) {
					require.NoError(t, os.Rename(path, filepath.Join(t.TempDir(), "lost")))
				}
			}
			if testCase.awaitsUpload {
				c.waitUntilArchived(time.Now())
			}
			var flags []string
			if testCase.addsKey {
				flags = []string{"--key-file", filepath.Join(t.TempDir(), "key")}
				c.runCommand("backup", "keygen", flags[1])
			}
			c.commitRows(rows{"alice": "2", "zoe": "0"})
			second := c.runArchiveCommand("start", destination, flags...)
			require.Equal(t, testCase.lostPattern != "" && !testCase.keepsBase, second.BaseTime.After(first.BaseTime), "whether start took a new base copy")
			c.requireLatestRestore(destination, flags...)
		})
	}
}

// requireLatestRestore compares a restore without --as-of with the rows of c.
func (c *testCluster) requireLatestRestore(destination string, flags ...string) {
	c.t.Helper()
	expected := c.scanAll()
	for key, value := range maps.Clone(expected) {
		expected["~"+key] = value
	}
	c.runCommand(append([]string{"backup", "restore", destination, "--to-prefix", "~"}, flags...)...)
	c.requireRows(expected)
}

func TestArchiveStopReplacesLostChanges(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	require.NoError(t, os.Remove(listFiles(t, destination, "*/log/0/*")[0]))
	c.commitRows(rows{"alice": "1", "zoe": "1"})
	c.runArchiveCommand("stop", destination)
	c.requireLatestRestore(destination)
}

func TestArchiveStopsBeforeFirstObjectOfGeneration(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "1"})
	c.runArchiveCommand("start", destination)
	controller := &archiver.Controller{Cluster: c.admin, Location: &api.ArchiveLocation{Destination: destination}}
	c.requireSuccess(controller.StartBase(c.ctx))
	c.requireSuccess(controller.Stop(c.ctx, true))
	c.requireLatestRestore(destination)
}

// S3 servers serialize the writes to one name, so shared names would make the start slower with each node.
func TestArchiveWritesGenerationObjectOnce(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	require.Len(t, listFiles(t, destination, "probes/*"), 3)
	getWriteTime := func(path string) time.Time {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return info.ModTime()
	}
	generationPath := listFiles(t, destination, "*/generation")[0]
	writeTime := getWriteTime(generationPath)
	// The tasks of this node, and the Coordinator, start again on others.
	c.requireSuccess(c.Kill(c.locatePartition(api.MetadataPartitionID).LeaderId))
	c.waitUntilArchived(time.Now())
	require.Equal(t, writeTime, getWriteTime(generationPath))
}

func TestSplitKeysOfBackupAndArchiveAreThoseOfSource(t *testing.T) {
	c, destination, directory := startClusterOfSize(t, 1), t.TempDir(), t.TempDir()
	c.runArchiveCommand("start", destination)
	c.runCommand("backup", "create", directory)
	for _, path := range []string{destination, directory} {
		keys, err := splitkeys.ReadFile(c.writeInputFile("keys", c.runCommand("backup", "split-keys", path)))
		require.NoError(t, err)
		require.Equal(t, []string{"a/02500", "l", "z", "z/02500"}, keys)
	}
}
