package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func TestArchiveHasOneHistoryAfterRollbackOfOnePartition(t *testing.T) {
	t.Parallel()
	c, destination := startLocalCluster(t.Context(), t, 2*testTimeout, localcluster.Options{NodeCount: 6, SplitKeys: []string{"m"}}), t.TempDir()
	c.attachToCluster()
	// The rolled-back nodes are the voters of a data partition, and a minority of those of the metadata partition.
	metadataIDs := c.locatePartition(api.MetadataPartitionID).Partition.Voters
	prefix, nodeIDs := "a", c.locatePartition(1).Partition.Voters
	if others := slices.DeleteFunc(slices.Clone(metadataIDs), func(id uint64) bool { return slices.Contains(nodeIDs, id) }); 2*len(others) < len(metadataIDs) {
		prefix, nodeIDs = "z", c.locatePartition(2).Partition.Voters
	}
	stopNodes := func() {
		for _, nodeID := range nodeIDs {
			c.requireSuccess(c.Kill(nodeID))
		}
	}
	c.runArchiveCommand("start", destination)
	stopNodes()
	copiesByNodeID := map[uint64]string{}
	for _, nodeID := range nodeIDs {
		copiesByNodeID[nodeID] = c.copyStoppedNode(nodeID)
	}
	c.restartNodes(nodeIDs...)
	c.commitRows(rows{prefix + "/lost": "1"})
	c.waitUntilArchived(time.Now())
	stopNodes()
	for nodeID, directory := range copiesByNodeID {
		c.replaceDataDirectory(nodeID, directory)
		c.confirmCopy(nodeID)
	}
	c.restartNodes(nodeIDs...)
	c.commitRows(rows{prefix + "/later": "1"})
	c.runArchiveCommand("stop", destination)

	c.runCommand("backup", "restore", destination, "--to-prefix", "~")
	require.Equal(t, rows{prefix + "/later": "1", "~" + prefix + "/later": "1"}, c.scanAll())
}
