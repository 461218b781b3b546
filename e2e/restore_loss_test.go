package e2e

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// startRestoreWithoutNode1 returns a restore that has finished its first file, and waits for the
// second. Node 1 is stopped, and has the fences and the record but none of the rows.
func startRestoreWithoutNode1(t *testing.T) (target *testCluster, backupDirectory string, restore blockedRestore) {
	t.Helper()
	target, backupDirectory = startRestoreTarget(t)
	restore = target.startBlockedRestore(backupDirectory)
	record, err := target.admin.GetRestoreRecord(target.ctx)
	target.requireSuccess(err)
	target.requireSuccess(target.admin.WriteUnderFence(target.ctx, record.Generation, []*api.RestoreWrite{{Key: []byte("alice"), IsDelete: true}}))
	target.moveLeadersToNode1()
	target.requireSuccess(target.Kill(1))
	target.requireSuccess(target.admin.WriteUnderFence(target.ctx, record.Generation, []*api.RestoreWrite{{Key: []byte("alice"), Value: []byte("100")}}))
	return target, backupDirectory, restore
}

// moveLeadersToNode1 ensures that node 1 has all entries of the partitions.
func (c *testCluster) moveLeadersToNode1() {
	c.t.Helper()
	for _, partitionID := range []uint64{1, 2, api.MetadataPartitionID} {
		c.waitUntil("node 1 leads", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, partitionID, 1)
			return err == nil
		})
	}
}

func TestRestoreRewritesFinishedRangeThatIsLost(t *testing.T) {
	target, _, restore := startRestoreWithoutNode1(t)
	target.recoverFromNode1()
	restore.resume()
	target.requireSuccess(restore.Wait())
	target.requireRows(rows{"alice": "100", "zoe": "200"})
}

func TestRestoreDoesNotLiftFenceOfRangeThatIsLostAfterVerification(t *testing.T) {
	target, directory, restore := startRestoreWithoutNode1(t)
	restore.resume()
	target.requireSuccess(restore.Wait())
	lifting, err := target.admin.GetRestoreRecord(target.ctx)
	target.requireSuccess(err)
	// The metadata partition is as it would be if it had survived a loss before the first lift.
	target.recoverFromNode1()
	unsafeRecoveryCount, err := target.admin.CountMetadataUnsafeRecoveries(target.ctx)
	target.requireSuccess(err)
	_, err = target.admin.UpdateRestoreRecord(target.ctx, func(record *api.RestoreRecord) error {
		lifting.Phase, lifting.ConfirmedUnsafeRecoveryCount = api.RestorePhase_RESTORE_PHASE_LIFTING, unsafeRecoveryCount
		record.Reset()
		return record.UnmarshalVT(api.MustMarshal(lifting))
	})
	target.requireSuccess(err)
	target.requireRestoreState("lifting")

	target.requireCommandFailure("has lost data", "backup", "restore", directory)
	target.requireCommandFailure(fenceMessage, "get", "alice")
	target.runCommand("backup", "restore", directory)
	target.requireRows(rows{"alice": "100", "zoe": "200"})
}

func TestChildOfPartitionThatHasLostItsRestoreDoesNotContradictTheOriginal(t *testing.T) {
	source, target := startCluster(t), startOtherCluster(t)
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	target.moveLeadersToNode1()
	target.requireSuccess(target.Kill(1))
	target.runCommand("backup", "restore", source.createBackup())
	target.recoverFromNode1()
	target.commitRows(rows{"zed": "1"})
	target.splitAt("x")

	// The original is still running, and has a partition with the ID of the child.
	child, err := target.connectRouter().Lookup(target.ctx, []byte("zed"), 0)
	target.requireSuccess(err)
	id := api.NewTransactionTag(source.admin.GetClusterIdentity()).Mark(api.NewTransactionID(time.Now().UnixNano(), 1, child.Id))
	target.requireStatus(id, client.StatusExpired)
}
