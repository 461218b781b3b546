package txn

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func TestEndedTransactionsAreForgottenDuringLastingBacklog(t *testing.T) {
	const sweepCount, maxEndedCount = 100, 8
	f := newFixture(t)
	// Each bulk turn runs one callback, so the oldest waits for two sweep intervals.
	scheduleCallback := func() { f.resources.Loop.Schedule(eventloop.ClassBulk, func() { f.Now += service.SweepInterval }) }
	scheduleCallback()
	scheduleCallback()
	for range sweepCount {
		scheduleCallback()
		f.resources.Loop.RunTurn()
		f.manager.ended.addID(api.TransactionID(f.begin().header.Id))
		f.manager.sweepTransactions()
	}
	if actual := f.manager.ended.countIDs(); actual > maxEndedCount {
		t.Errorf("the manager remembers %d ended transactions, expected at most %d", actual, maxEndedCount)
	}
}
