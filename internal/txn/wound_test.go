package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// requireDelayedWound makes an older transaction wait for a younger holder of key.
func (f *fixture) requireDelayedWound(key string) {
	f.Helper()
	older, younger := f.begin(), f.begin()
	younger.putRow(key, "1")
	read := f.requireWaiting(older.readKey(key))
	f.advanceTime(woundDelay)
	f.requireResult(read, "")
}

func newEagerFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.requireDelayedWound("first")
	f.requireDelayedWound("second")
	return f
}

func (f *fixture) requireEagerWound(key string) {
	f.Helper()
	older, younger := f.begin(), f.begin()
	younger.putRow(key, "1")
	f.requireResult(older.readKey(key), "")
	f.requireAbort(younger.commit(), api.AbortCause_ABORT_CAUSE_CONFLICT)
}

func TestRepeatedWoundsRemoveDelayForOnePeriod(t *testing.T) {
	f := newEagerFixture(t)
	f.requireEagerWound("a")
	f.advanceTime(eagerWoundDuration)
	f.requireDelayedWound("b")
	f.requireEagerWound("c")
}

func TestIsolatedWoundsKeepDelay(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b", "c"} {
		f.advanceTime(2 * eagerWoundDuration)
		f.requireDelayedWound(key)
	}
	f.requireDelayedWound("d")
}

func TestEagerWoundSparesOlderHolder(t *testing.T) {
	f := newEagerFixture(t)
	older := f.begin()
	older.putRow("a", "1")
	read := f.requireWaiting(f.begin().readKey("a"))
	f.requireState(older.commit(), committed)
	f.requireResult(read, "1")
}

func TestSwitchRestoresWoundDelay(t *testing.T) {
	f := newEagerFixture(t)
	f.switchLeader()
	f.requireDelayedWound("a")
}

func TestEagerWoundForcesOutcomeOfHolderOncePrepared(t *testing.T) {
	f := newEagerFixture(t)
	older, younger := f.begin(), f.begin()
	younger.submitCommit([]uint64{1, 2}, newPut("a", "1"))
	read := f.requireWaiting(older.readKey("a"))
	if len(f.PeerCalls) != 1 || !f.PeerCalls[0].Request.GetStatus().GetSettle() || !f.PeerCalls[0].Request.GetStatus().GetConflict() {
		t.Fatalf("calls to other partitions are %v, expected one status query with settle and conflict", f.PeerCalls)
	}
	f.AnswerPeerCalls(&api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONFLICT)})
	f.requireResult(read, "")
}

func TestWoundFromAnotherPartitionIsConflict(t *testing.T) {
	f := newFixture(t)
	newWound := func(txn *testTransaction) *api.Request {
		return &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: txn.header.Id, Settle: true, Conflict: true}}}
	}
	unprepared, preparedAtCoordinator := f.begin(), f.begin()
	f.send(newWound(unprepared))
	f.requireAbort(unprepared.commit(newPut("a", "1")), api.AbortCause_ABORT_CAUSE_CONFLICT)

	preparedAtCoordinator.prepare(newPut("a", "1"))
	f.send(newWound(preparedAtCoordinator))
	if len(f.PeerCalls) != 1 || !f.PeerCalls[0].Request.GetStatus().GetConflict() {
		t.Errorf("calls to other partitions are %v, expected one status query with conflict", f.PeerCalls)
	}
}

func TestRenewedVictimLearnsCauseOfAbort(t *testing.T) {
	f := newFixture(t)
	older, victim := f.begin(), f.begin()
	victim.header.TimeoutMs, victim.header.ExpiresWhenIdle = uint32(time.Hour.Milliseconds()), true
	victim.putRow("a", "1")
	older.putRow("a", "2")
	for range 4 {
		f.advanceTime(api.IdleTimeout / 2)
		f.send(&api.Request{Body: &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{TransactionIds: [][]byte{victim.header.Id}}}})
	}
	f.requireAbort(victim.readKey("a"), api.AbortCause_ABORT_CAUSE_CONFLICT)
}
