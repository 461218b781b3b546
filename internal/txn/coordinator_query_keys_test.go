package txn

import (
	"fmt"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestHolderOfNextKeyIsQueriedAtOnce(t *testing.T) {
	f := newFixture(t)
	var puts []*api.Mutation
	for index := range 5 {
		holder, id := f.begin(), api.NewTransactionID(f.GetWallTime(), f.GetRandom(), 2)
		holder.header.Id = id[:]
		holder.putRow(fmt.Sprint("a", index), "1")
		puts = append(puts, newPut(fmt.Sprint("a", index), "2"))
	}
	f.advanceTime(service.RetryInterval)
	waiter := f.requireWaiting(f.begin().commit(puts...))
	f.advanceTime(2 * coordinatorQueryInterval)
	for range puts {
		f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: aborted}})
	}
	f.requireState(waiter, committed)
}
