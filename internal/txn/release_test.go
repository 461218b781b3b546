package txn

import (
	"bytes"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func (t *testTransaction) submitRelease(needsAbortRecord bool) *servicetest.Call {
	release := &api.Release{TransactionIds: [][]byte{t.header.Id}}
	if needsAbortRecord {
		release = &api.Release{FencedIds: release.TransactionIds}
	}
	return t.submit(&api.Request{Body: &api.Request_Release{Release: release}})
}

// requireLoggedCount runs the pending work, which must log expected entries and answer call.
func (f *fixture) requireLoggedCount(call *servicetest.Call, expected uint64) {
	f.Helper()
	f.requireWaiting(call)
	previousIndex := f.Partition.State.AppliedIndex
	f.RunPending()
	if actual := f.Partition.State.AppliedIndex - previousIndex; actual != expected || call.Response == nil || call.Response.Error != nil {
		f.Fatalf("response is {%v} after %d entries, expected success after %d", call.Response, actual, expected)
	}
}

// beginWithRemoteCoordinator returns a transaction whose coordinator is partition 2.
func (f *fixture) beginWithRemoteCoordinator() *testTransaction {
	txn, id := f.begin(), api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 2)
	txn.header.Id = id[:]
	return txn
}

func TestReleaseOfOpenTransactionLogsNothing(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	holder.putRow("a", "1")
	waiting := f.requireWaiting(f.begin().readKey("a"))
	release := holder.submitRelease(false)
	f.requireResult(waiting, "")
	f.requireLoggedCount(release, 0)
}

// confirmAbort answers the settling queries for t with a logged refusal.
func (t *testTransaction) confirmAbort() {
	for _, call := range t.PeerCalls {
		if status := call.Request.GetStatus(); status.GetSettle() && bytes.Equal(status.TransactionId, t.header.Id) {
			call.Answered(&api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)})
		}
	}
	t.RunPending()
}

func TestReleaseForcesOutcomeOfPreparedTransaction(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.prepare(newPut("a", "1"))
	f.requireLoggedCount(txn.submitRelease(false), 1)
	f.requireWaiting(f.send(newRead("a", 0, 0)))
	txn.confirmAbort()
	f.startTerm()
	f.requireValue("a", "")
}

func TestReleaseLeavesCommittedTransaction(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	f.requireState(txn.commit(newPut("a", "1")), committed)
	f.requireLoggedCount(txn.submitRelease(true), 0)
	f.requireState(txn.forceOutcome(), committed)
}

func TestReleaseWithAbortRecordRefusesStatementOnLaterLeader(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	f.requireLoggedCount(txn.submitRelease(true), 2)
	f.requireLoggedCount(txn.submitRelease(true), 0)
	f.startTerm()
	txn.header.Rebuild = true
	f.requireAbort(txn.putRow("a", "1"), api.AbortCause_ABORT_CAUSE_ROLLBACK)
}

func TestWaiterQueriesCoordinatorOfIdleHolder(t *testing.T) {
	f := newFixture(t)
	f.beginWithRemoteCoordinator().putRow("a", "1")
	f.advanceTime(service.RetryInterval)
	waiting := f.begin().readKey("a")
	requireQueryCount := func(duration time.Duration, expected int) {
		t.Helper()
		if f.advanceTime(duration); len(f.PeerCalls) != expected {
			t.Fatalf("%d queries were sent at %v, expected %d", len(f.PeerCalls), f.Now, expected)
		}
	}
	requireQueryCount(coordinatorQueryInterval/2, 0)
	requireQueryCount(coordinatorQueryInterval, 1)
	if f.PeerCalls[0].Request.GetStatus().Settle {
		t.Fatal("the query settles the transaction, expected an inspection")
	}
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{}})
	f.requireWaiting(waiting)

	requireQueryCount(coordinatorQueryInterval+service.RetryInterval, 1)
	f.AnswerPeerCalls(&api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)})
	f.requireResult(waiting, "")
}
