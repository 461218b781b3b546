package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/lease"
)

// setRoundTrip records enough samples for the estimate of sessionID to be roundTrip.
func (f *fixture) setRoundTrip(sessionID uint64, roundTrip time.Duration) {
	for number := range uint64(8) {
		f.resources.Leases.RoundTrips.RecordDelay(lease.Key{SessionID: sessionID, Number: number + 1}, roundTrip, true, f.Now)
	}
}

func TestRangeWaiterSurvivesRiseOfItsRoundTripDuringPreemption(t *testing.T) {
	const holderSessionID = testSessionID + 1
	f := newFixture(t)
	holder, scanner := f.beginInSession(1), f.beginInSession(1)
	holder.header.SessionId = holderSessionID
	holder.putRow("a", "1")
	f.setRoundTrip(holderSessionID, time.Second)
	// The estimate rises during the visit of the holders, as if by another event loop.
	abort := f.manager.wounder.abort
	f.manager.wounder.abort = func(c *transaction, cause api.AbortCause) {
		f.setRoundTrip(testSessionID, time.Second)
		abort(c, cause)
	}
	other := f.begin()
	other.header.Priority = holder.header.Priority
	other.putRow("b", "1")
	scan := f.requireWaiting(scanner.execute(&api.Statement{Range: &api.RangeRead{}}))
	f.advanceTime(woundDelay)
	f.requireAbort(holder.commit(), api.AbortCause_ABORT_CAUSE_CONFLICT)
	f.requireWaiting(scan)
}
