package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func newRowDelete(key string) *api.Mutation {
	return &api.Mutation{Kind: api.MutationKind_MUTATION_KIND_DELETE, Key: []byte(key)}
}

// commitBesideOtherPartition reports whether txn commits. Otherwise the disk must have refused it.
func (f *fixture) commitBesideOtherPartition(txn *testTransaction) (isCommitted bool) {
	call := txn.sendCommit([]uint64{1, 2}, nil)
	if f.isRefusedByDisk(txn, call) {
		return false
	}
	txn.finishCommitted(f.requireState(call, prepared).Timestamp)
	return true
}

func (f *fixture) isRefusedByDisk(txn *testTransaction, call *servicetest.Call) bool {
	if call.Response.GetError() == nil {
		return false
	}
	require.True(f, call.Response.Error.DiskFull, "response %v", call.Response)
	f.requireState(txn.forceOutcome(), aborted)
	return true
}

func commitRead(f *fixture) (isCommitted bool) {
	txn := f.begin()
	f.requireResult(txn.readKey("absent"), "")
	return f.commitBesideOtherPartition(txn)
}

func commitEmptyRangeDelete(f *fixture) (isCommitted bool) {
	txn := f.begin()
	txn.execute(&api.Statement{Range: &api.RangeRead{Start: []byte("x"), End: []byte("y"), Delete: true}})
	return f.commitBesideOtherPartition(txn)
}

func commitAbsentDelete(f *fixture) (isCommitted bool) {
	txn := f.begin()
	return !f.isRefusedByDisk(txn, txn.commit(newRowDelete("absent")))
}

// remainingRecordCount is what exhaustBudget leaves of each budget before its commits.
const remainingRecordCount = 50

func (f *fixture) exhaustBudget(commit func(*fixture) bool) {
	budget := recordBudget{usedCount: maxBudgetedRecordCount - remainingRecordCount, endTime: time.Hour}
	f.resources.recordBudgets = recordBudgets{reads: budget, deletes: budget}
	for range remainingRecordCount {
		require.True(f, commit(f))
	}
}

func TestExhaustedDiskBoundsCommitsThatDeleteNoRow(t *testing.T) {
	for name, commit := range map[string]func(*fixture) bool{"read": commitRead, "empty range": commitEmptyRangeDelete, "absent key": commitAbsentDelete} {
		t.Run(name, func(t *testing.T) {
			f := newExhaustedFixture(t)
			f.exhaustBudget(commit)
			f.runRefusals(20*time.Second, func(f *fixture) { require.False(f, commit(f)) })
			require.LessOrEqual(t, f.countStoredOutcomes(), remainingRecordCount+15*refusalsPerSecond)

			f.startTerm()
			require.True(t, commit(f), "commit at a leader with space")
		})
	}
}

func TestDeletesOfRowsNeedNoRecordBudget(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b", "c", "z"} {
		f.requireState(f.begin().commit(newPut(key, "1")), committed)
	}
	f.replica.Replica = exhaustedReplica{f}
	f.exhaustBudget(commitRead)
	require.False(t, commitRead(f))
	require.True(t, commitEmptyRangeDelete(f), "readers have used up the budget of deletes")
	f.resources.recordBudgets.deletes.usedCount = maxBudgetedRecordCount
	require.False(t, commitAbsentDelete(f))

	f.requireState(f.begin().commit(newRowDelete("a")), committed)
	rangeDeleter := f.begin()
	rangeDeleter.execute(&api.Statement{Range: &api.RangeRead{Start: []byte("b"), End: []byte("d"), Delete: true}})
	require.True(t, f.commitBesideOtherPartition(rangeDeleter))
	var deletes []*api.Mutation
	for index := range 100 {
		deletes = append(deletes, newRowDelete(fmt.Sprint("absent", index)))
	}
	f.requireState(f.begin().commit(append(deletes, newRowDelete("z"))...), committed)
	for _, key := range []string{"a", "b", "c", "z"} {
		f.requireValue(key, "")
	}
}

func TestRecordBudgetIsRenewedAfterRetention(t *testing.T) {
	budget := recordBudget{usedCount: maxBudgetedRecordCount - 1, endTime: 10}
	require.True(t, budget.takeRecord(8, 10))
	require.False(t, budget.takeRecord(9, 10))
	require.True(t, budget.takeRecord(10, 10))
	require.Equal(t, recordBudget{usedCount: 1, endTime: 20}, budget)
}

// Expected to fail: the bound needs format version 5.
func TestKnownIssueCommitsWithoutWritesAreStoredWithoutBoundBeforeFormatVersion5(t *testing.T) {
	f := newExhaustedFixture(t)
	f.FormatVersion = uint32(format.TemporaryAborts) - 1
	f.exhaustBudget(commitRead)
	require.True(t, commitRead(f))
}
