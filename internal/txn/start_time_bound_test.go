package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestStartTimeBoundCoversOnlyCommitsFromTheFuture(t *testing.T) {
	f := newFixture(t)
	skewed, mistyped := f.begin(), f.begin()
	skewedID := api.NewTransactionID(f.GetWallTime()+int64(time.Hour), 1, 1)
	mistypedID := clusterTag.Mark(api.NewTransactionID(2*f.GetWallTime(), 1, 1))
	skewed.header.Id, mistyped.header.Id = skewedID[:], mistypedID[:]
	f.requireState(skewed.commit(newPut("a", "1")), committed)
	f.requireState(mistyped.forceOutcome(), aborted)
	for range 2 {
		if actual, expected := f.send(&api.Request{Body: &api.Request_Read{Read: &api.Read{}}}).Response.Timestamp, skewedID.StartTime()+1; actual != expected {
			t.Errorf("the bound is %d, expected %d", actual, expected)
		}
		// This flushes the outcomes.
		f.startTerm()
	}
}
