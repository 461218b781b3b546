package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

// A late statement has created the context, after the loss of this partition's prepare record.
func TestContextAfterLossDoesNotProveAbort(t *testing.T) {
	f := newFixture(t)
	f.partition.State.LostBefore = startTime
	late := f.begin()
	late.putRow("a", "1")
	query := f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{
		TransactionId: late.header.Id, Settle: true, Prepared: true, PrepareTimestamp: startTime - 1,
	}}})
	if !query.response.GetOutcome().IsLost() || f.manager.GetOpenCount() != 0 {
		t.Errorf("response is {%v} with %d open transactions, expected a lost outcome and none", query.response, f.manager.GetOpenCount())
	}
}
