package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// A late statement has created the transaction, after the loss of this partition's prepare record.
func TestContextAfterLossDoesNotProveAbort(t *testing.T) {
	f := newFixture(t)
	f.Partition.State.LostBefore = servicetest.StartTime
	late := f.begin()
	late.putRow("a", "1")
	query := f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{
		TransactionId: late.header.Id, Settle: true, Prepared: true, PrepareTimestamp: servicetest.StartTime - 1,
	}}})
	if !query.Response.GetOutcome().IsLost() || f.manager.GetOpenCount() != 0 {
		t.Errorf("response is {%v} with %d open transactions, expected a lost outcome and none", query.Response, f.manager.GetOpenCount())
	}
}
