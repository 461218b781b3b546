package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archive"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

func TestArchiveHasOneHistoryAfterRollbackOfOnePartition(t *testing.T) {
	t.Parallel()
	runPartialRollback(t, rollbackHooks{})
}

// The lost commit is in the current base copy, and in no digest of the current generation.
func TestArchiveHasOneHistoryAfterRollbackToPreviousGeneration(t *testing.T) {
	t.Parallel()
	runPartialRollback(t, rollbackHooks{beforeRollback: func(c *testCluster, destination string, _ []uint64) []uint64 {
		before := c.runArchiveCommand("status", destination)
		controller := &archiver.Controller{Cluster: c.admin, Location: &api.ArchiveLocation{Destination: destination}}
		c.requireSuccess(controller.StartBase(c.ctx))
		c.waitUntil("the base copy is complete", func() bool { return c.runArchiveCommand("status", destination).BaseTime != before.BaseTime })
		return nil
	}})
}

// The other nodes restart from a later instant, so a new coordinator finds no lost commit above the progress.
func TestArchiveHasOneHistoryAfterRollbackToDifferentInstants(t *testing.T) {
	t.Parallel()
	runPartialRollback(t, rollbackHooks{beforeRollback: func(c *testCluster, _ string, otherIDs []uint64) []uint64 {
		c.waitUntilArchived(time.Now())
		for _, nodeID := range otherIDs {
			c.requireSuccess(c.Kill(nodeID))
		}
		return otherIDs
	}})
}

// The partition counts up from the same timestamp in both histories, or its clock returns to the wall time.
func TestArchiveHasOneHistoryAfterRollbackWhileTimestampsAreAhead(t *testing.T) {
	t.Parallel()
	for name, hooks := range map[string]rollbackHooks{
		"jump before the copy": {beforeCopy: commitAheadOfClocks},
		"jump after the copy":  {afterCopy: commitAheadOfClocks},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runPartialRollback(t, hooks)
		})
	}
}

// commitAheadOfClocks leaves the partition of key an hour ahead of the clocks.
func commitAheadOfClocks(c *testCluster, key string) {
	setOffsets := func(offset time.Duration) {
		for index := range c.Nodes {
			if err := c.setClockOffset(uint64(index+1), offset); err != nil {
				c.t.Skipf("the clock of node %d cannot be set: %v", index+1, err)
			}
		}
	}
	setOffsets(time.Hour)
	c.waitUntil("a commit is ahead of the clocks", func() bool {
		c.commitRows(rows{key: "0"})
		return time.Until(c.getSnapshotTime()) > time.Hour/2
	})
	setOffsets(0)
}

func (c *testCluster) getSnapshotTime() time.Time {
	asOf, err := time.Parse(time.RFC3339Nano, c.captureInstant().asOf)
	c.requireSuccess(err)
	return asOf
}

// The piece stands for a snapshot whose commits were lost before the log had read them.
func TestBaseCopyRepeatsPieceThatPrecedesFork(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	status, err := c.admin.GetBackupStatus(c.ctx)
	c.requireSuccess(err)
	generation := status.Record.Generation
	opened, err := archive.OpenForWriting(c.ctx, status.Record.Location, t.TempDir(), c.admin.GetClusterIdentity())
	c.requireSuccess(err)
	copier := archiver.BaseCopier{
		Cluster: c.admin, Database: c.store, Destination: opened, CountCommits: func() uint64 { return 0 }, IsActive: func(format.Feature) bool { return true },
	}
	piece := &api.BasePiece{Timestamp: generation.StartTimestamp, ObjectName: "earlier", ForkHash: 1}
	c.restartAllNodes()
	c.waitUntilArchived(time.Now())

	state := &api.BackupTaskState{}
	task := &api.ArchiveBaseTask{Generation: generation, Copy: &api.BaseCopy{Pieces: []*api.BasePiece{piece}, NextKey: []byte("a")}}
	c.requireSuccess(copier.ExecuteTask(c.ctx, task, func(update func(*api.BackupTaskState)) { update(state) }))
	require.True(t, state.Base.IsComplete)
	require.Empty(t, state.Base.Pieces[0].Start)
	require.NotEqual(t, piece.ObjectName, state.Base.Pieces[0].ObjectName)
}

// Each restart leaves forks, which must not pass for a rollback.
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

// rollbackHooks are the optional steps of runPartialRollback.
type rollbackHooks struct {
	// These may write key, which is in the partition that is rolled back.
	beforeCopy, afterCopy func(c *testCluster, key string)
	// beforeRollback is called once the lost commit is archived. It may kill the nodes that are not rolled back,
	// otherIDs, and returns the killed ones.
	beforeRollback func(c *testCluster, destination string, otherIDs []uint64) (killedIDs []uint64)
}

// runPartialRollback requires that a restore has the cluster's rows after a rollback of one partition.
func runPartialRollback(t *testing.T, hooks rollbackHooks) {
	prefix, actual := restoreAfterPartialRollback(t, hooks)
	require.Equal(t, rows{prefix + "/later": "1", "~" + prefix + "/later": "1"}, actual)
}

// restoreAfterPartialRollback returns the prefix of the partition's keys, and the cluster's rows beside a restore to "~".
func restoreAfterPartialRollback(t *testing.T, hooks rollbackHooks, serverArguments ...string) (prefix string, actual rows) {
	options := localcluster.Options{NodeCount: 6, SplitKeys: []string{"m"}, ServerArguments: serverArguments}
	c, destination := startLocalCluster(t.Context(), t, 2*testTimeout, options), t.TempDir()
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
	if hooks.beforeCopy != nil {
		hooks.beforeCopy(c, prefix+"/later")
	}
	stopNodes()
	copiesByNodeID := map[uint64]string{}
	for _, nodeID := range nodeIDs {
		copiesByNodeID[nodeID] = c.copyStoppedNode(nodeID)
	}
	c.restartNodes(nodeIDs...)
	if hooks.afterCopy != nil {
		hooks.afterCopy(c, prefix+"/later")
	}
	c.commitRows(rows{prefix + "/lost": "1"})
	c.waitUntilArchived(c.getSnapshotTime())
	var killedIDs []uint64
	if hooks.beforeRollback != nil {
		killedIDs = hooks.beforeRollback(c, destination, slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6}, func(id uint64) bool { return slices.Contains(nodeIDs, id) }))
	}
	stopNodes()
	for nodeID, directory := range copiesByNodeID {
		c.replaceDataDirectory(nodeID, directory)
		c.confirmCopy(nodeID)
	}
	c.restartNodes(append(killedIDs, nodeIDs...)...)
	c.commitRows(rows{prefix + "/later": "1"})
	c.runArchiveCommand("stop", destination)

	c.runCommand("backup", "restore", destination, "--to-prefix", "~")
	return prefix, c.scanAll()
}
