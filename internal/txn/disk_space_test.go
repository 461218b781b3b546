package txn

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const deletedKeyBytes = 4000

// newDeletes returns deletes of keys of about byteCount bytes in total.
func newDeletes(prefix string, byteCount int) (deletes []*api.Mutation) {
	for index := range byteCount / deletedKeyBytes {
		key := fmt.Append(nil, prefix, index, strings.Repeat("k", deletedKeyBytes))
		deletes = append(deletes, &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: key})
	}
	return deletes
}

// submitDeletes submits a statement with the result of newDeletes.
func (t *testTransaction) submitDeletes(prefix string, byteCount int) *servicetest.Call {
	t.header.Sequence++
	statement := &api.Statement{Header: t.header, Mutations: newDeletes(prefix, byteCount)}
	return t.submit(&api.Request{Body: &api.Request_Statement{Statement: statement}})
}

func TestExhaustedDiskBoundsSpillsOfConcurrentTransactions(t *testing.T) {
	f := newFixture(t)
	f.replica.Replica = exhaustedReplica{f}
	// The second round needs the bytes that the first one's commits and aborts release.
	for range 2 {
		calls := map[*testTransaction]*servicetest.Call{}
		for index := range 8 {
			txn := f.begin()
			calls[txn] = f.requireWaiting(txn.submitDeletes(fmt.Sprint(index, "/"), maxExhaustedSpillBytes*2/5))
		}
		f.RunPending()
		require.Len(t, f.manager.partition.State.Owners, 2)
		for txn, call := range calls {
			if refusal := call.Response.GetError(); refusal != nil {
				require.True(t, refusal.DiskFull)
				require.Contains(t, refusal.Message, "node 1 has too little disk space")
				require.Nil(t, f.manager.partition.Intents.GetOwner(txn.header.Id))
				continue
			}
			txn.header.Epoch = call.Response.Epoch
			f.requireState(txn.commit(), committed)
		}
	}
}

func TestExhaustedDiskAbortsLargeDeleteAtItsNextSpill(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	call := txn.submitDeletes("a", 2*maxExhaustedSpillBytes)
	f.RunPending()
	require.Len(t, f.manager.partition.State.Owners, 1)

	f.replica.Replica, txn.header.Epoch = exhaustedReplica{f}, call.Response.Epoch
	call = txn.submitDeletes("b", maxExhaustedSpillBytes/100)
	require.True(t, call.Response.GetError().GetDiskFull(), "the response is %v, expected a refusal before any entry is applied", call.Response)
	require.Contains(t, call.Response.Error.Message, "smaller transactions")
	f.RunPending()
	require.Empty(t, f.manager.partition.State.Owners)
	f.requireAbort(txn.commit(), api.AbortCause_ABORT_CAUSE_OVERLOADED)
}

type backloggedReplica struct{ *fixture }

func (backloggedReplica) GetDiskShortage() DiskShortage {
	return DiskShortage{State: api.DiskState_DISK_STATE_FULL, NodeID: 1, IsBacklogged: true}
}

func TestDeletesWaitWhileEngineOfFullDiskIsBacklogged(t *testing.T) {
	f := newFixture(t)
	f.requireState(f.begin().commit(newPut("a", "1")), committed)
	deletion := &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: []byte("a")}
	f.replica.Replica = backloggedReplica{f}
	call := f.requireWaiting(f.begin().commit(deletion))
	call.Request.TimeoutMs = 1000
	f.advanceTime(time.Second)
	f.requireError(call, api.ErrorCode_ERROR_CODE_OVERLOADED)
	require.False(t, call.Response.Error.DiskFull, "Run would not retry the delete")
	f.requireValue("a", "1")

	call = f.requireWaiting(f.begin().commit(deletion))
	f.replica.Replica = f
	f.advanceTime(service.RetryInterval)
	f.requireState(call, committed)
}

func TestResentDelayedDeleteIsAbortedWithLoggedOutcome(t *testing.T) {
	f := newFixture(t)
	f.replica.Replica = backloggedReplica{f}
	txn := f.begin()
	request := f.requireWaiting(txn.commit(newDeletes("a", deletedKeyBytes)...)).Request
	f.advanceTime(time.Second)
	request.TimeoutMs = 1000
	resent := f.requireWaiting(f.send(request))
	f.advanceTime(time.Second)
	f.requireAbort(resent, api.AbortCause_ABORT_CAUSE_OVERLOADED)

	f.startTerm()
	f.requireAbort(f.send(request), api.AbortCause_ABORT_CAUSE_OVERLOADED)
}

func TestExhaustedDiskBoundsLargeCommitRecords(t *testing.T) {
	f := newFixture(t)
	f.replica.Replica = exhaustedReplica{f}
	requireDiskFull := func(call *servicetest.Call) {
		t.Helper()
		require.True(t, call.Response.GetError().GetDiskFull(), "the response is %v, expected DiskFull", call.Response)
	}
	requireDiskFull(f.begin().commit(newDeletes("a", 2*maxExhaustedSpillBytes)...))

	const byteCount = maxExhaustedSpillBytes * 3 / 5
	first := f.begin()
	timestamp := first.prepare(newDeletes("a", byteCount)...)
	requireDiskFull(f.begin().sendCommit([]uint64{1, 2}, newDeletes("b", byteCount)))
	first.finishCommitted(timestamp)
	f.begin().prepare(newDeletes("b", byteCount)...)
}

// pausedBulkReplica has a full disk, and holds bulk work in jobs.
type pausedBulkReplica struct {
	*fixture
	jobs []func()
}

func (*pausedBulkReplica) GetDiskShortage() DiskShortage {
	return DiskShortage{State: api.DiskState_DISK_STATE_FULL, NodeID: 1}
}

func (r *pausedBulkReplica) ScheduleBulk(_ int, ready func()) { r.jobs = append(r.jobs, ready) }

func TestDeletesWaitForIntentResolutionsOnFullDisk(t *testing.T) {
	f := newFixture(t)
	var spilled []*testTransaction
	for index := range minFullDiskBacklogOwnerCount {
		txn := f.begin()
		txn.execute(&api.Statement{Mutations: newDeletes(fmt.Sprint(index, "/"), deletedKeyBytes)})
		spilled = append(spilled, txn)
	}
	replica := &pausedBulkReplica{fixture: f}
	f.replica.Replica = replica
	for _, txn := range spilled {
		f.requireState(txn.commit(), committed)
	}
	call := f.requireWaiting(f.begin().commit(newDeletes("a", deletedKeyBytes)...))

	f.Pending = replica.jobs
	f.advanceTime(2 * service.RetryInterval)
	f.requireState(call, committed)
}

type exhaustedReplica struct{ *fixture }

func (exhaustedReplica) GetDiskShortage() DiskShortage {
	return DiskShortage{State: api.DiskState_DISK_STATE_EXHAUSTED, NodeID: 1}
}
