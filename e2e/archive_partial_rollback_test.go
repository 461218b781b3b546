package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

func TestArchiveHasOneHistoryAfterRollbackOfOnePartition(t *testing.T) {
	t.Parallel()
	requireOneHistoryAfterRollback(t, func(*testCluster, string, []uint64) []uint64 { return nil })
}

// The lost commit is in the current base copy, and in no digest of the current generation.
func TestArchiveHasOneHistoryAfterRollbackToPreviousGeneration(t *testing.T) {
	t.Parallel()
	requireOneHistoryAfterRollback(t, func(c *testCluster, destination string, _ []uint64) []uint64 {
		before := c.runArchiveCommand("status", destination)
		controller := &archiver.Controller{Cluster: c.admin, Location: &api.ArchiveLocation{Destination: destination}}
		c.requireSuccess(controller.StartBase(c.ctx))
		c.waitUntil("the base copy is complete", func() bool { return c.runArchiveCommand("status", destination).BaseTime != before.BaseTime })
		return nil
	})
}

// The other nodes restart from a later instant, so a new coordinator finds no lost commit above the progress.
func TestArchiveHasOneHistoryAfterRollbackToDifferentInstants(t *testing.T) {
	t.Parallel()
	requireOneHistoryAfterRollback(t, func(c *testCluster, _ string, otherIDs []uint64) []uint64 {
		c.waitUntilArchived(time.Now())
		for _, nodeID := range otherIDs {
			c.requireSuccess(c.Kill(nodeID))
		}
		return otherIDs
	})
}

// Each restart leaves gaps, which must not pass for a rollback.
func TestRestartsUnderLoadStartNoBaseCopy(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	payments := c.startRetriedPayments()
	first := c.runArchiveCommand("start", destination)
	for _, nodeIDs := range [][]uint64{{1}, {2, 3}, {1, 2, 3}} {
		for _, nodeID := range nodeIDs {
			c.requireSuccess(c.Kill(nodeID))
		}
		c.restartNodes(nodeIDs...)
		c.waitUntilHealthy()
		c.waitUntilArchived(time.Now())
	}
	payments.stop()
	require.Equal(t, first.BaseTime, c.runArchiveCommand("status", destination).BaseTime)
}

// requireOneHistoryAfterRollback calls beforeRollback once the lost commit is archived. That may kill the nodes
// that are not rolled back, otherIDs, and returns the killed ones.
func requireOneHistoryAfterRollback(t *testing.T, beforeRollback func(c *testCluster, destination string, otherIDs []uint64) (killedIDs []uint64)) {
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
	killedIDs := beforeRollback(c, destination, slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6}, func(id uint64) bool { return slices.Contains(nodeIDs, id) }))
	stopNodes()
	for nodeID, directory := range copiesByNodeID {
		c.replaceDataDirectory(nodeID, directory)
		c.confirmCopy(nodeID)
	}
	c.restartNodes(append(killedIDs, nodeIDs...)...)
	c.commitRows(rows{prefix + "/later": "1"})
	c.runArchiveCommand("stop", destination)

	c.runCommand("backup", "restore", destination, "--to-prefix", "~")
	require.Equal(t, rows{prefix + "/later": "1", "~" + prefix + "/later": "1"}, c.scanAll())
}
