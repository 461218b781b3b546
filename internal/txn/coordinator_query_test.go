package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestIdleHolderEndsOnceItsCoordinatorHasEnded(t *testing.T) {
	for _, state := range []api.TransactionState{aborted, committed, expired} {
		for _, expiresWhenIdle := range []bool{false, true} {
			f := newFixture(t)
			holder, id := f.begin(), api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 2)
			holder.header.Id, holder.header.ExpiresWhenIdle = id[:], expiresWhenIdle
			holder.putRow("a", "1")
			f.advanceTime(service.RetryInterval)
			waiter := f.requireWaiting(f.begin().commit(newPut("a", "2")))
			f.advanceTime(2 * coordinatorQueryInterval)
			if f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: state}}); !waiter.Response.GetOutcome().IsCommitted() {
				t.Errorf("home state %s, expiresWhenIdle %t: response is {%v}, expected a commit", state, expiresWhenIdle, waiter.Response)
			}
		}
	}
}

func TestLateDetachedStatementBlocksWaiterOnlyBriefly(t *testing.T) {
	for _, state := range []api.TransactionState{aborted, api.TransactionState_TRANSACTION_STATE_UNDECIDED} {
		f := newFixture(t)
		holder, id := f.begin(), api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 2)
		holder.header.Id = id[:]
		f.requireResult(f.send(holder.newFirstDetachedStatement()), "")
		f.advanceTime(woundDelay)
		waiter := f.requireWaiting(f.begin().commit(newPut("a", "2")))
		f.advanceTime(2 * service.RetryInterval)
		f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: state}})
		if expectsCommit := state == aborted; waiter.Response.GetOutcome().IsCommitted() != expectsCommit {
			t.Errorf("home state %s: response is {%v}, expected a commit: %t", state, waiter.Response, expectsCommit)
		}
	}
}
