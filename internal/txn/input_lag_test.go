package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// advanceTimeWithBacklog is advanceTime on a node whose readers keep pausing.
func (f *fixture) advanceTimeWithBacklog(duration time.Duration) {
	for range duration / retryInterval {
		f.resources.InputLag.RecordBacklog(f.now)
		f.advanceTime(retryInterval)
	}
}

func (f *fixture) beginWithIdleExpiry() *transaction {
	txn := f.begin()
	txn.header.TimeoutMs, txn.header.ExpiresWhenIdle = uint32(time.Hour.Milliseconds()), true
	txn.putRow("a", "1")
	return txn
}

func TestTransactionSurvivesWhileItsRenewalsAreUnread(t *testing.T) {
	f := newFixture(t)
	txn := f.beginWithIdleExpiry()
	f.advanceTimeWithBacklog(3 * api.IdleTimeout)
	f.requireState(txn.commit(), committed)
}

func TestIdleTransactionExpiresAfterInputLag(t *testing.T) {
	for lag, idleDuration := range map[time.Duration]time.Duration{api.IdleTimeout: api.IdleTimeout + minInputLag, maxInputLag + api.IdleTimeout: 0} {
		f := newFixture(t)
		f.resources.Settings.Retention = time.Hour
		txn := f.beginWithIdleExpiry()
		f.advanceTimeWithBacklog(lag)
		f.advanceTime(idleDuration + 2*sweepInterval)
		f.requireError(txn.commit(), api.ErrorCode_ERROR_CODE_CONTEXT_LOST)
	}
}

func TestUnreadCommitIsSettledOnlyForConflict(t *testing.T) {
	for isConflict, expected := range map[bool]api.TransactionState{false: prepared, true: aborted} {
		f := newFixture(t)
		txn := f.beginWithIdleExpiry()
		f.advanceTimeWithBacklog(abandonedDelay)
		f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: txn.header.Id, Settle: true, Prepared: true, Conflict: isConflict}}})
		f.requireState(txn.sendCommit([]uint64{1, 2}, nil), expected)
	}
}
