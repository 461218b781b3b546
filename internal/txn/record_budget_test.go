package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

// exhaustRecordBudget makes the disk exhausted, and settles transactions until one is refused.
func (f *fixture) exhaustRecordBudget() (settledCount int) {
	f.manager.replica, f.resources.Settings.Retention = exhaustedReplica{f}, 24*time.Hour
	for ; f.begin().settle().response.Error == nil; settledCount++ {
		require.Less(f, settledCount, 2*exhaustedRecordBurst, "no status query was refused")
	}
	return settledCount
}

func TestRecordBudgetGrowsWithShareOfRetention(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, exhaustedRecordBurst, f.exhaustRecordBudget())
	f.advanceTime(f.resources.Settings.Retention / 1024)
	require.InDelta(t, exhaustedRecordsPerRetention/1024, f.exhaustRecordBudget(), 1)
}

func TestRefusalsBeyondRecordBudgetLogNothingAndStayUndecided(t *testing.T) {
	f := newFixture(t)
	f.exhaustRecordBudget()
	expectedIndex, interactive, oneShot := f.partition.State.AppliedIndex, f.begin(), f.begin()
	require.True(t, f.send(interactive.newFirstDetachedStatement()).response.GetError().GetDiskFull())
	require.True(t, oneShot.commit(newPut("b", "1")).response.GetError().GetDiskFull())
	for _, txn := range []*transaction{interactive, oneShot} {
		call := txn.settle()
		f.requireError(call, api.ErrorCode_ERROR_CODE_OVERLOADED)
		require.False(t, call.response.Error.DiskFull, "a client would not repeat its query")
	}
	require.Equal(t, expectedIndex, f.partition.State.AppliedIndex)
	require.Empty(t, f.manager.contextsByID)

	f.manager.replica = f
	f.requireResult(f.send(interactive.newFirstDetachedStatement()), "")
	f.requireState(oneShot.commit(newPut("b", "1")), committed)
}

func TestTransactionsEndWithoutRecordBudget(t *testing.T) {
	f := newFixture(t)
	finished, lost, open := f.begin(), f.begin(), f.begin()
	f.requireState(finished.commit(newPut("b", "1")), committed)
	f.requireResult(f.send(lost.newFirstDetachedStatement()), "")
	f.startTerm()
	f.requireResult(open.readKey("a"), "")
	f.exhaustRecordBudget()

	f.requireState(finished.settle(), committed)
	f.requireState(lost.settle(), aborted)
	f.requireState(open.settle(), aborted)
	peerQuery := &api.Status{TransactionId: f.begin().header.Id, Settle: true, Prepared: true}
	f.requireState(f.send(&api.Request{Body: &api.Request_Status{Status: peerQuery}}), aborted)
}

// Expected to fail: a transaction that frees no space must log nothing beyond the budget.
func TestKnownIssuePrepareWithoutWritesIgnoresRecordBudget(t *testing.T) {
	f := newFixture(t)
	f.exhaustRecordBudget()
	txn := f.begin()
	f.requireResult(txn.readKey("a"), "")
	if call := txn.sendCommit([]uint64{1, 2}, nil); call.response.GetOutcome().GetState() != prepared {
		t.Fatalf("the response is %v, expected the known issue; once it is fixed, require the refusal, and remove it from the README", call.response)
	}
}
