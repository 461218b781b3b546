package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/archiver"
)

// The detached destination delays the check until the next generation has begun, as a base copy that is due can.
func TestGenerationAfterRollbackDoesNotContinueLostLog(t *testing.T) {
	r, target := startArchiveRun(t, 1)
	r.rollBackVolumes(func() {
		r.payAndArchive()
		r.requireSuccess(os.Rename(r.destination, r.destination+".unmounted"))
	})
	controller := &archiver.Controller{Cluster: r.admin.WithMetadataTimeout(0), Location: &api.ArchiveLocation{Destination: r.destination}}
	r.requireSuccess(controller.StartBase(r.ctx))
	r.pay()
	r.requireSuccess(os.Rename(r.destination+".unmounted", r.destination))
	r.payAndArchive()
	r.requireRecordedInstants(target)
}

// A manifest without the log up to its pieces could hold commits of a lost history that no digest shows.
func TestManifestFollowsLogOfItsPieces(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.runArchiveCommand("start", destination)
	for shard := range 2 {
		manifest, err := os.Stat(listFiles(t, destination, fmt.Sprintf("*/manifests/%d-*", shard))[0])
		require.NoError(t, err)
		firstLog, err := os.Stat(listFiles(t, destination, filepath.Join("*", "log", fmt.Sprint(shard), "*"))[0])
		require.NoError(t, err)
		require.False(t, manifest.ModTime().Before(firstLog.ModTime()), "the manifest of shard %d precedes its log", shard)
	}
}

// Each new coordinator reads again what the previous one's tasks have uploaded, from other partitions.
func TestCoordinatorsFindNoOtherHistoryAfterSplits(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	payments := c.startRetriedPayments()
	first := c.runArchiveCommand("start", destination)
	for index, key := range []string{"a/01000", "ledger/time/", "z/02500"} {
		c.splitAt(key)
		c.waitUntil("the coordinator has moved", func() bool {
			_, err := c.admin.TransferLeader(c.ctx, api.MetadataPartitionID, uint64(1+(index+1)%3))
			return err == nil
		})
		c.waitUntilArchived(time.Now())
	}
	payments.stop()
	require.Equal(t, first.BaseTime, c.runArchiveCommand("status", destination).BaseTime)
}
