package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// beginIdleTransaction returns a transaction with a write and a timeout of a minute, whose client then pauses.
func (f *fixture) beginIdleTransaction() *testTransaction {
	idle := f.begin()
	idle.header.TimeoutMs, idle.header.ExpiresWhenIdle = api.ConvertToMilliseconds(time.Minute), true
	idle.putRow("a", "1")
	return idle
}

func TestPausedClientLearnsIdleExpiry(t *testing.T) {
	for _, hasSwitch := range []bool{false, true} {
		f := newFixture(t)
		idle := f.beginIdleTransaction()
		if f.advanceTime(3 * api.IdleTimeout); hasSwitch {
			f.switchLeader()
		}
		if openCount := f.manager.GetOpenCount(); openCount != 0 {
			t.Errorf("open count is %d, expected 0", openCount)
		}
		f.advanceTime(api.IdleTimeout)
		f.requireAbort(idle.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
	}
}

func TestAbortedTransactionOfVanishedClientIsDiscarded(t *testing.T) {
	for name, discard := range map[string]func(*fixture){
		"at its timeout": func(f *fixture) { f.advanceTime(time.Minute) },
		"if memory is short": func(f *fixture) {
			f.manager.AddMemoryBytes(f.manager.Settings.BufferBytes / 2)
			f.advanceTime(time.Second)
		},
	} {
		f := newFixture(t)
		f.beginIdleTransaction()
		f.advanceTime(2 * api.IdleTimeout)
		if discard(f); f.manager.ownBytes != 0 {
			t.Errorf("%s: contexts have %d bytes, expected 0", name, f.manager.ownBytes)
		}
	}
}

func TestAbortedTransactionsOfCrashedClientsAreBounded(t *testing.T) {
	f := newFixture(t)
	for range maxAbandonedAbortCount {
		crashed := f.begin()
		crashed.header.TimeoutMs, crashed.header.ExpiresWhenIdle = api.ConvertToMilliseconds(time.Minute), true
		crashed.readKey("b")
	}
	f.advanceTime(time.Second)
	latest := f.beginIdleTransaction()
	if f.advanceTime(2 * api.IdleTimeout); f.manager.transactions.Len() != maxAbandonedAbortCount {
		t.Errorf("%d contexts remain, expected %d", f.manager.transactions.Len(), maxAbandonedAbortCount)
	}
	f.requireAbort(latest.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestExpiriesAreLoggedInSteps(t *testing.T) {
	const transactionCount = 3 * maxLoggedExpiryCount
	for _, isExhausted := range []bool{false, true} {
		f := newFixture(t)
		if f.resources.Settings.Retention = time.Hour; isExhausted {
			f.replica.Replica = exhaustedReplica{f}
		}
		for number := range uint64(transactionCount) {
			f.beginInSession(number + 1).readKey("a")
		}
		firstIndex := f.Partition.State.AppliedIndex
		for f.Now < 2*api.IdleTimeout {
			previousIndex := f.Partition.State.AppliedIndex
			if f.advanceTime(100 * time.Millisecond); f.Partition.State.AppliedIndex-previousIndex > maxLoggedExpiryCount {
				t.Fatalf("a sweep logged %d entries, expected at most %d", f.Partition.State.AppliedIndex-previousIndex, maxLoggedExpiryCount)
			}
		}
		if entryCount := f.Partition.State.AppliedIndex - firstIndex; entryCount != transactionCount {
			t.Errorf("isExhausted = %t: logged %d entries, expected %d", isExhausted, entryCount, transactionCount)
		}
	}
}

func TestStatementAfterUnfencedReleaseLocksForOneLease(t *testing.T) {
	f := newFixture(t)
	refused := f.beginInSession(1)
	refused.submitRelease(false)
	f.advanceTime(time.Second)
	refused.putRow("a", "1")
	writer := f.begin()
	writer.header.TimeoutMs = refused.header.TimeoutMs
	write := writer.putRow("a", "2")
	f.advanceTime(2 * time.Second)
	f.requireError(write, api.ErrorCode_ERROR_CODE_UNSPECIFIED)
}

// Expected to fail: also without a session, a first statement that arrives after the unfenced release of a refused
// transaction must keep no lock.
func TestKnownIssueStatementAfterUnfencedReleaseLocksUntilExpiry(t *testing.T) {
	f := newFixture(t)
	refused := f.begin()
	refused.header.TimeoutMs, refused.header.ExpiresWhenIdle = api.ConvertToMilliseconds(time.Minute), true
	refused.submitRelease(false)
	f.advanceTime(time.Second)
	refused.putRow("a", "1")
	writer := f.begin()
	writer.header.TimeoutMs = refused.header.TimeoutMs
	write := writer.putRow("a", "2")
	f.advanceTime(api.IdleTimeout - time.Second)
	f.requireWaiting(write)
	f.advanceTime(2 * time.Second)
	f.requireError(write, api.ErrorCode_ERROR_CODE_UNSPECIFIED)
}

func TestExpiryOnExhaustedDiskSurvivesFailover(t *testing.T) {
	f := newFixture(t)
	f.resources.Settings.Retention, f.replica.Replica = time.Hour, exhaustedReplica{f}
	idle := f.beginInSession(1)
	idle.readKey("a")
	f.advanceTime(2 * api.IdleTimeout)
	f.startTerm()
	idle.header.Epoch, idle.header.Rebuild = 0, true
	f.requireAbort(idle.commit(newPut("a", "1")), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}
