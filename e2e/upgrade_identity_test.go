package e2e

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

// upgradeFounders restarts one founder after another with the working tree's build.
func (c *releasedCluster) upgradeFounders(arguments ...string) {
	c.t.Helper()
	for _, nodeID := range founderIDs {
		node := &c.Nodes[nodeID-1]
		c.requireSuccess(c.Terminate(nodeID))
		node.Arguments = slices.Concat([]string{testbinary.GetPath(c.t)}, node.Arguments[1:], arguments)
		c.restartNodes(nodeID)
	}
}

func TestFormatOneClusterRefusesEarlierNodeThatIsNoMember(t *testing.T) {
	c := startReleasedCluster(t)
	earlier := c.addReleasedNode()
	c.runReleasedCommand("put", "zoe", "earlier")
	c.requireSuccess(c.Stop())
	c.Nodes = c.Nodes[:len(founderIDs)]
	// The restarts rewrite cluster.json without the earlier node.
	c.foundWithRelease()
	c.upgradeFounders("--max-format-version=1")
	c.attachToCluster()
	expected := rows{"zoe": "later"}
	c.commitRows(expected)

	c.Nodes = append(c.Nodes, earlier)
	c.restartNodes(earlier.ID)
	c.waitForNodeListText(founderIDs, "node 4 has data but never joined this cluster")
	c.waitForLogText(earlier.ID, "never joined this cluster")
	c.requireRows(expected)
	if nodes, err := c.admin.ListNodes(c.ctx); err != nil || len(nodes) != len(founderIDs) {
		t.Errorf("nodes are %v, %v, expected only the founders", nodes, err)
	}
}

func TestMemberThatIsDownDuringActivationAdoptsIdentity(t *testing.T) {
	c := startReleasedCluster(t)
	c.runReleasedCommand("put", "alice", "1")
	// The interval separates the commit of the identity from its announcement.
	c.upgradeFounders("--placement-interval=1s")
	c.waitUntil("the identity is committed", func() bool {
		return slices.ContainsFunc(c.Nodes, func(node localcluster.Node) bool {
			content, _ := os.ReadFile(c.GetLogPath(node.ID))
			return bytes.Contains(content, []byte("action.kind=raise_format action.version=3"))
		})
	})
	c.requireSuccess(c.Kill(3))
	c.waitForLogText(1, "adopted the cluster identity")
	c.waitForLogText(2, "adopted the cluster identity")
	c.runCommand("put", "zoe", "2")
	c.restartNodes(3)
	c.waitForLogText(3, "adopted the cluster identity")
	c.attachToCluster()
	c.waitForFormatVersion(format.LatestVersion)
	c.waitUntilLeading(3)
	c.requireRows(rows{"alice": "1", "zoe": "2"})
}

func TestReleaseCannotRunInClusterWithIdentity(t *testing.T) {
	c := startReleasedCluster(t)
	c.upgradeFounders()
	c.waitForNodeListText(founderIDs, "Cluster identity")
	c.waitForLogText(3, "adopted the cluster identity")
	c.attachToCluster()
	c.waitForFormatVersion(format.LatestVersion)
	c.waitUntilHealthy()
	c.commitRows(rows{"alice": "1"})

	c.Nodes[2].Arguments[0] = c.release.GetPath(t)
	if err := c.Restart(3); err == nil || !strings.Contains(err.Error(), "format version is 3, but this build supports 1") {
		t.Fatalf("the downgrade returned %v, expected a refusal of the directory", err)
	}
	c.wipeNodes(3)
	c.restartNodes(3)
	const reason = "node 3 runs a build that supports only version 1"
	c.waitForNodeListText(founderIDs, reason)
	c.waitForLogText(3, reason)
	c.runCommand("put", "zoe", "2")
	c.requireRows(rows{"alice": "1", "zoe": "2"})
}
