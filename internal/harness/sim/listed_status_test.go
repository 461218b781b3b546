package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
)

// beginListedReader returns a transaction that has only read partition 1, and its ID from a listing of node 1.
func (s *script) beginListedReader() (*client.Txn, client.TransactionID) {
	reader := s.store.Begin()
	s.requireValue(reader, firstKey, "")
	listing, err := s.callNode(1, &api.Request{PartitionId: 1, Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}})
	s.require(len(listing.GetTransactions()) == 1, "the listing returned %v, %v, expected one transaction", listing, err)
	return reader, client.TransactionID(listing.Transactions[0].Id)
}

// Expected to fail: the status must be committed, as it is without the failover.
func TestKnownIssueListedReadOnlyCommitIsReportedAsAbortedAfterFailover(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		reader, id := s.beginListedReader()
		s.requireSuccess("commit", reader.Commit(s.newContext()))
		s.requireStatus(id, client.StatusCommitted)

		reader, id = s.beginListedReader()
		s.getMachine(1).crashProcess(crashKill)
		s.requireSuccess("commit after the failover", reader.Commit(s.newContext()))
		status, err := s.store.GetStatus(s.newContext(), id)
		s.requireSuccess("get the status", err)
		s.expectKnownIssue(status == client.StatusAborted, status)
	})
}
