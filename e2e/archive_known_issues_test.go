package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// Once this is fixed, the restore holds the rows of the cluster.
func TestKnownIssueArchiveMixesHistoriesAfterRollbackOfOnePartition(t *testing.T) {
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
	require.Equal(t, rows{prefix + "/later": "1", "~" + prefix + "/later": "1", "~" + prefix + "/lost": "1"}, c.scanAll())
}

// Once this is fixed, the two released nodes continue the archive.
func TestKnownIssueArchiveWaitsForOnlyUpgradedNode(t *testing.T) {
	c, _ := startClusterWithReleasedArchive(t)
	c.requireSuccess(c.Terminate(1))
	c.Nodes[0].Arguments[0] = testbinary.GetPath(t)
	c.restartNodes(1)
	c.waitUntilHealthy()
	// A file in place of the directory fails every task of the node, as a missing mount does.
	scratchPath := filepath.Join(c.getDataDirectory(1), "scratch")
	c.waitUntil("the scratch directory is replaced", func() bool {
		return os.RemoveAll(scratchPath) == nil && os.WriteFile(scratchPath, nil, 0o600) == nil
	})
	moveCoordinator := func(nodeID uint64) {
		c.waitUntil("the coordinator has moved", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, api.MetadataPartitionID, nodeID)
			return err == nil
		})
	}
	// Node 1 may have passed the check already. It notices the end of its leadership within one round.
	moveCoordinator(2)
	c.waitUntilArchived(time.Now().Add(2 * time.Second))
	moveCoordinator(1)
	c.waitUntil("a released node fails the history check", func() bool {
		status, err := c.admin.GetBackupStatus(c.ctx)
		return err == nil && strings.Contains(status.GetError(), "task has no known kind")
	})
	stallTime := time.Now()
	time.Sleep(4 * time.Second)
	status, err := c.admin.GetBackupStatus(c.ctx)
	c.requireSuccess(err)
	require.Less(t, status.GetRestorable().Timestamp, stallTime.UnixNano(), "restorable timestamp")
}
