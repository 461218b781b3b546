package txn

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport/inputlag"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// laggingCall arrives on a connection with its own Meter.
type laggingCall struct {
	*servicetest.Call
	inputLag *inputlag.Meter
}

func (c laggingCall) GetInputLag() *inputlag.Meter { return c.inputLag }

// newPausedFixture returns a node that has stopped reading some connection, and a transaction with
// idle expiry whose connection is unknown, as after a handoff.
func newPausedFixture(t *testing.T) (*fixture, *testTransaction) {
	f := newFixture(t)
	f.resources.Settings.Retention = time.Hour
	f.manager.clients.nodeInputLag = inputlag.NewMeter(f.resources.Loop.ReadClock)
	f.manager.clients.nodeInputLag.BeginPause()
	txn := f.begin()
	txn.header.TimeoutMs, txn.header.ExpiresWhenIdle = uint32(time.Hour.Milliseconds()), true
	txn.putRow("a", "1")
	return f, txn
}

// renewOnNewConnection returns the Meter of that connection.
func (f *fixture) renewOnNewConnection(txn *testTransaction) *inputlag.Meter {
	call := laggingCall{&servicetest.Call{}, inputlag.NewMeter(f.resources.Loop.ReadClock)}
	f.manager.handleKeepAlive(call, &api.KeepAlive{TransactionIds: [][]byte{txn.header.Id}})
	return call.inputLag
}

func TestTransactionSurvivesWhileItsConnectionIsPaused(t *testing.T) {
	f, txn := newPausedFixture(t)
	f.renewOnNewConnection(txn).BeginPause()
	f.advanceTime(2 * maxNodeInputLag)
	f.requireState(txn.commit(), committed)
}

func TestIdleTransactionExpiresOnceItsConnectionIsRead(t *testing.T) {
	f, txn := newPausedFixture(t)
	inputLag := f.renewOnNewConnection(txn)
	inputLag.BeginPause()
	f.advanceTime(api.IdleTimeout)
	inputLag.EndPause()
	f.advanceTime(maxLaggingIdleDuration + 2*service.SweepInterval)
	f.requireState(txn.commit(), aborted)
}

func TestPauseOfOtherConnectionsRetainsNoLocks(t *testing.T) {
	f, txn := newPausedFixture(t)
	f.renewOnNewConnection(txn)
	f.advanceTime(api.IdleTimeout + 2*service.SweepInterval)
	f.requireState(txn.commit(), aborted)
}

func TestTransactionOfUnknownConnectionSurvivesBoundedLag(t *testing.T) {
	f, txn := newPausedFixture(t)
	f.advanceTime(maxNodeInputLag - time.Second)
	f.requireState(txn.commit(), committed)

	f, txn = newPausedFixture(t)
	f.advanceTime(maxNodeInputLag + 2*service.SweepInterval)
	f.requireState(txn.commit(), aborted)
}

func TestUnreadCommitIsAbortedOnlyForConflictOrClient(t *testing.T) {
	for _, testCase := range []struct {
		isPrepared, isConflict bool
		expected               api.TransactionState
	}{{true, false, prepared}, {true, true, aborted}, {false, false, aborted}} {
		f, started := newPausedFixture(t)
		f.advanceTime(service.AbandonedDelay)
		for _, txn := range []*testTransaction{started, f.begin()} {
			status := &api.Status{TransactionId: txn.header.Id, Settle: true, Prepared: testCase.isPrepared, Conflict: testCase.isConflict}
			f.send(&api.Request{Body: &api.Request_Status{Status: status}})
			f.requireState(txn.sendCommit([]uint64{1, 2}, nil), testCase.expected)
		}
	}
}

func TestCommitOfLaggingClientIsAbortedAfterIdleTimeout(t *testing.T) {
	f, txn := newPausedFixture(t)
	txn.prepare()
	hasForcingQuery := func() bool {
		return slices.ContainsFunc(f.PeerCalls, func(call servicetest.PeerCall) bool { return call.Request.GetStatus().GetSettle() })
	}
	f.advanceTime(api.IdleTimeout - service.SweepInterval)
	require.False(t, hasForcingQuery(), "a forcing query before the idle timeout")
	f.advanceTime(3 * service.SweepInterval)
	require.True(t, hasForcingQuery(), "a forcing query after the idle timeout")
}
