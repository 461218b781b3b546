package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// copyStoppedNode skips the test on a file system that gives files no identity.
func (c *testCluster) copyStoppedNode(nodeID uint64) string {
	c.t.Helper()
	origin, err := os.ReadFile(filepath.Join(c.getDataDirectory(nodeID), "wal", "origin.json"))
	if err == nil && bytes.Contains(origin, []byte(`"inode_generation":0,"birth_time_ns":0,"inode_number":0`)) {
		c.t.Skip("the file system has neither inode generations nor birth times")
	}
	copied := filepath.Join(c.t.TempDir(), "copy")
	c.requireSuccess(os.CopyFS(copied, os.DirFS(c.getDataDirectory(nodeID))))
	return copied
}

// replaceDataDirectory moves replacement to the node's path, and returns the path of the previous directory.
func (c *testCluster) replaceDataDirectory(nodeID uint64, replacement string) string {
	c.t.Helper()
	previous := filepath.Join(c.t.TempDir(), "previous")
	c.requireSuccess(errors.Join(os.Rename(c.getDataDirectory(nodeID), previous), os.Rename(replacement, c.getDataDirectory(nodeID))))
	return previous
}

func (c *testCluster) confirmCopy(nodeID uint64) {
	c.t.Helper()
	c.runCommand("node", "confirm-copy", "--data-dir", c.getDataDirectory(nodeID))
}

// waitForReadError fails if a read of key succeeds before one fails with expected.
func (c *testCluster) waitForReadError(key, expected string) {
	c.t.Helper()
	c.waitUntil("a read fails with "+expected, func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		value, _, err := c.store.Get(ctx, []byte(key))
		if err == nil {
			c.t.Fatalf("Get(%q) returned %q, expected an error with %q", key, value, expected)
		}
		return strings.Contains(err.Error(), expected)
	})
}

func TestOutdatedCopiesOfAllDisksDoNotServe(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "old"})
	c.waitUntilHealthy()
	c.requireSuccess(c.Stop())
	directories := []string{c.copyStoppedNode(1), c.copyStoppedNode(2), c.copyStoppedNode(3)}
	exchangeDirectories := func() {
		c.requireSuccess(c.Stop())
		for index, node := range c.Nodes {
			directories[index] = c.replaceDataDirectory(node.ID, directories[index])
			c.requireSuccess(c.Restart(node.ID))
		}
	}
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2), c.Restart(3)))
	c.commitRows(rows{"alice": "acknowledged"})
	exchangeDirectories()
	c.waitForReadError("alice", "nodes [1 2 3] run on copied data directories")
	exchangeDirectories()
	c.requireRows(rows{"alice": "acknowledged"})
}

func TestConfirmationDoesNotCoverOutdatedSource(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "old"})
	c.waitUntilHealthy()
	c.requireSuccess(c.Stop())
	outdated := []string{c.copyStoppedNode(1), c.copyStoppedNode(2), c.copyStoppedNode(3)}
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2), c.Restart(3)))
	c.commitRows(rows{"alice": "acknowledged"})
	c.requireSuccess(c.Stop())
	for index, node := range c.Nodes {
		c.replaceDataDirectory(node.ID, outdated[index])
		c.requireSuccess(c.Restart(node.ID))
	}
	c.waitForReadError("alice", "nodes [1 2 3] run on copied data directories")
	c.requireSuccess(c.Stop())
	for _, node := range c.Nodes {
		c.replaceDataDirectory(node.ID, c.copyStoppedNode(node.ID))
		c.confirmCopy(node.ID)
		c.requireSuccess(c.Restart(node.ID))
	}
	c.waitForReadError("alice", "nodes [1 2 3] have lost their data")
}

// The restore keeps the inode of origin.json, as "rsync --inplace" does.
func TestCopiesOfRunningNodesRestoredInPlaceDoNotServe(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"alice": "old"})
	c.waitUntilHealthy()
	getOriginPath := func(directory string) string { return filepath.Join(directory, "wal", "origin.json") }
	var outdated []string
	for _, node := range c.Nodes {
		c.requireSuccess(c.Pause(node.ID))
	}
	for _, node := range c.Nodes {
		outdated = append(outdated, c.copyStoppedNode(node.ID))
	}
	copyTime := time.Now()
	for _, node := range c.Nodes {
		c.requireSuccess(c.Resume(node.ID))
	}
	c.commitRows(rows{"alice": "acknowledged"})
	for _, node := range c.Nodes {
		c.waitUntil("origin.json is newer than the copy", func() bool {
			info, err := os.Stat(getOriginPath(c.getDataDirectory(node.ID)))
			return err == nil && info.ModTime().After(copyTime)
		})
	}
	c.requireSuccess(c.Stop())
	for index, node := range c.Nodes {
		restoredPath := getOriginPath(outdated[index])
		content, err := os.ReadFile(restoredPath)
		c.requireSuccess(errors.Join(err, os.Rename(getOriginPath(c.getDataDirectory(node.ID)), restoredPath), os.WriteFile(restoredPath, content, 0o644)))
		c.replaceDataDirectory(node.ID, outdated[index])
		c.requireSuccess(c.Restart(node.ID))
	}
	c.waitForReadError("alice", "lost their data")
}

func TestNodesMoveToNewVolumes(t *testing.T) {
	c := startCluster(t)
	expected := rows{"alice": "1", "zoe": "2"}
	c.commitRows(expected)
	c.waitUntilHealthy()
	// One node at a time needs no confirmation.
	for _, node := range c.Nodes {
		c.requireSuccess(c.Kill(node.ID))
		c.replaceDataDirectory(node.ID, c.copyStoppedNode(node.ID))
		c.requireSuccess(c.Restart(node.ID))
		c.waitUntilHealthy()
	}
	c.requireSuccess(c.Stop())
	for _, node := range c.Nodes {
		c.replaceDataDirectory(node.ID, c.copyStoppedNode(node.ID))
		c.requireSuccess(c.Restart(node.ID))
	}
	c.waitForReadError("alice", "handoffdb node confirm-copy")
	for _, node := range c.Nodes {
		c.confirmCopy(node.ID)
	}
	c.restartAllNodes()
	c.requireRows(expected)
	c.requireCommandFailure("is not the data directory of a node", "node", "confirm-copy", "--data-dir", t.TempDir())
}

// damageLastWrite leaves the log of a killed node as a power loss right after the write of value does, with a bit of that write flipped.
func (c *testCluster) damageLastWrite(nodeID uint64, value string) {
	c.t.Helper()
	const blockBytes = 4096
	segment := c.listLogSegments(nodeID)[0]
	content, err := os.ReadFile(segment)
	c.requireSuccess(err)
	offset := bytes.Index(content, []byte(value))
	content[offset] ^= 1
	clear(content[(offset/blockBytes+1)*blockBytes:])
	markers, err := filepath.Glob(filepath.Join(c.getDataDirectory(nodeID), "state", "wal-*.synced"))
	for _, marker := range append(markers, filepath.Join(filepath.Dir(segment), "TRAILER")) {
		err = errors.Join(err, os.Remove(marker))
	}
	c.requireSuccess(errors.Join(err, os.WriteFile(segment, content, 0o600)))
}

// Only nodes 1 and 2 have the commit when the disk of node 2 damages it.
func TestDamagedLastWriteLosesNoCommit(t *testing.T) {
	c := startCluster(t)
	c.waitUntilHealthy()
	c.requireSuccess(c.Kill(3))
	expected := rows{"alice": "value of the last write"}
	c.commitRows(expected)
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2)))
	c.damageLastWrite(2, expected["alice"])
	original := c.replaceDataDirectory(1, t.TempDir())
	c.requireSuccess(errors.Join(c.Restart(2), c.Kill(2), c.Restart(2), c.Restart(3), c.Restart(1)))
	c.waitForReadError("alice", "nodes [1] have lost their data, and nodes [2] the last write of their logs")
	if output, err := os.ReadFile(c.GetLogPath(2)); err != nil || !bytes.Contains(output, []byte("dropping the invalid last write")) {
		t.Errorf("the log of node 2 is %q, %v, expected it to report the dropped write", output, err)
	}
	c.requireSuccess(c.Kill(1))
	c.replaceDataDirectory(1, original)
	c.requireSuccess(c.Restart(1))
	c.requireRows(expected)
}

// Only nodes 1 to 3 of five have the commit when the disks of nodes 2 and 3 damage it.
func TestTwoDamagedLastWritesOfFiveVotersLoseNoCommit(t *testing.T) {
	for name, isWiped := range map[string]bool{"absent node": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{NodeCount: 5, Policy: &api.ClusterPolicy{ReplicaCount: 5}})
			c.attachToCluster()
			c.commitRows(rows{"alice": "old"})
			c.requireSuccess(errors.Join(c.Kill(4), c.Kill(5)))
			expected := rows{"alice": "value of the last write"}
			c.commitRows(expected)
			c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), c.Kill(3)))
			c.damageLastWrite(2, expected["alice"])
			c.damageLastWrite(3, expected["alice"])
			original := c.replaceDataDirectory(1, t.TempDir())
			c.requireSuccess(errors.Join(c.Restart(2), c.Restart(3), c.Restart(4), c.Restart(5)))
			if isWiped {
				c.requireSuccess(c.Restart(1))
				c.waitForReadError("alice", "nodes [1] have lost their data, and nodes [2 3] the last write of their logs")
				c.requireSuccess(c.Kill(1))
			} else {
				// The remedy appears once node 1 counts as dead, long after a recovery could have omitted it.
				c.waitUntil("node list asks for node 1", func() bool {
					c.waitForReadError("alice", "")
					return strings.Contains(c.runCommand("node", "list"), "--lost-nodes 1")
				})
			}
			c.replaceDataDirectory(1, original)
			c.requireSuccess(c.Restart(1))
			c.requireRows(expected)
		})
	}
}
