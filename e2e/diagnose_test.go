package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/localcluster"
)

// escapeKey would clear a terminal and forge a line, if it were printed as it is.
const escapeKey = "a\x1b[2J\nhot_key:\tforged\u009b"

type diagnosisFinding struct {
	Kind, Summary, Key, Client string
	Node                       uint64
	Partitions                 []uint64
	TransactionID              string  `json:"txn_id"`
	IdleMs                     float64 `json:"idle_ms"`
}

type diagnosisResult struct {
	Healthy  bool
	Findings []diagnosisFinding
	Blocked  []diagnosisFinding `json:"blocked_transactions"`
	Holders  []diagnosisFinding `json:"lock_holders"`
	Slow     []diagnosisFinding `json:"slow_transactions"`
}

// waitForFinding returns the first finding of kind, and its report.
func (c *testCluster) waitForFinding(kind string) (found diagnosisFinding, result diagnosisResult) {
	c.t.Helper()
	c.waitUntil("diagnose finds "+kind, func() bool {
		result = runJSONCommand[diagnosisResult](c, "diagnose")
		for _, found = range result.Findings {
			if found.Kind == kind {
				return true
			}
		}
		return false
	})
	require.False(c.t, result.Healthy)
	return found, result
}

func (c *testCluster) waitForHealthyDiagnosis() (result diagnosisResult) {
	c.t.Helper()
	c.waitUntil("diagnose finds nothing", func() bool {
		result = runJSONCommand[diagnosisResult](c, "diagnose")
		return result.Healthy
	})
	return result
}

func (c *testCluster) requireQuotedKey(arguments ...string) {
	c.t.Helper()
	output := c.runCommand(arguments...)
	require.Contains(c.t, output, strconv.Quote(escapeKey))
	for _, format := range []string{"text", "json"} {
		output := c.runCommand(append(arguments, "--output", format)...)
		require.False(c.t, strings.ContainsAny(output, "\x1b\u009b") || strings.Contains(output, "\nhot_key:\t"), "output has raw characters of the key: %q", output)
	}
}

func TestDiagnoseNamesHotKey(t *testing.T) {
	c := startCluster(t)
	c.waitForHealthyDiagnosis()
	c.requireCommandFailure("--limit is 101, expected 1 to 100", "diagnose", "--limit", "101")
	load := c.startLoad(8, func(name string) error {
		return c.store.Run(c.ctx, func(txn *client.Txn) error {
			_, err := txn.GetManyForUpdate(c.ctx, []byte(escapeKey), []byte("b"+name))
			if err != nil {
				return err
			}
			return txn.Commit(c.ctx, client.Put([]byte(escapeKey), []byte(name)))
		})
	})
	defer load.stop()
	finding, _ := c.waitForFinding("hot_key")
	require.Equal(t, escapeKey, finding.Key)
	c.requireQuotedKey("diagnose")

	type partitionLoad struct {
		SizeBytes        *uint64  `json:"size_bytes"`
		CommitsPerSecond *float64 `json:"commits_per_second"`
	}
	c.waitUntil("partition list shows the size and the load", func() bool {
		partitions := runJSONCommand[struct{ Partitions []partitionLoad }](c, "partition", "list").Partitions
		busy, idle := partitions[0], partitions[1]
		return busy.SizeBytes != nil && idle.SizeBytes != nil && *busy.CommitsPerSecond > 0 && *idle.CommitsPerSecond == 0
	})
	c.requirePage(1, "/metrics", http.StatusOK, "\nhandoffdb_log_sync_duration_seconds_count ", "\nhandoffdb_disk_free_bytes ", "\nhandoffdb_compaction_debt_bytes ")
}

func TestDiagnoseNamesAbandonedHolderAndItsGatewayCaller(t *testing.T) {
	c := startCluster(t)
	target := c.connectGateways()[1]
	abandoned := c.beginOnGateway(target, escapeKey)
	c.executeOnGateway(target, newWriteRequest(abandoned.Token, rows{escapeKey: "abandoned"}))
	waiter := startTask(func() error { return c.store.Put(c.ctx, []byte(escapeKey), []byte("1")) })

	finding, result := c.waitForFinding("abandoned_lock_holder")
	require.Equal(t, []string{abandoned.TransactionId, escapeKey}, []string{finding.TransactionID, finding.Key})
	require.Regexp(t, fmt.Sprintf(`^127\.0\.0\.1:\d+ through .*\[%d\]@127\.0\.0\.1:\d+$`, c.Nodes[1].PID), finding.Client)
	require.GreaterOrEqual(t, finding.IdleMs, 1000.0)
	require.Len(t, result.Blocked, 1)
	require.Equal(t, escapeKey, result.Blocked[0].Key)
	require.Contains(t, result.Blocked[0].Client, fmt.Sprintf("[%d]@", os.Getpid()))
	c.requireQuotedKey("diagnose")
	c.requireQuotedKey("txn", "list")

	c.runCommand("txn", "status", finding.TransactionID)
	c.requireSuccess(<-waiter)
	var slowKeys []string
	for _, slow := range c.waitForHealthyDiagnosis().Slow {
		slowKeys = append(slowKeys, slow.Key)
	}
	require.Contains(t, slowKeys, escapeKey)
}

func TestDiagnoseNamesOutageWithFrozenEndpoints(t *testing.T) {
	c := startCluster(t)
	c.pauseNodes(1, 2)
	outage, result := c.waitForFinding("unavailable_partition")
	require.Subset(t, outage.Partitions, []uint64{1, 2})
	var silentIDs []uint64
	for _, finding := range result.Findings {
		if finding.Kind == "unreachable_node" {
			silentIDs = append(silentIDs, finding.Node)
		}
	}
	require.Equal(t, []uint64{1, 2}, silentIDs)
	c.requireSuccess(c.Resume(1))
	c.requireSuccess(c.Resume(2))
	c.waitForHealthyDiagnosis()
}

func TestDiagnoseNeedsRoleThatListsTransactions(t *testing.T) {
	t.Parallel()
	c := startLocalCluster(t.Context(), t, testTimeout, localcluster.Options{SplitKeys: []string{"m"}, TLS: true})
	c.attachToCluster()
	c.requireCommandFailure(`certificate has role "application"`, "diagnose", "--certs-dir", filepath.Join(c.Directory, "certs", "application"))
	c.begin(c.store, rows{"alice": "1"})
	directory, _ := c.issueCertificate("--role", "reader")
	c.waitUntil("a reader sees the idle holder with its certificate", func() bool {
		holders := runJSONCommand[diagnosisResult](c, "diagnose", "--certs-dir", directory).Holders
		return len(holders) == 1 && strings.HasSuffix(holders[0].Client, ")")
	})
}
