package e2e

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// rows maps keys to values.
type rows map[string]string

// begin returns a transaction that has locked and written writes on the servers.
func (c *testCluster) begin(store *client.Client, writes rows) *client.Txn {
	c.t.Helper()
	txn := store.Begin()
	c.t.Cleanup(txn.Rollback)
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		c.requireSuccess(txn.Put(c.ctx, []byte(key), []byte(writes[key])))
	}
	c.requireSuccess(txn.Flush(c.ctx))
	return txn
}

func (c *testCluster) commitRows(writes rows) {
	c.t.Helper()
	c.requireSuccess(c.begin(c.store, writes).Commit(c.ctx))
}

func collectRows(scan iter.Seq2[client.Row, error]) (rows, error) {
	collected := rows{}
	for row, err := range scan {
		if err != nil {
			return nil, err
		}
		collected[string(row.Key)] = string(row.Value)
	}
	return collected, nil
}

func (c *testCluster) scanAll() rows {
	c.t.Helper()
	actual, err := collectRows(c.store.Scan(c.ctx, nil, nil))
	c.requireSuccess(err)
	return actual
}

// requireRows checks the whole content of the store.
func (c *testCluster) requireRows(expected rows) {
	c.t.Helper()
	c.requireEqualRows(c.scanAll(), expected)
}

func (c *testCluster) requireEqualRows(actual, expected rows) {
	c.t.Helper()
	for key, value := range expected {
		if actualValue, isFound := actual[key]; !isFound || actualValue != value {
			c.t.Fatalf("key %.40q has found = %t and value %.40q, expected %.40q", key, isFound, actualValue, value)
		}
	}
	for key, value := range actual {
		if _, isExpected := expected[key]; !isExpected {
			c.t.Fatalf("key %.40q has value %.40q, expected it to be absent", key, value)
		}
	}
}

func (c *testCluster) requireStatus(id client.TransactionID, expected client.Status) {
	c.t.Helper()
	if actual, err := c.store.GetStatus(c.ctx, id); err != nil || actual != expected {
		c.t.Fatalf("GetStatus(%s) = %q, %v, expected %q", id, actual, err, expected)
	}
}

// requireWaiter waits until a transaction waits for holder. It fails if the waiter
// reports its result first.
func (c *testCluster) requireWaiter(holder client.TransactionID, result <-chan error) {
	c.t.Helper()
	c.waitUntil("a transaction waits for the lock", func() bool {
		if len(result) > 0 {
			c.t.Fatalf("conflicting transaction returned %v while %s held the lock", <-result, holder)
		}
		return slices.ContainsFunc(c.listTransactions(), func(info *api.TransactionInfo) bool {
			return slices.ContainsFunc(info.BlockerIds, func(id []byte) bool { return bytes.Equal(id, holder[:]) })
		})
	})
}

// generateRows returns incompressible rows of byteCount bytes in total.
func generateRows(prefix string, byteCount int) rows {
	const valueBytes = 64 << 10
	random, generated := rand.NewChaCha8([32]byte{}), rows{}
	for index := range byteCount / valueBytes {
		value := make([]byte, valueBytes)
		_, _ = random.Read(value) // It never fails.
		generated[fmt.Sprintf("%s%05d", prefix, index)] = string(value)
	}
	return generated
}

// load repeats a step on several goroutines.
type load struct {
	cluster      *testCluster
	successCount atomic.Int64
	tasks        sync.WaitGroup
	cancel       context.CancelFunc
}

// startLoad calls step with a unique name until stop. An error fails the test.
func (c *testCluster) startLoad(workerCount int, step func(name string) error) *load {
	ctx, cancel := context.WithCancel(c.ctx)
	l := &load{cluster: c, cancel: cancel}
	for workerIndex := range workerCount {
		l.tasks.Go(func() {
			for stepIndex := 0; ctx.Err() == nil; stepIndex++ {
				name := fmt.Sprintf("%d.%d", workerIndex, stepIndex)
				if err := step(name); err != nil {
					c.t.Errorf("step %s: %v", name, err)
					return
				}
				l.successCount.Add(1)
			}
		})
	}
	c.t.Cleanup(func() { l.stop() })
	return l
}

func (l *load) waitForSteps(count int64) {
	l.cluster.t.Helper()
	target := l.successCount.Load() + count
	l.cluster.waitUntil("the load makes progress", func() bool { return l.successCount.Load() >= target || l.cluster.t.Failed() })
}

// stop waits for the running steps, and returns the number that succeeded.
func (l *load) stop() int {
	l.cancel()
	l.tasks.Wait()
	return int(l.successCount.Load())
}
