package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestReleaseReadsTablesThatCurrentBuildHasFlushed(t *testing.T) {
	// These rows exceed the first memtable, which the current build then flushes by ingestion.
	const batchCount, batchRowCount, rowBytes = 200, 100, 1800
	c := startReleasedCluster(t)
	c.attachToCluster()
	expected := rows{"a-kept": "1"}
	c.commitRows(rows{"a-kept": "1", "a-deleted": "1"})
	// The other nodes keep the release, and with it the cluster keeps format version 3.
	restartNode := func(build *testbinary.Build) {
		t.Helper()
		c.requireSuccess(c.Terminate(1))
		c.Nodes[0].Arguments[0] = build.GetPath(t)
		c.restartNodes(1)
		c.waitUntilHealthy()
		c.switchLeaders(1)
	}
	restartNode(testbinary.Current)
	c.requireSuccess(c.store.Delete(c.ctx, []byte("a-deleted")))
	for batchIndex := range batchCount {
		var operations []client.Operation
		for index := range batchRowCount {
			key := fmt.Sprintf("a-%02d-%03d", index, batchIndex)
			expected[key] = strings.Repeat(key, rowBytes/len(key))
			operations = append(operations, client.Put([]byte(key), []byte(expected[key])))
		}
		c.requireSuccess(c.store.Apply(c.ctx, operations...))
	}
	c.requireRows(expected)

	restartNode(c.release)
	c.requireRows(expected)
	if count := c.getNodeStatus(1).Counters["snapshots_installed"]; count > 0 {
		t.Errorf("node 1 has installed %d snapshots, expected it to read its own tables", count)
	}
}
