package e2e

import (
	"errors"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
)

// recoverFromNode1 wipes the other two nodes, starts the stopped node 1, and resumes all partitions.
func (c *testCluster) recoverFromNode1() {
	c.t.Helper()
	c.requireSuccess(errors.Join(c.Kill(2), c.Kill(3), os.RemoveAll(c.getDataDirectory(2)), os.RemoveAll(c.getDataDirectory(3)), c.Restart(1), c.Restart(2), c.Restart(3)))
	c.waitUntil("both partitions and the metadata report their loss", func() bool {
		plan, err := unsaferecovery.NewRunner(c.admin).PlanRecovery(c.ctx, nil)
		return err == nil && len(plan.Partitions) == 3
	})
	c.runCommand("partition", "recover", "--accept-loss")
	c.waitUntilHealthy()
}

// rollBackRestoreRecord resumes the metadata partition from a replica that has earlier as its record.
func (c *testCluster) rollBackRestoreRecord(earlier *api.RestoreRecord) {
	c.t.Helper()
	_, err := c.admin.UpdateRestoreRecord(c.ctx, func(record *api.RestoreRecord) error {
		return proto.Unmarshal(api.MustMarshal(earlier), record)
	})
	c.requireSuccess(err)
	// As their leader, node 1 has all entries of the partitions.
	for _, partitionID := range []uint64{1, 2, api.MetadataPartitionID} {
		c.waitUntil("node 1 leads", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, partitionID, 1)
			return err == nil
		})
	}
	c.requireSuccess(c.Kill(1))
	c.recoverFromNode1()
}

func startRestoreTarget(t *testing.T) (target *testCluster, backupDirectory string) {
	t.Helper()
	source := startCluster(t)
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	return startOtherCluster(t), source.createBackup()
}

func TestStaleRestoreRecordChangesNoRowsOfApplications(t *testing.T) {
	target, directory := startRestoreTarget(t)
	restore := target.startBlockedRestore(directory)
	stale, err := target.admin.GetRestoreRecord(target.ctx)
	target.requireSuccess(err)
	restore.resume()
	target.requireSuccess(restore.Wait())
	expected := rows{"alice": "70", "zoe": "230"}
	target.commitRows(expected)
	target.requireRows(expected)
	target.rollBackRestoreRecord(stale)

	target.requireCommandFailure("expected an empty cluster", "backup", "restore", directory)
	target.requireCommandFailure("none to abandon", "backup", "abandon")
	target.requireRestoreState("none")
	// A command that trusts the record begins with this fence.
	fence := &api.RestoreFence{Boundary: &api.RestoreBoundary{StartTime: stale.BoundaryTime}}
	if target.admin.BroadcastRestore(target.ctx, &api.Restore{Generation: stale.Generation + 1, Step: &api.Restore_Fence{Fence: fence}}) == nil {
		t.Error("the partitions accepted a fence that continues the ended restore")
	}
	target.requireRows(expected)
}

func TestFencesAreLiftedAfterLossOfRestoreRecord(t *testing.T) {
	t.Run("abandon", func(t *testing.T) {
		target, directory := startRestoreTarget(t)
		target.interruptRestore(directory)
		target.rollBackRestoreRecord(&api.RestoreRecord{})
		target.runCommand("backup", "abandon")
		target.requireRestoreState("none")
		target.requireRows(rows{"alice": "100"})
	})
	t.Run("restore", func(t *testing.T) {
		target, directory := startRestoreTarget(t)
		empty := target.createBackup()
		target.interruptRestore(directory)
		target.rollBackRestoreRecord(&api.RestoreRecord{})
		target.requireCommandFailure("differs from the backup", "backup", "restore", empty)
		target.requireRestoreState("unknown")
		target.runCommand("backup", "restore", directory)
		target.requireRestoreState("complete")
		target.requireRows(rows{"alice": "100", "zoe": "200"})
	})
}

// Partition 2 is as it would be after an unsafe recovery from before its fence.
func TestRestoreKeepsRowsOfPartitionThatHasLostItsFence(t *testing.T) {
	target, directory := startRestoreTarget(t)
	target.interruptRestore(directory)
	record, err := target.admin.GetRestoreRecord(target.ctx)
	target.requireSuccess(err)
	_, err = target.connectRouter().CallByKey(target.ctx, []byte("zoe"), func(*api.Descriptor) *api.Request {
		lift := &api.Restore_Lift{Lift: &api.RestoreFence{}}
		return &api.Request{Body: &api.Request_Restore{Restore: &api.Restore{Generation: record.Generation, Step: lift}}}
	})
	target.requireSuccess(err)
	target.rollBackRestoreRecord(record)
	target.runCommand("put", "zoe", "30")

	target.requireCommandFailure("expected an empty cluster", "backup", "restore", directory)
	target.runCommand("backup", "abandon")
	target.requireRows(rows{"alice": "100", "zoe": "30"})
}
