package txn

import (
	"fmt"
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

// beginAfterTransit starts a transaction whose first request arrives transitTime after it was sent, and locks key.
func (f *fixture) beginAfterTransit(number uint64, transitTime time.Duration, key string) *testTransaction {
	txn := f.beginInSession(number)
	txn.header.AgeUs = 1
	f.advanceTime(transitTime)
	txn.putRow(key, "1")
	txn.header.AgeUs, txn.header.Started = 0, true
	return txn
}

func TestPromptFirstRequestEndsPreemptionAfterLeaderPause(t *testing.T) {
	const lateCount, leaderPause, applicationPause = 12, time.Second, 600 * time.Millisecond
	for _, clockLag := range []time.Duration{0, 100 * time.Millisecond} {
		f := newFixture(t)
		var late []*testTransaction
		for number := range uint64(lateCount) {
			late = append(late, f.beginInSession(number+1))
		}
		f.advanceTime(leaderPause)
		for index, txn := range late {
			txn.header.AgeUs = 1
			txn.putRow(fmt.Sprint("late", index), "1")
			txn.header.AgeUs, txn.header.Started = 0, true
		}
		f.advanceTime(applicationPause)
		for _, txn := range late[:lateCount/2] {
			f.requireState(txn.commit(), committed)
		}
		holder := f.beginAfterTransit(lateCount+1, clockLag, "a")
		// The remaining late transactions must not restore the estimate.
		for _, txn := range late[lateCount/2:] {
			f.requireState(txn.commit(), committed)
		}
		waiter := f.requireWaiting(f.begin().readKey("a"))
		f.renewFor(applicationPause, lateCount+1)
		f.requireState(holder.commit(), committed)
		f.requireResult(waiter, "1")
	}
}

// A link can be slow only towards the client, which the delays of its committed outcomes show.
func TestPromptFirstRequestKeepsMeasuredRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.setRoundTrip(testSessionID, time.Second)
	holder := f.beginAfterTransit(9, 0, "a")
	f.requireResult(f.begin().readKey("a"), "")
	f.requireAbort(holder.commit(), api.AbortCause_ABORT_CAUSE_CONFLICT)
}
