package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestOutcomesOfLargeCommitsAreLoggedInTurn(t *testing.T) {
	f := newFixture(t)
	f.resources.Settings.SpillBytes = 1 << 20
	var transactions []*testTransaction
	for index, writeCount := range []int{minPacedWriteCount, minPacedWriteCount, 1} {
		var writes []*api.Mutation
		for row := range writeCount {
			writes = append(writes, newPut(fmt.Sprint(index, "/", row), "1"))
		}
		transactions = append(transactions, f.begin())
		transactions[index].prepare(writes...)
	}
	outcome := &api.Outcome{State: committed, Timestamp: f.Partition.State.Clock, Participants: []uint64{1, 2}}
	for _, txn := range transactions {
		f.send(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: txn.header.Id, Outcome: outcome}}})
	}
	require.Nil(t, transactions[2].getTransaction())
	f.advanceTime(minPacedWriteCount*pacedWriteInterval - 1)
	require.Nil(t, transactions[0].getTransaction())
	require.True(t, transactions[1].getTransaction().IsPrepared())
	f.advanceTime(1)
	require.Nil(t, transactions[1].getTransaction())
}
