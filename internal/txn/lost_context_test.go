package txn

import (
	"testing"
	"time"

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

// A node of format version 3 sends no loss count, and its timestamp follows the loss if its clock is ahead.
func TestQueryWithoutLossCountDoesNotProveAbort(t *testing.T) {
	f := newFixture(t)
	f.Partition.State.LostBefore = servicetest.StartTime - 1
	f.Partition.State.Partition.Generation = api.GenerationsPerUnsafeRecovery
	query := f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{
		TransactionId: f.begin().header.Id, Settle: true, Prepared: true, PrepareTimestamp: servicetest.StartTime + int64(time.Hour),
	}}})
	if !query.Response.GetOutcome().IsLost() {
		t.Errorf("response is {%v}, expected a lost outcome", query.Response)
	}
}
