package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/testbinary"
)

// newEndOfDayCommand returns the script of docs/snapshots.md, for this cluster and midnight.
func (c *testCluster) newEndOfDayCommand(midnight time.Time) *exec.Cmd {
	page, err := os.ReadFile("../docs/snapshots.md")
	c.requireSuccess(err)
	script := regexp.MustCompile("(?s)## End-of-day reconciliation.*?```sh\n(.*?)```").FindSubmatch(page)[1]
	replacer := strings.NewReplacer("handoffdb ", testbinary.GetPath(c.t)+" ", "--cluster D", "--cluster "+c.Directory,
		"2030-02-01T00:00:00Z", midnight.Format(time.RFC3339Nano))
	command := exec.CommandContext(c.ctx, "bash", "-c", replacer.Replace(string(script)))
	command.Dir, command.Stderr = c.t.TempDir(), c.t.Output()
	return command
}

// listPaymentFunctions returns each way to commit operations and learn the timestamp without Txn.GetCommitTimestamp.
func (c *testCluster) listPaymentFunctions(operations ...client.Operation) []func() int64 {
	withQuery := func(queryTimestamp func(client.TransactionID) int64) func() int64 {
		return func() int64 {
			var committed *client.Txn
			c.requireSuccess(c.store.Run(c.ctx, func(txn *client.Txn) error {
				committed = txn
				return txn.Commit(c.ctx, operations...)
			}))
			timestamp := queryTimestamp(committed.ID())
			require.Equal(c.t, committed.GetCommitTimestamp(), timestamp)
			return timestamp
		}
	}
	target := c.connectGateways()[0]
	return []func() int64{
		func() int64 {
			timestamp, err := c.store.ApplyWithTimestamp(c.ctx, operations...)
			c.requireSuccess(err)
			return timestamp
		},
		withQuery(func(id client.TransactionID) int64 {
			_, timestamp, err := c.store.GetStatusWithTimestamp(c.ctx, id)
			c.requireSuccess(err)
			return timestamp
		}),
		withQuery(func(id client.TransactionID) int64 {
			response, err := target.GetStatus(c.ctx, &gateway.GetStatusRequest{TransactionId: id.String()})
			c.requireSuccess(err)
			return response.Timestamp
		}),
		withQuery(func(id client.TransactionID) int64 {
			return runJSONCommand[struct{ Timestamp time.Time }](c, "txn", "status", id.String()).Timestamp.UnixNano()
		}),
	}
}

func TestEndOfDayRecipeHasPaymentsByTheirQueriedTimestamps(t *testing.T) {
	c := startCluster(t)
	c.runCommand("partition", "split", "account/m")
	c.commitRows(rows{"account/alice": "1000000", "account/zoe": "0"})
	payments := c.listPaymentFunctions(client.Add([]byte("account/alice"), -1), client.Add([]byte("account/zoe"), 1))
	midnight := time.Now().Add(5 * time.Second)
	command, output := c.newEndOfDayCommand(midnight), &strings.Builder{}
	command.Stdout = output
	c.requireSuccess(command.Start())
	paidCount := 0
	for laterCount := 0; laterCount < len(payments); {
		if payments[(paidCount+laterCount)%len(payments)]() <= midnight.UnixNano() {
			paidCount++
		} else {
			laterCount++
		}
	}
	c.requireSuccess(command.Wait())
	require.Contains(t, output.String(), "2 accounts, total 1000000\n")
	balances, err := os.ReadFile(filepath.Join(command.Dir, "day-2030-01-31.tsv"))
	c.requireSuccess(err)
	require.Equal(t, fmt.Sprintf("account/alice\t%d\naccount/zoe\t%d\n", 1000000-paidCount, paidCount), string(balances))
}
