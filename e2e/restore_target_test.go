package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/admin/backup"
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
	original, standby := startCluster(t), startOtherCluster(t)
	original.commitCredit("alice")
	standby.runCommand("backup", "restore", original.createBackup())
	lostID := original.commitCredit("alice")
	original.splitAt("a")

	// A manifest of format version 2 does not name the original as a source.
	directory := standby.createBackup()
	standby.removeSourceTags(directory)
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

func (c *testCluster) removeSourceTags(backupDirectory string) {
	path, manifest := filepath.Join(backupDirectory, "manifest.json"), backup.Manifest{}
	content, err := os.ReadFile(path)
	c.requireSuccess(errors.Join(err, json.Unmarshal(content, &manifest)))
	manifest.Version, manifest.SourceTags, manifest.Checksum = 2, nil, ""
	content, err = json.Marshal(manifest)
	c.requireSuccess(err)
	manifest.Checksum = fmt.Sprintf("%x", sha256.Sum256(content))
	content, err = json.Marshal(manifest)
	c.requireSuccess(errors.Join(err, os.WriteFile(path, content, 0o600)))
}
