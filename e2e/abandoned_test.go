package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/router"
)

func TestLocksOfVanishedClientAreReclaimed(t *testing.T) {
	c := startCluster(t)
	idle := c.begin(c.store, rows{"idle": "client is alive"})
	vanished := c.connect(false)
	small := c.begin(vanished, rows{"alice": "lost", "zoe": "lost"})
	large := c.beginSpilled(vanished, generateRows("large/", largeWriteBytes))
	c.requireSuccess(vanished.Close())
	c.switchLeaders(2)

	expected := rows{"alice": "1", "large/00000": "1", "zoe": "1"}
	c.commitRows(expected)
	c.requireStatus(small.ID(), client.StatusAborted)
	c.requireStatus(large.ID(), client.StatusAborted)
	c.requireSuccess(idle.Commit(c.ctx))
	expected["idle"] = "client is alive"
	c.requireRows(expected)
}

// With so many transactions, the renewals use a connection of their own.
func TestLeaseRetainsContendedLocksOnlyWhileItsClientRuns(t *testing.T) {
	c := startCluster(t)
	holder := c.connect(false)
	var transactions []*client.Txn
	for index := range 40 {
		transactions = append(transactions, c.begin(holder, rows{fmt.Sprint("key", index): "holder"}))
	}
	first := startTask(func() error { return c.store.Put(c.ctx, []byte("key0"), []byte("waiter")) })
	second := startTask(func() error { return c.store.Put(c.ctx, []byte("key1"), []byte("waiter")) })
	c.switchLeaders(2)
	time.Sleep(2 * api.LeaseTimeout)
	c.requireSuccess(errors.Join(transactions[0].Commit(c.ctx), <-first, holder.Close()))
	closeTime := time.Now()
	c.requireSuccess(<-second)
	duration := time.Since(closeTime)
	if t.Logf("the closed client blocked a put for %v", duration); duration > api.IdleTimeout/2 {
		t.Errorf("the put waited for %v, expected about %v", duration, api.LeaseTimeout)
	}
	c.requireRows(rows{"key0": "waiter", "key1": "waiter"})
}

// commitRowsWhileSwitching moves both leaders without pause until writes are committed.
func (c *testCluster) commitRowsWhileSwitching(writes rows) {
	c.t.Helper()
	var operations []client.Operation
	for key, value := range writes {
		operations = append(operations, client.Put([]byte(key), []byte(value)))
	}
	result, switchCount := startTask(func() error { return c.store.Apply(c.ctx, operations...) }), uint64(0)
	c.waitUntil("the blocked transaction commits", func() bool {
		switchCount++
		c.switchLeaders(1 + switchCount%3)
		return len(result) > 0
	})
	c.requireSuccess(<-result)
}

func TestTransactionTimeoutReleasesLocksDespiteSwitches(t *testing.T) {
	c := startCluster(t)
	txn := c.store.Begin(client.WithTimeout(2 * time.Second))
	c.requireSuccess(errors.Join(txn.Put(c.ctx, []byte("key"), []byte("expired")), txn.Flush(c.ctx)))
	c.commitRowsWhileSwitching(rows{"key": "later"})
	if err := txn.Commit(c.ctx); !errors.Is(err, client.ErrTimeout) {
		t.Errorf("Commit returned %v, expected %v", err, client.ErrTimeout)
	}
	c.requireRows(rows{"key": "later"})
}

func TestCancelledCommitReleasesItsLocks(t *testing.T) {
	c := startCluster(t)
	holder := c.begin(c.store, rows{"bob": "holder", "zoe": "holder"})
	// Without idle expiry, only the client can release the lock on yves in time.
	txn := c.store.Begin(client.WithoutIdleExpiry())
	c.requireSuccess(errors.Join(txn.Put(c.ctx, []byte("alice"), nil), txn.Put(c.ctx, []byte("yves"), nil), txn.Flush(c.ctx)))
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	result := startTask(func() error { return txn.Commit(ctx, client.Delete([]byte("bob")), client.Delete([]byte("zoe"))) })
	c.requireWaiter(holder.ID(), result)
	cancel()
	if err := <-result; err == nil {
		t.Fatal("Commit succeeded while another transaction held its lock")
	}
	c.requireStatus(txn.ID(), client.StatusAborted)
	c.commitRows(rows{"alice": "1", "yves": "1"})
}

// sendPrepare acts as a client that stops after one request of a commit on both
// partitions. It returns the partition's answer.
func (c *testCluster) sendPrepare(id client.TransactionID, partitionID uint64, key string) api.TransactionState {
	c.t.Helper()
	routes, err := router.Connect(c.ctx, c.GetEndpoints(), nil, "")
	c.requireSuccess(err)
	defer routes.Close()
	commit := &api.Commit{
		Header:       &api.TransactionHeader{Id: id[:], Priority: id.StartTime(), Sequence: 1, TimeoutMs: uint32(testTimeout.Milliseconds())},
		Participants: partitionIDs,
		Mutations:    []*api.Mutation{{Kind: api.MutationKind_MUTATION_KIND_ADD, Key: []byte(key), Delta: 1}},
	}
	response, err := routes.Call(c.ctx, &api.Request{PartitionId: partitionID, RangeGeneration: 1, Body: &api.Request_Commit{Commit: commit}}, 0)
	c.requireSuccess(err)
	return response.GetOutcome().GetState()
}

func TestCommitPreparedEverywhereCompletesWithoutItsClient(t *testing.T) {
	c := startCluster(t)
	id := api.NewTransactionID(time.Now().UnixNano(), 1, 1)
	c.sendPrepare(id, 1, "alice")
	c.sendPrepare(id, 2, "zoe")
	c.requireSuccess(c.Kill(1))
	c.requireRows(rows{"alice": "1", "zoe": "1"})
	c.requireStatus(id, client.StatusCommitted)

	if state := c.sendPrepare(id, 2, "zoe"); state != api.TransactionState_TRANSACTION_STATE_COMMITTED {
		t.Errorf("repeated prepare returned %s, expected the original outcome", state)
	}
	c.requireRows(rows{"alice": "1", "zoe": "1"})
}

func TestPartlyPreparedCommitAbortsAndRefusesDelayedPrepare(t *testing.T) {
	c := startCluster(t)
	id := api.NewTransactionID(time.Now().UnixNano(), 1, 1)
	c.sendPrepare(id, 2, "zoe")
	c.commitRowsWhileSwitching(rows{"zoe": "10"})
	if state := c.sendPrepare(id, 1, "alice"); state != api.TransactionState_TRANSACTION_STATE_ABORTED {
		t.Errorf("delayed prepare returned %s, expected it to be refused", state)
	}
	c.requireStatus(id, client.StatusAborted)
	c.requireRows(rows{"zoe": "10"})
}

func TestAbandonedCommitIsResolvedWhileItsLeadersCannotReachEachOther(t *testing.T) {
	c := startCluster(t)
	_, err := c.admin.TransferLeader(c.ctx, 2, 2)
	c.requireSuccess(err)
	c.waitUntilHealthy()
	c.mesh.Cut(1, 2)
	c.mesh.Cut(2, 1)
	id := api.NewTransactionID(time.Now().UnixNano(), 1, 1)
	c.sendPrepare(id, 1, "alice")
	c.sendPrepare(id, 2, "zoe")
	c.requireStatus(id, client.StatusCommitted)
	c.requireRows(rows{"alice": "1", "zoe": "1"})
}
