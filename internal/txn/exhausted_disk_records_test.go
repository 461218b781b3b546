package txn

import (
	"testing"
	"time"
)

// knownIssueTransactionCount is the number of transactions that must all log at one instant.
const knownIssueTransactionCount = 10_000

// requireUnboundedRecords requires that each call of runTransaction logs an entry on an exhausted disk.
func requireUnboundedRecords(t *testing.T, runTransaction func(f *fixture)) {
	f := newFixture(t)
	f.replica.Replica, f.resources.Settings.Retention = exhaustedReplica{f}, 24*time.Hour
	for index := range knownIssueTransactionCount {
		previousIndex := f.Partition.State.AppliedIndex
		runTransaction(f)
		if f.Partition.State.AppliedIndex == previousIndex {
			t.Fatalf("transaction %d logged nothing, expected the known issue; once it is fixed, require the bound, and remove it from README.md", index)
		}
	}
}

// Expected to fail: an exhausted disk must bound the records of the transactions that it refuses.
func TestKnownIssueRefusedDetachedPaymentsLogWithoutBound(t *testing.T) {
	t.Run("statement marker", func(t *testing.T) {
		requireUnboundedRecords(t, func(f *fixture) { f.send(f.begin().newFirstDetachedStatement()) })
	})
	t.Run("abort", func(t *testing.T) {
		requireUnboundedRecords(t, func(f *fixture) {
			txn := f.begin()
			txn.commit(newPut("b", "1"))
			txn.forceOutcome()
		})
	})
}

// Expected to fail: an exhausted disk must bound the records of participants that free no space.
func TestKnownIssuePreparesWithoutWritesLogWithoutBound(t *testing.T) {
	requireUnboundedRecords(t, func(f *fixture) {
		txn := f.begin()
		f.requireResult(txn.readKey("a"), "")
		txn.sendCommit([]uint64{1, 2}, nil)
	})
}
