package e2e

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/transport"
)

// failures holds the ways in which node 1 can lose its leaderships unplanned.
var failures = map[string]func(*testCluster){
	"kill":         func(c *testCluster) { c.requireSuccess(c.Kill(1)) },
	"pause":        func(c *testCluster) { c.pauseNodes(1) },
	"isolation":    func(c *testCluster) { c.mesh.Isolate(1) },
	"incoming cut": func(c *testCluster) { c.mesh.CutIncoming(1) },
	"outgoing cut": func(c *testCluster) { c.mesh.CutOutgoing(1) },
}

func (c *testCluster) waitForFailover() {
	c.t.Helper()
	c.waitUntil("node 1 leads no partition", func() bool { return c.locatePartition(1).LeaderId != 1 && c.locatePartition(2).LeaderId != 1 })
}

func TestClientRebuildsOpenTransactionAfterFailover(t *testing.T) {
	for name, fail := range failures {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			store := c.connect(true)
			c.requireCommitAfter(store, func() {
				fail(c)
				c.waitForFailover()
			})
			if store.GetStatistics().Rebuilds == 0 {
				t.Error("client reports no rebuild after a failover")
			}
		})
	}
}

func TestFailoverWithoutRebuildAbortsCleanly(t *testing.T) {
	c := startCluster(t)
	// Only the first partition fails over, so the second one prepares.
	_, err := c.admin.TransferLeader(c.ctx, 2, 2)
	c.requireSuccess(err)
	txn := c.begin(c.store, rows{"alice": "lost", "zoe": "lost"})
	c.requireSuccess(c.Kill(1))
	if err := txn.Commit(c.ctx); !client.IsRetryable(err) {
		t.Fatalf("Commit returned %v, expected a retryable abort", err)
	}
	c.requireStatus(txn.ID(), client.StatusAborted)
	c.requireRows(nil)
	c.commitRows(rows{"alice": "1", "zoe": "1"})
}

func TestRebuildAbortsIfReadHasChanged(t *testing.T) {
	c := startCluster(t)
	txn := c.begin(c.connect(true), rows{"zoe": "no rows in [k, l)"})
	_, err := collectRows(txn.Scan(c.ctx, []byte("k"), []byte("l")))
	c.requireSuccess(err)
	c.requireSuccess(c.Kill(1))
	c.commitRows(rows{"key": "inserted"})
	if err := txn.Commit(c.ctx); !client.IsRetryable(err) {
		t.Fatalf("Commit returned %v, expected a retryable abort", err)
	}
	c.requireRows(rows{"key": "inserted"})
}

func TestFailoverDoesNotReviveConsumedHandoff(t *testing.T) {
	c := startCluster(t)
	txn := c.begin(c.store, rows{"alice": "first half"})
	c.switchLeaders(2)
	c.requireSuccess(errors.Join(txn.Put(c.ctx, []byte("bob"), []byte("second half")), txn.Flush(c.ctx), c.Kill(2)))
	if err := txn.Commit(c.ctx); !client.IsRetryable(err) {
		t.Fatalf("Commit returned %v, expected a retryable abort", err)
	}
	c.requireRows(nil)
}

func TestDeposedLeaderAcknowledgesNoWriteAndServesNoStaleRead(t *testing.T) {
	c := startCluster(t)
	staleStore := c.connect(false)
	c.requireSuccess(staleStore.Put(c.ctx, []byte("key"), []byte("old")))
	txn := c.begin(staleStore, rows{"key": "deposed"})
	c.mesh.Isolate(1)
	result := startTask(func() error { return txn.Commit(c.ctx) })
	c.waitForFailover()
	if err := <-result; !client.IsRetryable(err) {
		t.Fatalf("commit on an isolated leader returned %v, expected a retryable abort", err)
	}
	c.commitRows(rows{"key": "new"})
	if value, _, err := staleStore.Get(c.ctx, []byte("key")); err != nil || string(value) != "new" {
		t.Errorf("Get = %q, %v, expected %q", value, err, "new")
	}
	c.mesh.Heal()
	c.waitUntilHealthy()
	c.switchLeaders(1)
	c.requireRows(rows{"key": "new"})
}

// The client would avoid the old leader, so the test sends it the read directly.
func TestResumedLeaderServesNoStaleRead(t *testing.T) {
	c := startCluster(t)
	c.commitRows(rows{"key": "old"})
	conn, err := transport.Dial(c.ctx, c.Nodes[0].Address, transport.DialOptions{})
	c.requireSuccess(err)
	context.AfterFunc(c.ctx, func() { conn.Close() })
	c.pauseNodes(1)
	c.mesh.Isolate(1)
	c.commitRows(rows{"key": "new"})

	conn.Send(&api.Request{Id: 1, PartitionId: 1, RangeGeneration: 1, Body: &api.Request_Read{Read: &api.Read{Keys: [][]byte{[]byte("key")}}}})
	conn.Flush()
	response := &api.Response{}
	c.requireSuccess(errors.Join(c.Resume(1), conn.Receive(response)))
	if response.GetError().GetCode() != api.ErrorCode_ERROR_CODE_NOT_LEADER {
		t.Errorf("deposed leader answered %v, expected NOT_LEADER", response)
	}
}

func TestNodeWithOneWayLinksDoesNotDisruptLeaders(t *testing.T) {
	c := startCluster(t)
	c.switchLeaders(2)
	initial := c.locatePartition(1)
	c.mesh.CutIncoming(1)
	c.waitUntil("node 1 is demoted", func() bool {
		c.commitRows(rows{"alice": "1", "zoe": "1"})
		return !c.locatePartition(1).Partition.HasVoter(1)
	})
	c.mesh.Heal()
	c.waitUntilHealthy()
	if actual := c.locatePartition(1); actual.Term != initial.Term {
		t.Errorf("route changed from %v to %v, expected the same term", initial, actual)
	}
}

func TestRunRepeatsReadsAndLosesNoUpdate(t *testing.T) {
	c := startCluster(t)
	keys := [][]byte{[]byte("alice"), []byte("zoe")}
	l := c.startLoad(4, func(string) error {
		return c.store.Run(c.ctx, func(txn *client.Txn) error {
			for _, key := range keys {
				value, _, err := txn.Get(c.ctx, key)
				if err != nil {
					return err
				}
				count, _ := strconv.Atoi(string(value)) // An absent key counts as 0.
				if err := txn.Put(c.ctx, key, []byte(strconv.Itoa(count+1))); err != nil {
					return err
				}
			}
			return nil
		})
	})
	l.waitForSteps(10)
	c.requireSuccess(c.Kill(1))
	l.waitForSteps(10)
	expected := strconv.Itoa(l.stop())
	c.requireRows(rows{"alice": expected, "zoe": expected})
}

func TestClientsBackOffWhileNoLeaderExists(t *testing.T) {
	// Without backoff, a caller on loopback sends thousands of requests per second.
	const callerCount, maxRequestsPerCallerSecond, outage = 100, 100, 2 * time.Second
	c := startCluster(t)
	c.requireSuccess(errors.Join(c.Kill(1), c.Kill(2)))
	startTime := time.Now()
	l := c.startLoad(callerCount, func(string) error { return c.store.Apply(c.ctx, client.Add([]byte("count"), 1)) })
	time.Sleep(outage)
	redirectCount := c.store.GetStatistics().Redirects
	if rate := float64(redirectCount) / callerCount / time.Since(startTime).Seconds(); rate > maxRequestsPerCallerSecond {
		t.Errorf("each caller was redirected %.0f times per second, expected at most %d", rate, maxRequestsPerCallerSecond)
	}
	c.requireSuccess(errors.Join(c.Restart(1), c.Restart(2)))
	l.waitForSteps(callerCount)
	c.requireRows(rows{"count": strconv.Itoa(l.stop())})
}

func TestStatusSettlesCommitThatTimedOut(t *testing.T) {
	c := startCluster(t)
	writes := rows{"alice": "90", "zoe": "110"}
	txn := c.begin(c.store, writes)
	c.pauseNodes(2, 3)
	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	err := txn.Commit(ctx)
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); !isUnknown || client.IsRetryable(err) {
		t.Fatalf("commit without a majority returned %v, expected an unknown outcome", err)
	}
	c.requireSuccess(errors.Join(c.Resume(2), c.Resume(3)))

	status, err := c.store.GetStatus(c.ctx, txn.ID())
	c.requireSuccess(err)
	if status != client.StatusCommitted {
		writes = nil
	}
	c.requireRows(writes)
	c.requireSuccess(c.Kill(1))
	c.requireStatus(txn.ID(), status)
	c.requireRows(writes)
}
