package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/client"
)

// requireCommitAfter opens a transaction on both partitions, calls disturb, and
// requires that the transaction still reads its writes and commits.
func (c *testCluster) requireCommitAfter(store *client.Client, disturb func()) {
	c.t.Helper()
	c.commitRows(rows{"alice": "100", "bob": "100", "zoe": "100"})
	txn := c.begin(store, rows{"alice": "90", "zoe": "110"})
	_, _, err := txn.Get(c.ctx, []byte("bob"))
	c.requireSuccess(err)

	disturb()

	c.requireSuccess(txn.Put(c.ctx, []byte("ledger"), []byte("10")))
	expected := rows{"alice": "90", "bob": "100", "ledger": "10", "zoe": "110"}
	actual, err := collectRows(txn.Scan(c.ctx, nil, nil))
	c.requireSuccess(err)
	c.requireEqualRows(actual, expected)
	c.requireSuccess(txn.Commit(c.ctx))
	c.requireRows(expected)
	c.requireStatus(txn.ID(), client.StatusCommitted)
}

func TestOpenTransactionSurvivesTwoSwitchesAndOldLeaderDeath(t *testing.T) {
	for _, killedID := range []uint64{1, 2} {
		t.Run(fmt.Sprintf("node %d dies", killedID), func(t *testing.T) {
			c := startCluster(t)
			c.requireCommitAfter(c.store, func() {
				c.switchLeaders(2)
				c.switchLeaders(3)
				c.requireSuccess(c.Kill(killedID))
			})
		})
	}
}

func TestOpenTransactionBlocksNeitherSwitchNorAdmission(t *testing.T) {
	c := startCluster(t)
	c.requireCommitAfter(c.store, func() {
		for _, nodeID := range []uint64{2, 3, 1} {
			c.switchLeaders(nodeID)
			c.requireSuccess(c.store.Apply(c.ctx, client.Delete([]byte("carol")), client.Delete([]byte("yves"))))
		}
	})
}

func TestLocksAndWaitersSurviveSwitches(t *testing.T) {
	key := []byte("key")
	testCases := map[string]func(context.Context, *client.Txn) error{
		"shared": func(ctx context.Context, txn *client.Txn) error {
			_, _, err := txn.Get(ctx, key)
			return err
		},
		"exclusive": func(ctx context.Context, txn *client.Txn) error {
			_, _, err := txn.GetForUpdate(ctx, key)
			return err
		},
		"write": func(ctx context.Context, txn *client.Txn) error {
			return errors.Join(txn.Delete(ctx, key), txn.Flush(ctx))
		},
		"empty range": func(ctx context.Context, txn *client.Txn) error {
			_, err := collectRows(txn.Scan(ctx, []byte("k"), []byte("l")))
			return err
		},
	}
	for name, acquireLock := range testCases {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			holder := c.begin(c.store, nil)
			c.requireSuccess(acquireLock(c.ctx, holder))
			c.switchLeaders(2)

			waiter := c.store.Begin()
			result := startTask(func() error {
				return errors.Join(waiter.Put(c.ctx, key, []byte("waiter")), waiter.Flush(c.ctx), waiter.Commit(c.ctx))
			})
			c.requireWaiter(holder.ID(), result)
			c.switchLeaders(3)
			c.requireWaiter(holder.ID(), result)

			c.requireSuccess(holder.Commit(c.ctx, client.Put([]byte("holder"), []byte("committed"))))
			c.requireSuccess(<-result)
			c.requireRows(rows{"key": "waiter", "holder": "committed"})
		})
	}
}

// requireOneCommit commits both transactions concurrently, and requires that
// exactly one succeeds. It returns the index of that one.
func (c *testCluster) requireOneCommit(txns [2]*client.Txn) int {
	c.t.Helper()
	first := startTask(func() error { return txns[0].Commit(c.ctx) })
	errs := [2]error{1: txns[1].Commit(c.ctx), 0: <-first}
	for winner := range txns {
		if errs[winner] == nil && client.IsRetryable(errs[1-winner]) {
			c.requireStatus(txns[1-winner].ID(), client.StatusAborted)
			return winner
		}
	}
	c.t.Fatalf("commits returned %v, expected one success and one retryable abort", errs)
	return 0
}

func TestLostUpdateIsPreventedAcrossSwitch(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"balance": "100"})
	values := [2]string{"90", "80"}
	var txns [2]*client.Txn
	for index := range txns {
		txns[index] = c.begin(c.store, nil)
		_, _, err := txns[index].Get(c.ctx, []byte("balance"))
		c.requireSuccess(err)
		c.switchLeaders(uint64(2 + index))
		c.requireSuccess(txns[index].Put(c.ctx, []byte("balance"), []byte(values[index])))
	}
	c.requireRows(rows{"balance": values[c.requireOneCommit(txns)]})
}

func TestWriteSkewOverEmptyRangeIsPreventedAcrossSwitch(t *testing.T) {
	c := startCluster(t)
	keys := [2]string{"left", "next"}
	var txns [2]*client.Txn
	for index := range txns {
		txns[index] = c.begin(c.store, nil)
		actual, err := collectRows(txns[index].Scan(c.ctx, []byte("k"), []byte("p")))
		c.requireSuccess(err)
		c.requireEqualRows(actual, nil)
		c.switchLeaders(uint64(2 + index))
		c.requireSuccess(txns[index].Put(c.ctx, []byte(keys[index]), []byte("only")))
	}
	c.requireRows(rows{keys[c.requireOneCommit(txns)]: "only"})
}

// startConflictFreeLoad runs two-partition transactions that are never retried.
func (c *testCluster) startConflictFreeLoad() *load {
	return c.startLoad(8, func(name string) error {
		txn := c.store.Begin()
		defer txn.Rollback()
		for _, key := range [][]byte{[]byte("a" + name), []byte("z" + name)} {
			if _, isFound, err := txn.GetForUpdate(c.ctx, key); err != nil || isFound {
				return fmt.Errorf("read of %q returned found = %t, %w", key, isFound, err)
			}
			if err := errors.Join(txn.Put(c.ctx, key, key), txn.Flush(c.ctx)); err != nil {
				return err
			}
		}
		return txn.Commit(c.ctx)
	})
}

// stopConflictFreeLoad requires that each transaction left both its rows.
func (c *testCluster) stopConflictFreeLoad(l *load) {
	c.t.Helper()
	if commitCount, rowCount := l.stop(), len(c.scanAll()); rowCount != 2*commitCount {
		c.t.Errorf("store has %d rows after %d commits, expected two for each", rowCount, commitCount)
	}
}

func TestSwitchesAbortNoRunningStatementOrCommit(t *testing.T) {
	c := startCluster(t)
	l := c.startConflictFreeLoad()
	for index := range uint64(30) {
		l.waitForSteps(8)
		c.switchLeaders(1 + (index+1)%3)
	}
	c.stopConflictFreeLoad(l)
}

func TestOpenTransactionSurvivesFailedSwitchTarget(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprintf("killed=%t", isKilled), func(t *testing.T) {
			c := startCluster(t)
			c.requireCommitAfter(c.store, func() {
				c.waitUntilHealthy()
				getStartedCount := func() uint64 { return c.getNodeStatus(1).Counters["switches_started"] }
				initialCount := getStartedCount()
				c.pauseNodes(2)
				ctx, cancel := context.WithCancel(c.ctx)
				defer cancel()
				result := startTask(func() error {
					_, err := c.admin.TransferLeader(ctx, 1, 2)
					return err
				})
				c.waitUntil("the switch starts or is refused", func() bool { return getStartedCount() > initialCount || len(result) > 0 })
				if isKilled {
					c.requireSuccess(c.Kill(2))
				}
				c.requireSuccess(c.store.Delete(c.ctx, []byte("carol")))
				cancel()
				if <-result == nil {
					t.Error("switch to an unresponsive node reported success")
				}
			})
		})
	}
}

func TestOpenTransactionSurvivesSplit(t *testing.T) {
	c := startCluster(t)
	c.requireCommitAfter(c.store, func() {
		for _, key := range []string{"b", "y"} {
			_, err := c.admin.SplitPartition(c.ctx, []byte(key))
			c.requireSuccess(err)
		}
		_, err := c.admin.TransferLeader(c.ctx, 4, 2)
		c.requireSuccess(err)
	})
}
