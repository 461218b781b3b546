package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

func TestRollbackEndsStatementThatItOvertakes(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.header.Sequence++
	var queued *servicetest.Call
	f.resources.Loop.Schedule(eventloop.ClassNew, func() {
		queued = f.submit(&api.Request{Body: &api.Request_Statement{Statement: &api.Statement{Header: txn.header, Mutations: []*api.Mutation{newPut("a", "1")}}}})
	})
	f.submit(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: txn.header.Id, Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK)}}})
	for range 3 {
		f.Now += service.SweepInterval
		f.manager.sweepTransactions()
	}
	f.resources.Loop.RunTurn()
	f.requireAbort(queued, api.AbortCause_ABORT_CAUSE_ROLLBACK)
}
