package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

const (
	backupAccountCount = 5000
	openingBalance     = 100
)

// getAccountKey alternates between the two partitions.
func getAccountKey(index int) string { return fmt.Sprintf("%c/%05d", "az"[index%2], index) }

// requireBalancedAccounts checks the total, and that each payment has its ledger row.
func (c *testCluster) requireBalancedAccounts(data rows) (paymentCount int) {
	c.t.Helper()
	total, paidTotal := 0, 0
	for index := range backupAccountCount {
		balance, err := strconv.Atoi(data[getAccountKey(index)])
		c.requireSuccess(err)
		total, paidTotal = total+balance, paidTotal+max(openingBalance-balance, 0)
	}
	paymentCount = len(data) - backupAccountCount
	if total != backupAccountCount*openingBalance || paidTotal != paymentCount {
		c.t.Fatalf("balances sum to %d after debits of %d, expected %d after %d", total, paidTotal, backupAccountCount*openingBalance, paymentCount)
	}
	return paymentCount
}

// startPayments creates the accounts, and pays 1 from a-accounts to z-accounts. Each worker
// has its own accounts and never reruns, so any abort fails the test.
func (c *testCluster) startPayments() *load {
	const workerCount = 8
	data := rows{}
	for index := range backupAccountCount {
		data[getAccountKey(index)] = strconv.Itoa(openingBalance)
	}
	c.commitRows(data)
	var sequence atomic.Int64
	return c.startLoad(workerCount, func(name string) error {
		worker, _, _ := strings.Cut(name, ".")
		workerIndex, err := strconv.Atoi(worker)
		if err != nil {
			return err
		}
		index := 2 * (workerIndex + workerCount*(int(sequence.Add(1))%(backupAccountCount/2/workerCount)))
		payer, payee := []byte(getAccountKey(index)), []byte(getAccountKey(index+1))
		txn := c.store.Begin()
		defer txn.Rollback()
		if _, err := txn.GetManyForUpdate(c.ctx, payer, payee); err != nil {
			return err
		}
		return txn.Commit(c.ctx, client.Add(payer, -1), client.Add(payee, 1), client.Insert([]byte("ledger/"+name), payee))
	})
}

func TestSnapshotsAndBackupSumExactlyUnderPaymentsAndSwitches(t *testing.T) {
	source := startCluster(t)
	source.splitAt("z/02500")
	payments := source.startPayments()
	var switchCount atomic.Uint64
	switches := source.startLoad(1, func(string) error {
		count := switchCount.Add(1)
		_, err := source.admin.TransferLeader(source.ctx, partitionIDs[count%2], 1+count%3)
		return err
	})
	for range 5 {
		payments.waitForSteps(20)
		switches.waitForSteps(2)
		source.requireBalancedAccounts(source.scanAll())
	}
	directory := filepath.Join(t.TempDir(), "backup")
	acknowledgedCount := int(payments.successCount.Load())
	source.runCommand("backup", "create", directory)
	switches.stop()
	payments.stop()

	target := startOtherCluster(t)
	target.runCommand("backup", "restore", directory)
	if paymentCount := target.requireBalancedAccounts(target.scanAll()); paymentCount < acknowledgedCount {
		t.Errorf("backup has %d payments, expected at least the %d acknowledged before it", paymentCount, acknowledgedCount)
	}
	if route, err := target.admin.LocateKey(target.ctx, []byte("zoe")); string(route.GetPartition().GetStart()) != "z/02500" {
		t.Errorf("last partition is %v, %v, expected the backup's split key", route, err)
	}
	target.requireCommandFailure("expected an empty cluster", "backup", "restore", directory)
	source.requireCommandFailure("expected an empty or absent directory", "backup", "create", directory)
}

func TestDamagedBackupIsRefusedBeforeAnyWrite(t *testing.T) {
	source := startCluster(t)
	source.commitRows(rows{"alice": "100", "zoe": "200"})
	intact := source.createBackup()
	c := startOtherCluster(t)
	// A replacement of "" by "" deletes the file.
	for _, damage := range []struct{ file, old, replacement, expected string }{
		{"000001.rows", "200", "201", "backup is damaged"},
		{"000001.rows", "200", "20", "backup is damaged"},
		{"000001.rows", "200", "2000", "backup is damaged"},
		{"000001.rows", "\x03\x03", "\xff\xff\xff\x7f", "backup is damaged"},
		{"000001.rows", "", "", "backup is damaged"},
		{"manifest.json", `"row_count": 1`, `"row_count": 0`, "backup is damaged"},
		{"manifest.json", "]", "", "backup is damaged"},
		{"manifest.json", `"version": 3`, `"version": 4`, "format version 4"},
		{"manifest.json", "", "", "no complete backup"},
	} {
		directory := t.TempDir()
		c.requireSuccess(os.CopyFS(directory, os.DirFS(intact)))
		path := filepath.Join(directory, damage.file)
		content, err := os.ReadFile(path)
		c.requireSuccess(err)
		if c.requireSuccess(os.Remove(path)); damage.old != "" {
			c.requireSuccess(os.WriteFile(path, []byte(strings.Replace(string(content), damage.old, damage.replacement, 1)), 0o600))
		}
		c.requireCommandFailure(damage.expected, "backup", "verify", directory)
		c.requireCommandFailure(damage.expected, "backup", "restore", directory)
		c.requireRows(nil)
	}
	c.runCommand("backup", "restore", intact, "--no-split")
	c.requireRows(rows{"alice": "100", "zoe": "200"})
}
