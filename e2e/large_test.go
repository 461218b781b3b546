package e2e

import (
	"fmt"
	"maps"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

// largeWriteBytes is several times the size at which a server spills writes.
const largeWriteBytes = 8 << 20

// beginSpilled returns a transaction whose writes are in provisional storage on node 1.
func (c *testCluster) beginSpilled(store *client.Client, writes rows) *client.Txn {
	c.t.Helper()
	txn := c.begin(store, writes)
	if c.getNodeStatus(1).Counters["spills"] == 0 {
		c.t.Fatalf("node 1 did not spill %d rows", len(writes))
	}
	return txn
}

func TestLargeTransactionSurvivesSwitchesAndCommitsAtomically(t *testing.T) {
	c := startCluster(t)
	writes := generateRows("large/", largeWriteBytes)
	writes["zoe"] = "second partition"
	txn := c.beginSpilled(c.store, writes)
	c.switchLeaders(2)
	c.requireRows(nil)
	actual, err := collectRows(txn.Scan(c.ctx, []byte("large/"), nil))
	c.requireSuccess(err)
	c.requireEqualRows(actual, writes)

	small := c.startLoad(2, func(name string) error { return c.store.Delete(c.ctx, []byte("a"+name)) })
	readers := c.startLoad(1, func(string) error {
		visible, err := collectRows(c.store.Scan(c.ctx, nil, nil))
		if err == nil && len(visible) > 0 && !maps.Equal(visible, writes) {
			return fmt.Errorf("scan returned %d rows, expected none or all %d", len(visible), len(writes))
		}
		return err
	})
	small.waitForSteps(10)
	result := startTask(func() error { return txn.Commit(c.ctx) })
	c.switchLeaders(3)
	c.requireSuccess(<-result)
	small.waitForSteps(10)
	readers.waitForSteps(2)
	small.stop()
	readers.stop()
	c.restartAllNodes()
	c.requireRows(writes)
}

func TestLargeTransactionAbortsAloneInFailover(t *testing.T) {
	c := startCluster(t)
	store := c.connect(true)
	small := c.begin(store, rows{"alice": "small"})
	large := c.beginSpilled(store, generateRows("large/", largeWriteBytes))
	c.requireSuccess(c.Kill(1))
	if err := large.Commit(c.ctx); !client.IsRetryable(err) {
		t.Fatalf("Commit returned %v, expected a retryable abort", err)
	}
	c.requireSuccess(small.Commit(c.ctx))
	c.commitRows(rows{"large/00000": "unlocked"})
	c.requireRows(rows{"alice": "small", "large/00000": "unlocked"})
}
