package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func (t *testTransaction) commitReadOnly() {
	t.Helper()
	t.header.Sequence++
	t.requireState(t.send(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{Header: t.header, ReadOnly: true}}}), committed)
}

func TestListedReadOnlyTransactionRecordsItsCommit(t *testing.T) {
	for _, hasSwitch := range []bool{false, true} {
		f := newFixture(t)
		reader := f.begin()
		reader.readKey("a")
		if hasSwitch {
			chunk, _ := f.manager.ExportChunk(nil)
			f.logChunk(chunk)
		}
		f.send(&api.Request{Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}})
		if hasSwitch {
			f.switchLeader()
		}
		reader.commitReadOnly()
		f.requireState(reader.forceOutcome(), committed)
	}
}

func TestUnlistedReadOnlyTransactionLeavesNeitherEntryNorID(t *testing.T) {
	f := newFixture(t)
	reader := f.begin()
	reader.readKey("a")
	f.advanceTime(slowDuration)
	expectedIndex := f.Partition.State.AppliedIndex
	if reader.commitReadOnly(); f.Partition.State.AppliedIndex != expectedIndex {
		t.Errorf("applied index is %d, expected %d", f.Partition.State.AppliedIndex, expectedIndex)
	}
	if slow := f.resources.slowLog.listLatest(1, f.Now); len(slow) != 1 || api.TransactionID(slow[0].Id) != (api.TransactionID{}) {
		t.Errorf("slow transactions are %v, expected one with the zero ID", slow)
	}
}
