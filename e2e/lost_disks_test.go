package e2e

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const lossReason = "have lost their data"

type recoveryReport struct {
	Recovered  bool `json:"recovered"`
	Partitions []struct {
		ID         uint64 `json:"id"`
		End        string `json:"end"`
		HasLoss    bool   `json:"may_lose_commits"`
		SourceNode uint64 `json:"source_node"`
	} `json:"partitions"`
	Transactions []struct {
		ID string `json:"txn_id"`
	} `json:"incomplete_transactions"`
}

// loseCreditOfPayment commits a payment, of which node 1 has only the debit, and restarts
// the cluster with empty disks on nodes 2 and 3. It returns the payment's ID, and the
// former data directory of node 3.
func (c *testCluster) loseCreditOfPayment() (id client.TransactionID, original string) {
	c.t.Helper()
	c.commitRows(rows{"alice": "100", "zoe": "0"})
	_, err := c.AddNode(c.ctx)
	c.requireSuccess(err)
	// Node 4 replaces node 3 in the debit's partition, which thus loses only one disk.
	c.runCommand("partition", "move", "1", "--from", "3", "--to", "4")
	c.waitUntilHealthy()
	c.requireSuccess(c.Kill(1))
	txn := c.store.Begin()
	c.requireSuccess(errors.Join(txn.Put(c.ctx, []byte("zoe"), []byte("10")), txn.Put(c.ctx, []byte("alice"), []byte("90")), txn.Commit(c.ctx)))
	c.requireRows(rows{"alice": "90", "zoe": "10"})
	original = filepath.Join(c.t.TempDir(), "original")
	c.requireSuccess(errors.Join(c.Kill(2), c.Kill(3), os.RemoveAll(c.getDataDirectory(2)), os.Rename(c.getDataDirectory(3), original)))
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2), c.Restart(3)))
	c.requireLossReported()
	return txn.ID(), original
}

// requireLossReported waits until a read of partition 2 fails with lossReason.
func (c *testCluster) requireLossReported() {
	c.t.Helper()
	c.waitUntil("partition 2 has a leader or gives the reason", func() bool {
		// A node of the release gives no reason, and holds a request for a second.
		ctx, cancel := context.WithTimeout(c.ctx, 2500*time.Millisecond)
		defer cancel()
		value, _, err := c.store.Get(ctx, []byte("zoe"))
		if err == nil {
			c.t.Fatalf("the credited account has %q, expected an error that says %q", value, lossReason)
		}
		return strings.Contains(err.Error(), lossReason)
	})
}

func TestLossOfTwoDisksStopsPartitionUntilOneIsBack(t *testing.T) {
	c := startCluster(t)
	_, original := c.loseCreditOfPayment()
	for _, kind := range []string{"node", "partition"} {
		if output := c.runCommand(kind, "list"); !strings.Contains(output, lossReason) || !strings.Contains(output, "partition recover") {
			t.Errorf("%s list printed %q, expected the reason and the command", kind, output)
		}
	}
	c.requirePage(1, "/readyz", http.StatusServiceUnavailable, lossReason)

	c.requireSuccess(errors.Join(c.Kill(3), os.RemoveAll(c.getDataDirectory(3)), os.Rename(original, c.getDataDirectory(3)), c.Restart(3)))
	c.requireRows(rows{"alice": "90", "zoe": "10"})
	c.waitUntilHealthy()
}

func TestAcceptedLossOfTwoDisksReportsIncompletePayment(t *testing.T) {
	c := startCluster(t)
	id, _ := c.loseCreditOfPayment()
	c.requireCommandFailure("needs --accept-loss", "partition", "recover", "--confirm")
	for _, flags := range [][]string{nil, {"--accept-loss"}} {
		report := runJSONCommand[recoveryReport](c, append([]string{"partition", "recover"}, flags...)...)
		// The metadata partition is on nodes 1 to 3 too.
		if len(report.Partitions) != 2 || report.Partitions[0].ID != 2 || !report.Partitions[0].HasLoss || report.Partitions[0].SourceNode != 1 {
			t.Fatalf("flags %q: the report has the partitions %+v, expected 2 from node 1, and the metadata", flags, report.Partitions)
		}
		isReported := false
		for _, transaction := range report.Transactions {
			isReported = isReported || transaction.ID == id.String()
		}
		if !isReported || report.Recovered != (flags != nil) {
			t.Errorf("flags %q: the report is %+v, expected transaction %s, and a recovery only with a flag", flags, report, id)
		}
	}
	if status, err := c.store.GetStatus(c.ctx, id); status != client.StatusExpired {
		t.Errorf("GetStatus = %q, %v, expected expired", status, err)
	}
	c.requireRows(rows{"alice": "90", "zoe": "0"})
	c.commitRows(rows{"zoe": "10"})
	c.waitUntilHealthy()
}

func TestOneCommandEndsWaitForNodeThatNeverReturns(t *testing.T) {
	c := startCluster(t)
	expected := rows{"alice": "1", "zoe": "2"}
	c.commitRows(expected)
	c.pauseNodes(1, 2, 3)
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2), c.Kill(3), c.Restart(2), c.Restart(3)))
	c.waitUntil("node list names the command", func() bool {
		return strings.Contains(c.runCommand("node", "list"), "partition recover --lost-nodes 1")
	})
	c.requireCommandFailure("node 2 is not lost", "partition", "recover", "--lost-nodes", "2", "--confirm")
	c.runCommand("partition", "recover", "--lost-nodes", "1", "--confirm")
	c.requireRows(expected)
	c.commitRows(expected)
}
