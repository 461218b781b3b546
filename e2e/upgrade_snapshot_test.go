package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestSnapshotPassesBetweenReleaseAndCurrentBuild(t *testing.T) {
	// A snapshot of these rows has more chunks than a window.
	const batchCount, batchRowCount, rowBytes = 8, 50, 8000
	c := startReleasedCluster(t)
	c.attachToCluster()
	expected := rows{}
	for batchIndex := range batchCount {
		batch := rows{}
		for index := range batchRowCount {
			key := fmt.Sprintf("a-%d-%02d", batchIndex, index)
			batch[key] = strings.Repeat(key, rowBytes/len(key))
			expected[key] = batch[key]
		}
		c.commitRows(batch)
	}
	// Node 2 keeps the release, and with it the cluster keeps format version 3.
	rebuildNode := func(nodeID uint64, build *testbinary.Build) {
		t.Helper()
		c.wipeNodes(nodeID)
		c.Nodes[nodeID-1].Arguments[0] = build.GetPath(t)
		c.restartNodes(nodeID)
		c.waitUntilHealthy()
		if count := c.getNodeStatus(nodeID).Counters["snapshots_installed"]; count < uint64(len(partitionIDs)) {
			t.Fatalf("node %d has installed %d snapshots, expected one for each partition", nodeID, count)
		}
		c.switchLeaders(nodeID)
		c.requireRows(expected)
	}
	c.switchLeaders(2)
	rebuildNode(1, testbinary.Current)
	rebuildNode(3, c.release)
}
