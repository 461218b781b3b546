package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
	"github.com/handoffdb/handoffdb/internal/security"
)

// maxArchiveLag is the promised bound of what a disaster loses.
const maxArchiveLag = 10 * time.Second

type archiveStatus struct {
	State          string
	RestorableTime time.Time `json:"restorable_timestamp"`
	BaseTime       time.Time `json:"base_timestamp"`
	LagSeconds     float64   `json:"lag_seconds"`
	Error          string
}

// instant is the content of a cluster at one timestamp.
type instant struct {
	asOf string
	rows rows
}

func (c *testCluster) runArchiveCommand(name, destination string, flags ...string) archiveStatus {
	c.t.Helper()
	return runJSONCommand[archiveStatus](c, append([]string{"backup", "archive", name, destination}, flags...)...)
}

// waitUntilArchived returns once the cluster reports that a restore reaches expected.
func (c *testCluster) waitUntilArchived(expected time.Time) {
	c.t.Helper()
	c.waitUntil("the archive has caught up", func() bool {
		time.Sleep(100 * time.Millisecond)
		status, err := c.admin.GetBackupStatus(c.ctx)
		return err == nil && status.GetRestorable().GetTimestamp() >= expected.UnixNano()
	})
}

func (c *testCluster) captureInstant() instant {
	c.t.Helper()
	snapshot, err := c.store.OpenSnapshot(c.ctx, nil, nil)
	c.requireSuccess(err)
	defer snapshot.Close()
	content, err := collectRows(snapshot.Scan(c.ctx, nil, nil))
	c.requireSuccess(err)
	return instant{time.Unix(0, snapshot.GetTimestamp()).Format(time.RFC3339Nano), content}
}

// requireInstant restores expected under a new prefix of c, which takes less time than a new cluster.
func (c *testCluster) requireInstant(destination string, expected instant, flags ...string) {
	c.t.Helper()
	prefix := fmt.Sprintf("~%d/", time.Now().UnixNano())
	c.runCommand(append([]string{"backup", "restore", destination, "--as-of", expected.asOf, "--to-prefix", prefix}, flags...)...)
	actual := rows{}
	for row, err := range c.store.Scan(c.ctx, []byte(prefix), []byte(prefix[:len(prefix)-1]+"0")) {
		c.requireSuccess(err)
		actual[string(row.Key[len(prefix):])] = string(row.Value)
	}
	c.requireEqualRows(actual, expected.rows)
}

func startClusterOfSize(t *testing.T, nodeCount int) *testCluster {
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{NodeCount: nodeCount, SplitKeys: []string{"a/02500", "l", "z", "z/02500"}})
	c.attachToCluster()
	return c
}

func listFiles(t *testing.T, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no file matches %s", pattern)
	return paths
}

// startRetriedPayments is startPayments for a cluster with failovers. Each ledger key has the time of its start.
func (c *testCluster) startRetriedPayments() *load {
	c.startPayments().stop()
	var sequence atomic.Int64
	return c.startLoad(4, func(name string) error {
		index := 2 * (int(sequence.Add(1)) % (backupAccountCount / 2))
		payer, payee := []byte(getAccountKey(index)), []byte(getAccountKey(index+1))
		time.Sleep(5 * time.Millisecond)
		ledgerKey := fmt.Appendf(nil, "ledger/time/%d/%s", time.Now().UnixNano(), name)
		return c.store.Apply(c.ctx, client.Add(payer, -1), client.Add(payee, 1), client.Insert(ledgerKey, payee))
	})
}

func TestArchiveSurvivesLossOfEveryNode(t *testing.T) {
	t.Parallel()
	source, destination := startClusterOfSize(t, 3), t.TempDir()
	payments := source.startRetriedPayments()
	var switchCount atomic.Uint64
	switches := source.startLoad(1, func(string) error {
		count := switchCount.Add(1)
		time.Sleep(20 * time.Millisecond)
		_, err := source.admin.TransferLeader(source.ctx, []uint64{1, 2, 3, 4, 5, api.MetadataPartitionID}[count%6], 1+count/6%3)
		return err
	})
	source.runArchiveCommand("start", destination)
	for _, key := range []string{"a/01000", "ledger/time/"} {
		// A partition refuses a split during a switch.
		source.waitUntil("the partition is split", func() bool {
			_, err := source.admin.SplitPartition(source.ctx, []byte(key))
			return err == nil
		})
	}
	switches.stop()

	// The lost node coordinates the archive, and writes one of its shards.
	source.requireSuccess(source.Kill(source.locatePartition(api.MetadataPartitionID).LeaderId))
	source.waitUntilArchived(time.Now())
	payments.waitForSteps(100)
	acknowledged, endTime := source.scanAll(), time.Now()
	payments.stop()
	source.requireSuccess(source.Stop())
	for _, node := range source.Nodes {
		source.requireSuccess(os.RemoveAll(node.DataDirectory))
	}

	target := startClusterOfSize(t, 4)
	asOf := runJSONCommand[struct {
		Time time.Time `json:"as_of"`
	}](target, "backup", "restore", destination).Time
	require.WithinDuration(t, endTime, asOf, maxArchiveLag)
	restored := target.scanAll()
	target.requireBalancedAccounts(restored)
	for key := range acknowledged {
		if _, isRestored := restored[key]; !isRestored {
			require.Greater(t, key, fmt.Sprintf("ledger/time/%d", endTime.Add(-maxArchiveLag).UnixNano()))
		}
	}
}

func TestArchiveRestoresEveryInstantOfEveryGeneration(t *testing.T) {
	source, destination, keyPath := startCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "key")
	publicKeyPath := source.writeInputFile("public", source.runCommand("backup", "keygen", keyPath))
	payments := source.startRetriedPayments()
	tooEarly := source.captureInstant()
	source.runArchiveCommand("start", destination, "--key-file", publicKeyPath)
	instants := []instant{source.captureInstant()}
	source.splitAt("z/02500")
	source.splitAt("a/02500")
	source.runArchiveCommand("start", destination, "--key-file", publicKeyPath, "--new-base")
	instants = append(instants, source.captureInstant())
	payments.stop()

	// A spilled transaction, and additions to its rows, to a deleted row, and under an exclusive lock.
	large := generateRows("large/", 5<<20)
	maps.Copy(large, rows{"large/sum": "5 EUR", "large/deleted": "7"})
	source.commitRows(large)
	source.requireSuccess(source.store.Apply(source.ctx, client.Add([]byte("large/sum"), 2), client.Delete([]byte("large/deleted"))))
	source.requireSuccess(source.store.Apply(source.ctx, client.RequirePresent([]byte("large/sum")), client.Add([]byte("large/sum"), 3), client.Add([]byte("large/deleted"), 1)))
	source.requireSuccess(source.store.Run(source.ctx, func(txn *client.Txn) error {
		err := txn.Put(source.ctx, []byte("large/own"), []byte("40"))
		for key, value := range generateRows("large/second/", 5<<20) {
			err = errors.Join(err, txn.Put(source.ctx, []byte(key), []byte(value)))
		}
		return errors.Join(err, txn.DeleteRange(source.ctx, []byte("a/04"), []byte("large/00010")), txn.Add(source.ctx, []byte("large/own"), 2))
	}))
	instants = append(instants, source.captureInstant())
	require.Equal(t, "stopped", source.runArchiveCommand("stop", destination).State)
	require.NotContains(t, source.runCommand("feed", "list"), api.ArchiveFeedPrefix)

	require.NoError(t, filepath.WalkDir(destination, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "archive.json" {
			content, _ := os.ReadFile(path)
			require.True(t, bytes.HasPrefix(content, []byte("age-encryption.org")), "%s is not encrypted", path)
		}
		return err
	}))
	target, otherKeyPath := startOtherCluster(t), filepath.Join(t.TempDir(), "key")
	target.runCommand("backup", "keygen", otherKeyPath)
	target.requireCommandFailure("pass --key-file", "backup", "restore", destination)
	target.requireCommandFailure("another key", "backup", "restore", destination, "--key-file", otherKeyPath)
	target.requireCommandFailure("only the public key", "backup", "restore", destination, "--key-file", publicKeyPath)
	target.requireCommandFailure("first restorable", "backup", "restore", destination, "--key-file", keyPath, "--as-of", tooEarly.asOf)
	target.requireCommandFailure("last restorable", "backup", "restore", destination, "--key-file", keyPath, "--as-of", "2200-01-01T00:00:00Z")
	target.requireCommandFailure("choose another destination", "backup", "archive", "start", destination, "--key-file", keyPath)

	// Without the second base copy, the first one rolls forward through the logs of both generations.
	for index, expected := range instants {
		if index == 2 {
			require.NoError(t, os.RemoveAll(listFiles(t, destination, "*/manifests")[1]))
		}
		target.requireInstant(destination, expected, "--key-file", keyPath)
	}
}

func TestArchiveNeedsAdminRoleAndKeepsItsKeyOutOfAuditLog(t *testing.T) {
	c, destination, keyPath := startSecureCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "key")
	c.runCommand("backup", "keygen", keyPath)
	c.commitRows(rows{"alice": "1"})
	c.requireCommandFailure("role", "backup", "archive", "start", destination, "--certs-dir", c.GetCertificateDirectory(security.RoleReader))
	c.runArchiveCommand("start", destination, "--key-file", keyPath)
	expected := c.captureInstant()
	c.waitUntilArchived(time.Now())
	c.requireInstant(destination, expected, "--key-file", keyPath)
	c.waitForAuditRecord("admin.log", "manifest_name")
	for _, path := range listFiles(t, c.Nodes[0].DataDirectory, "audit/*") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), "AGE-SECRET-KEY")
	}
}

func TestRestoreOfArchiveContinuesAfterKills(t *testing.T) {
	source, destination := startCluster(t), t.TempDir()
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	source.runArchiveCommand("start", destination)
	source.requireSuccess(source.store.Apply(source.ctx, client.Add([]byte("alice"), -10), client.Add([]byte("zoe"), 10)))
	source.waitUntilArchived(time.Now())

	// A pipe in place of a piece blocks node 2, which gets the second shard.
	target, path := startOtherCluster(t), listFiles(t, destination, "*/base/1/*")[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+".intact"))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	startRestore := func(description string, isWriting func() bool) (*exec.Cmd, *os.File) {
		command := target.newCommand("backup", "restore", destination)
		require.NoError(t, command.Start())
		target.writeAndClose(target.openPipe(path), content)
		target.waitUntil(description, isWriting)
		return command, target.openPipe(path)
	}
	hasGeneration := func(generation uint64) func() bool {
		return func() bool {
			record, err := target.admin.GetRestoreRecord(target.ctx)
			return err == nil && record.Generation == generation && record.Phase == api.RestorePhase_RESTORE_PHASE_WRITING
		}
	}
	command, pipe := startRestore("the first run writes", hasGeneration(1))
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	require.NoError(t, pipe.Close())

	// The second run keeps the timestamp of the first.
	source.commitRows(rows{"alice": "later"})
	source.waitUntilArchived(time.Now())
	command, pipe = startRestore("the second run writes", hasGeneration(2))
	defer pipe.Close()
	require.NoError(t, os.Rename(path+".intact", path))
	require.NoError(t, target.Kill(2))
	require.NoError(t, command.Wait())
	target.requireRows(rows{"alice": "90", "zoe": "210"})
}

func TestDamagedArchiveIsRefusedBeforeAnyWrite(t *testing.T) {
	source, intact := startCluster(t), t.TempDir()
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	source.runArchiveCommand("start", intact)
	source.commitRows(rows{"alice": "90", "zoe": "210"})
	damageTimestamp := fmt.Sprint(time.Now().UnixNano())
	source.waitUntilArchived(time.Now().Add(2 * time.Second))
	source.runArchiveCommand("stop", intact)
	// A canceled upload removes its temporary file after "stop" has returned, which would fail the copies below.
	source.requireSuccess(source.Stop())

	target := startOtherCluster(t)
	flipByte := func(path string) error {
		content, _ := os.ReadFile(path)
		content[len(content)/2] ^= 1
		return os.WriteFile(path, content, 0o600)
	}
	removeLogObjects := func(directory string, maxCount int) error {
		for _, path := range listFiles(t, directory, "*") {
			if _, until, _ := strings.Cut(filepath.Base(path), "-"); until > damageTimestamp && maxCount > 0 {
				require.NoError(t, os.Remove(path))
				maxCount--
			}
		}
		return nil
	}
	for _, damage := range []struct {
		pattern  string
		apply    func(path string) error
		expected string
	}{
		{"archive.json", flipByte, "backup is damaged"},
		{"*/generation", flipByte, "backup is damaged"},
		{"*/manifests/1-*", flipByte, "backup is damaged"},
		{"*/manifests/1-*", os.Remove, "no complete base copy"},
		{"*/base/1/*", flipByte, "backup is damaged"},
		{"*/base/1/*", os.Remove, "is missing"},
		{"*/base/1/*", func(path string) error { return os.Truncate(path, 20) }, "backup is damaged"},
		{"*/base/1/*", func(path string) error {
			content, _ := os.ReadFile(listFiles(t, filepath.Dir(path), "../0/*")[0])
			return os.WriteFile(path, content, 0o600)
		}, "it has the content of"},
		{"*/log/1/*", flipByte, "intact up to --as-of"},
		{"*/log/1", func(path string) error { return removeLogObjects(path, 1) }, "last restorable timestamp"},
		{"*/log/1", func(path string) error { return removeLogObjects(path, math.MaxInt) }, "last restorable timestamp"},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(intact)))
		require.NoError(t, damage.apply(listFiles(t, directory, damage.pattern)[0]))
		target.requireCommandFailure(damage.expected, "backup", "verify", directory)
		target.requireCommandFailure(damage.expected, "backup", "restore", directory)
		require.Contains(t, target.runCommand("backup", "status"), "No restore")
	}
	target.runCommand("backup", "restore", intact, "--local")
	target.requireRows(rows{"alice": "90", "zoe": "210"})
}

func TestArchiveReportsFailedUploadsAndCatchesUp(t *testing.T) {
	c, destination := startCluster(t), filepath.Join(t.TempDir(), "archive")
	c.commitRows(rows{"alice": "1", "zoe": "1"})
	c.runArchiveCommand("start", destination)
	// An empty directory remains, as the mount point of a lost file system does.
	require.NoError(t, os.Rename(destination, destination+".detached"))
	require.NoError(t, os.Mkdir(destination, 0o700))
	outageTime := time.Now()
	c.commitRows(rows{"alice": "2", "zoe": "2"})
	expected := c.captureInstant()
	var status archiveStatus
	c.waitUntil("the status has an error", func() bool {
		status = c.runArchiveCommand("status", destination)
		return status.Error != ""
	})
	require.True(t, status.RestorableTime.Before(outageTime), "restorable up to %v, after the outage at %v", status.RestorableTime, outageTime)
	c.runCommand("backup", "verify", destination+".detached", "--as-of", status.RestorableTime.Format(time.RFC3339Nano))
	_, metrics := c.fetchPage(c.locatePartition(api.MetadataPartitionID).LeaderId, "/metrics")
	require.Contains(t, metrics, "\nhandoffdb_archive_lag_seconds ")
	require.Contains(t, metrics, "\nhandoffdb_backup_age_seconds ")

	require.NoError(t, os.Remove(destination))
	require.NoError(t, os.Rename(destination+".detached", destination))
	c.waitUntilArchived(time.Now())
	require.Empty(t, c.runArchiveCommand("status", destination).Error)
	c.requireInstant(destination, expected)
}

func TestArchiveTakesNewBaseAfterItsFeedIsLostAndPrunes(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1"})
	first := c.runArchiveCommand("start", destination)
	before := c.captureInstant()
	c.waitUntilArchived(time.Now())
	feeds, err := c.store.ListFeeds(c.ctx)
	require.NoError(t, err)
	require.NoError(t, c.store.DeleteFeed(c.ctx, feeds[0].Name))
	c.commitRows(rows{"alice": "2"})
	c.waitUntilArchived(time.Now())
	require.True(t, c.runArchiveCommand("status", destination).BaseTime.After(first.BaseTime))
	after := c.captureInstant()
	c.waitUntilArchived(time.Now())
	c.requireInstant(destination, before)

	c.runArchiveCommand("start", destination, "--keep", "1ms")
	c.waitUntil("one generation remains", func() bool { return len(listFiles(t, destination, "[0-9]*")) == 1 })
	c.requireInstant(destination, after)
	c.requireCommandFailure("first restorable", "backup", "verify", destination, "--as-of", before.asOf)
}

func TestArchiveKeepsCommitsThatUnsafeRecoveryLoses(t *testing.T) {
	c, destination := startCluster(t), t.TempDir()
	c.commitRows(rows{"alice": "1", "zoe": "1"})
	c.runArchiveCommand("start", destination)
	c.runCommand("feed", "create", "all", "", "")
	c.moveLeadersToNode1()
	c.requireSuccess(c.Kill(1))
	c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("alice"), -10), client.Add([]byte("zoe"), 10)))
	lost := c.captureInstant()
	_, cursor := c.readFeedUntilNow()
	c.waitUntilArchived(time.Now())

	c.recoverFromNode1()
	c.requireCommandFailure("interrupted", "feed", "read", "all", "--cursor", cursor)
	c.requireSuccess(c.store.Apply(c.ctx, client.Add([]byte("alice"), -1), client.Add([]byte("zoe"), 1)))
	c.waitUntilArchived(time.Now())
	target := startOtherCluster(t)
	target.runCommand("backup", "restore", destination)
	target.requireRows(rows{"alice": "0", "zoe": "2"})
	target.requireInstant(destination, lost)
}

func TestArchiveAndFeedOfRestoredClusterOmitNoRows(t *testing.T) {
	source, target, destination := startCluster(t), startOtherCluster(t), t.TempDir()
	source.commitRows(rows{"alice": "1", "zoe": "2"})
	target.runArchiveCommand("start", destination)
	target.runCommand("feed", "create", "all", "", "")
	target.runCommand("backup", "restore", source.createBackup())
	target.requireCommandFailure("restored", "feed", "read", "all")
	target.runArchiveCommand("stop", destination)
	source.requireInstant(destination, instant{target.runArchiveCommand("status", destination).RestorableTime.Format(time.RFC3339Nano), rows{"alice": "1", "zoe": "2"}})
}

func TestRangeIsRestoredUnderPrefixWithoutOverwriting(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"account/1": "1", "account/2": "2", "zoe": "3"})
	arguments := []string{"backup", "restore", c.createBackup(), "--start", "account/", "--end", "account0", "--to-prefix"}
	c.commitRows(rows{"account/1": "0", "old/zoe": "4"})
	c.requireCommandFailure(`key "account/1" exists`, append(arguments, "")...)
	c.requireCommandFailure("with the prefix", append(arguments, strings.Repeat("p", api.MaxKeyBytes-8))...)
	for range 2 {
		c.runCommand(append(arguments, "old/")...)
	}
	c.requireRows(rows{"account/1": "0", "account/2": "2", "zoe": "3", "old/zoe": "4", "old/account/1": "1", "old/account/2": "2"})
}
