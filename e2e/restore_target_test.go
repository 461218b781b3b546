package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

func TestClusterDoesNotReportCommitOfAnotherAsAborted(t *testing.T) {
	source, target := startCluster(t), startOtherCluster(t)
	untaggedID, _ := source.commitUntagged(time.Now(), "alice")
	for _, id := range []client.TransactionID{source.commitCredit("alice"), untaggedID} {
		target.requireStatus(id, client.StatusExpired)
	}
	target.requireStatus(target.beginWithoutRequest("alice"), client.StatusAborted)

	ownID, _ := target.commitUntagged(time.Now(), "alice")
	target.requireStatus(ownID, client.StatusCommitted)
	target.requireStatus(api.NewTransactionID(time.Now().UnixNano(), 1, ownID.HomePartitionID()), client.StatusExpired)
	target.requireStatus(source.commitCredit("alice"), client.StatusExpired)
	target.requireStatus(target.beginWithoutRequest("alice"), client.StatusAborted)
}

func TestRestoreExpiresEarlierCommitsOfItsTarget(t *testing.T) {
	release := testbinary.GetFormat2Release(t).GetPath(t)
	original, standby := startCluster(t), startOtherCluster(t)
	original.commitCredit("alice")
	standby.runCommand("backup", "restore", original.createBackup())
	lostID := original.commitCredit("alice")
	original.splitAt("a")

	// The manifest of this command does not name the original as a source.
	directory := filepath.Join(t.TempDir(), "backup")
	if output, err := exec.CommandContext(standby.ctx, release, "backup", "create", directory,
		"--endpoints", strings.Join(standby.GetEndpoints(), ",")).CombinedOutput(); err != nil {
		t.Fatalf("backup create: %v\n%s", err, output)
	}
	original.requireCommandFailure("expected an empty cluster", "backup", "restore", directory)
	original.requireStatus(lostID, client.StatusCommitted)

	original.requireSuccess(original.store.Delete(original.ctx, []byte("alice")))
	original.runCommand("backup", "restore", directory)
	original.requireStatus(lostID, client.StatusExpired)
	for _, key := range []string{"A", "alice"} {
		original.requireStatus(original.commitCredit(key), client.StatusCommitted)
	}
	original.requireRows(rows{"A": "1", "alice": "2"})
}
