package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const testSessionID = 7

// beginInSession returns a transaction with idle expiry and number, whose timeout is an hour.
func (f *fixture) beginInSession(number uint64) *testTransaction {
	f.resources.Settings.Retention = time.Hour
	txn := f.begin()
	txn.header.TimeoutMs, txn.header.ExpiresWhenIdle = uint32(time.Hour.Milliseconds()), true
	txn.header.SessionId, txn.header.SessionNumber = testSessionID, number
	return txn
}

// renewFor advances the time by duration, and renews the transaction with number until its end.
func (f *fixture) renewFor(duration time.Duration, number uint64) {
	for end := f.Now + duration; f.Now < end; {
		f.advanceTime(min(end-f.Now, service.SweepInterval))
		f.resources.Leases.RenewLease(&api.RenewLease{SessionId: testSessionID, Sequence: uint64(f.Now), RangeBounds: []uint64{number, 1}}, "", f.Now)
	}
}

func TestOnlyRenewedTransactionOutlastsIdleTimeout(t *testing.T) {
	f := newFixture(t)
	renewed, omitted := f.beginInSession(1), f.beginInSession(2)
	renewed.putRow("a", "1")
	omitted.putRow("b", "1")
	f.renewFor(2*api.IdleTimeout, 1)
	f.requireState(renewed.commit(), committed)
	f.requireAbort(omitted.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestSilentHolderIsAbortedOnlyForWaiterAndWithIdleExpiry(t *testing.T) {
	for _, testCase := range []struct {
		hasWaiter, expiresWhenIdle, hasSession bool
		expected                               api.TransactionState
	}{{true, true, true, aborted}, {false, true, true, committed}, {true, false, true, committed}, {true, true, false, committed}} {
		f := newFixture(t)
		holder := f.beginInSession(1)
		if holder.header.ExpiresWhenIdle = testCase.expiresWhenIdle; !testCase.hasSession {
			holder.header.SessionId = 0
		}
		holder.putRow("a", "1")
		if f.Now++; testCase.hasWaiter {
			f.beginInSession(2).putRow("a", "2")
		}
		f.renewFor(api.LeaseTimeout+2*service.RetryInterval, 2)
		f.requireState(holder.commit(), testCase.expected)
	}
}

func TestRenewedTransactionKeepsItsAbortCause(t *testing.T) {
	f := newFixture(t)
	txn := f.beginInSession(1)
	txn.header.TimeoutMs = 1000
	txn.putRow("a", "1")
	f.renewFor(3*api.IdleTimeout, 1)
	f.requireAbort(txn.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestUnreadCommitOfRenewedTransactionIsAbortedOnlyForConflictOrClient(t *testing.T) {
	for _, testCase := range []struct {
		isPrepared, isConflict bool
		renewedNumber          uint64
		expected               api.TransactionState
	}{{true, false, 1, prepared}, {true, true, 1, aborted}, {false, false, 1, aborted}, {true, false, 2, aborted}} {
		for _, hasContext := range []bool{false, true} {
			f := newFixture(t)
			txn := f.beginInSession(1)
			if hasContext {
				txn.putRow("a", "1")
			}
			f.renewFor(service.AbandonedDelay, testCase.renewedNumber)
			f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{
				TransactionId: txn.header.Id, Settle: true, Prepared: testCase.isPrepared, Conflict: testCase.isConflict, SessionId: testSessionID, SessionNumber: 1,
			}}})
			f.requireState(txn.sendCommit([]uint64{1, 2}, nil), testCase.expected)
		}
	}
}

func TestNewLeaderForcesOutcomeOfSilentSession(t *testing.T) {
	f := newFixture(t)
	f.beginInSession(1).prepare(newPut("a", "1"))
	f.startTerm()
	f.beginInSession(2).putRow("a", "2")
	f.advanceTime(api.LeaseTimeout - service.RetryInterval)
	for _, query := range f.takeStatusQueries() {
		require.False(t, query.Request.GetStatus().Settle)
	}
	f.advanceTime(2 * service.RetryInterval)
	queries := f.takeStatusQueries()
	status := queries[len(queries)-1].Request.GetStatus()
	require.True(t, status.Settle)
	require.EqualValues(t, testSessionID, status.SessionId)
}
