package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestOnlyLiveHoldersCountTowardCoordinatorQueryLimit(t *testing.T) {
	f := newFixture(t)
	var holders []*transaction
	for index := range 10 * maxCoordinatorQueryCount {
		holder, id := f.begin(), api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 2)
		holder.header.Id, holder.header.ExpiresWhenIdle = id[:], false
		holder.putRow(fmt.Sprint("a", index), "1")
		holders = append(holders, f.manager.transactionsByID[id])
	}
	f.advanceTime(coordinatorQueryInterval)

	f.manager.wounder.queryCoordinators(&transaction{}, holders)
	require.Len(t, f.PeerCalls, maxCoordinatorQueryCount)
	f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{}})
	require.Empty(t, f.PeerCalls, "queries after answers for live holders")

	f.manager.wounder.queryCoordinators(&transaction{}, holders)
	for len(f.PeerCalls) > 0 {
		require.Len(t, f.PeerCalls, maxCoordinatorQueryCount)
		f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: aborted}})
	}
	for index, holder := range holders {
		require.Equal(t, index < maxCoordinatorQueryCount, holder.state == stateOpen, "holder %d is open", index)
	}
}
