package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

func (c *testCluster) getDataDirectory(nodeID uint64) string { return c.Nodes[nodeID-1].DataDirectory }

// restartAllNodes kills every node before it starts any.
func (c *testCluster) restartAllNodes() {
	c.t.Helper()
	c.pauseNodes(1, 2, 3)
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), c.Kill(3)))
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2), c.Restart(3)))
}

func TestKillingAllNodesUnderLoadLosesNoAcknowledgedCommit(t *testing.T) {
	c := startCluster(t)
	l := c.startLoad(16, func(name string) error {
		return c.store.Apply(c.ctx, client.Insert([]byte("ledger/"+name), nil), client.Add([]byte("total"), 1))
	})
	for range 3 {
		l.waitForSteps(200)
		c.restartAllNodes()
	}
	l.waitForSteps(200)
	commitCount, actual := l.stop(), c.scanAll()
	if ledgerCount := len(actual) - 1; ledgerCount != commitCount || actual["total"] != strconv.Itoa(commitCount) {
		t.Errorf("store has %d ledger rows and total %q, expected %d", ledgerCount, actual["total"], commitCount)
	}
}

func TestNodeWithWipedDiskRejoins(t *testing.T) {
	c := startCluster(t)
	expected := rows{"alice": "1", "zoe": "2"}
	c.commitRows(expected)
	c.requireSuccess(errors.Join(c.Kill(2), os.RemoveAll(c.getDataDirectory(2)), c.Restart(2)))
	c.waitUntilHealthy()
	c.switchLeaders(2)
	c.requireSuccess(c.Kill(1))
	c.requireRows(expected)
}

// Only nodes 1 and 2 have the commit when node 2 loses it. If node 2 voted for
// node 3 while node 1 is down, the commit would be lost.
func TestNodeWithOldOrEmptyDiskDoesNotVoteCommitAway(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := startCluster(t)
			directory, replacement := c.getDataDirectory(2), filepath.Join(t.TempDir(), "replacement")
			c.requireSuccess(os.Mkdir(replacement, 0o700))
			if disk == "old" {
				c.requireSuccess(errors.Join(c.Kill(2), os.CopyFS(replacement, os.DirFS(directory)), c.Restart(2)))
				c.waitUntilHealthy()
			}
			c.requireSuccess(c.Kill(3))
			c.commitRows(rows{"alice": "acknowledged"})
			c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), os.RemoveAll(directory), os.Rename(replacement, directory)))
			c.requireSuccess(errors.Join(c.Restart(2), c.Restart(3)))

			routes, err := c.admin.ListPartitions(c.ctx)
			c.requireSuccess(err)
			if routes[0].LeaderId != 0 {
				t.Errorf("node %d leads a partition whose last commit only node 1 has", routes[0].LeaderId)
			}
			if output := c.runCommand("node", "list"); !strings.Contains(output, "waiting for nodes [1]") {
				t.Errorf("node list printed %q, expected it to say that replicas wait for node 1", output)
			}
			c.requireSuccess(c.Restart(1))
			c.requireRows(rows{"alice": "acknowledged"})
		})
	}
}

func TestCorruptLogIsRefusedWithClearMessage(t *testing.T) {
	c := startCluster(t)
	expected := rows{"alice": "value to corrupt"}
	c.commitRows(expected)
	c.waitUntilHealthy()
	// Damage to the last record could be an interrupted write, so others must follow.
	c.switchLeaders(3)
	c.requireSuccess(c.Kill(3))
	segment := c.listLogSegments(3)[0]
	content, err := os.ReadFile(segment)
	c.requireSuccess(err)
	content[bytes.Index(content, []byte(expected["alice"]))] ^= 1
	c.requireSuccess(os.WriteFile(segment, content, 0o600))

	err = c.Restart(3)
	if err == nil || !strings.Contains(err.Error(), "corrupt") || !strings.Contains(err.Error(), segment) {
		t.Errorf("restart returned %v, expected a message that calls %s corrupt", err, segment)
	}
	c.requireRows(expected)
}

func TestLaggingNodeCatchesUpAfterLogTruncation(t *testing.T) {
	t.Run("from the retained log", func(t *testing.T) { runCatchUpAfterLogTruncation(t, false) })
	t.Run("by snapshot", func(t *testing.T) { runCatchUpAfterLogTruncation(t, true) })
}

func runCatchUpAfterLogTruncation(t *testing.T, deletesRetainedLog bool) {
	// The log is truncated once per memtable, whose default size grows with the machine's memory.
	c := startCluster(t, "--cache-size=256MiB")
	c.commitRows(rows{"early": "logged before the truncation", "deleted": "1", "zoe": "idle partition"})
	c.waitUntilHealthy()
	c.requireSuccess(c.Kill(3))
	c.requireSuccess(c.store.Delete(c.ctx, []byte("deleted")))
	oldestSegment, expected := c.listLogSegments(1)[0], generateRows("large/", largeWriteBytes)
	c.waitUntil("node 1 truncates its log", func() bool {
		c.commitRows(expected)
		return c.listLogSegments(1)[0] != oldestSegment
	})
	expected["early"], expected["zoe"] = "logged before the truncation", "idle partition"

	if deletesRetainedLog {
		for _, nodeID := range []uint64{1, 2} {
			// A running node could add a file during the deletion.
			c.pauseNodes(nodeID)
			c.requireSuccess(os.RemoveAll(filepath.Join(c.getDataDirectory(nodeID), "wal", "retained")))
			c.requireSuccess(c.Resume(nodeID))
		}
	}
	c.requireSuccess(c.Restart(3))
	c.waitUntilHealthy()
	if count := c.getNodeStatus(3).Counters["snapshots_installed"]; (count > 0) != deletesRetainedLog {
		t.Errorf("node 3 installed %d snapshots, expected some: %t", count, deletesRetainedLog)
	}
	c.restartAllNodes()
	c.waitUntilHealthy()
	for _, node := range c.Nodes {
		c.switchLeaders(node.ID)
		c.requireRows(expected)
	}
}

// listLogSegments returns the paths of a node's log segments, oldest first.
func (c *testCluster) listLogSegments(nodeID uint64) []string {
	c.t.Helper()
	segments, err := filepath.Glob(filepath.Join(c.getDataDirectory(nodeID), "wal", "*.log"))
	if err != nil || len(segments) == 0 {
		c.t.Fatalf("node %d has log segments %v, %v, expected at least one", nodeID, segments, err)
	}
	return segments
}
