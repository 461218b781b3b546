package commit

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// beginListedReader returns a transaction that has only read partition 1, and its ID from a listing of node 1.
func beginListedReader(s *sim.Script) (*client.Txn, client.TransactionID) {
	reader := s.Store.Begin()
	s.RequireValue(reader, sim.FirstKey, "")
	listing, err := s.CallNode(1, &api.Request{PartitionId: 1, Body: &api.Request_ListTransactions{ListTransactions: &api.ListTransactions{}}})
	s.Require(len(listing.GetTransactions()) == 1, "the listing returned %v, %v, expected one transaction", listing, err)
	return reader, client.TransactionID(listing.Transactions[0].Id)
}

func TestListedReadOnlyCommitIsReportedAsCommittedAfterFailover(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		reader, id := beginListedReader(s)
		s.RequireSuccess("commit", reader.Commit(s.NewContext()))
		s.RequireStatus(id, client.StatusCommitted)

		reader, id = beginListedReader(s)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.RequireSuccess("commit after the failover", reader.Commit(s.NewContext()))
		s.RequireStatus(id, client.StatusCommitted)
	})
}
