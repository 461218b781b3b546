package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
)

// refusalsPerSecond is the rate of runRefusals.
const refusalsPerSecond = 100

func newExhaustedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.replica.Replica, f.resources.Settings.Retention = exhaustedReplica{f}, 24*time.Hour
	return f
}

// runRefusals calls runTransaction refusalsPerSecond times in each second of duration.
func (f *fixture) runRefusals(duration time.Duration, runTransaction func(f *fixture)) {
	for range duration / time.Second {
		for range refusalsPerSecond {
			runTransaction(f)
		}
		f.advanceTime(time.Second)
	}
}

func runRefusedCommit(f *fixture) {
	txn := f.begin()
	require.True(f, txn.commit(newPut("b", "1")).Response.GetError().GetDiskFull())
	f.requireState(txn.forceOutcome(), aborted)
}

func (f *fixture) countStoredOutcomes() (count int) {
	f.Store.Flush()
	iterator := f.engine.NewIterator(storage.MakeRecordSpan(1))
	defer iterator.Close()
	for iterator.Next() {
		if storage.IsOutcomeKey(iterator.Key()) {
			for range storage.DecodeOutcomes(iterator.Key(), iterator.Value()) {
				count++
			}
		}
	}
	return count
}

func TestExhaustedDiskBoundsOutcomesOfRefusedTransactions(t *testing.T) {
	for name, runTransaction := range map[string]func(*fixture){
		"refused commit":   runRefusedCommit,
		"statement marker": func(f *fixture) { f.requireResult(f.send(f.begin().newFirstDetachedStatement()), "") },
		"prepare beside a refusing participant": func(f *fixture) {
			txn := f.begin()
			f.requireResult(txn.readKey("a"), "")
			txn.prepare()
			outcome := api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_SETTLED)
			outcome.AbortReceipt = resolver.ComputeAbortReceipt(api.TransactionID(txn.header.Id), 2)
			txn.sendFinish(outcome)
			f.requireState(txn.forceOutcome(), aborted)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newExhaustedFixture(t)
			f.runRefusals(time.Minute, runTransaction)
			require.LessOrEqual(t, f.countStoredOutcomes(), 15*refusalsPerSecond)
		})
	}
}

func TestAbortFenceKeepsOutcomes(t *testing.T) {
	f := newExhaustedFixture(t)
	refused, deleter, detached, open := f.begin(), f.begin(), f.begin(), f.begin()
	f.requireState(refused.forceOutcome(), aborted)
	f.requireState(deleter.commit(newDeletes("c", deletedKeyBytes)...), committed)
	firstStatement := detached.newFirstDetachedStatement()
	f.requireResult(f.send(firstStatement), "")
	open.header.TimeoutMs = api.ConvertToMilliseconds(time.Minute)
	open.readKey("d")
	f.runRefusals(20*time.Second, runRefusedCommit)
	require.Nil(t, f.Partition.Outcomes.Get(api.TransactionID(refused.header.Id)))
	f.requireState(open.commit(newDeletes("d", deletedKeyBytes)...), committed)

	// The next leader has space.
	f.startTerm()
	f.requireState(deleter.forceOutcome(), committed)
	f.requireAbort(f.send(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: refused.header.Id}}}), api.AbortCause_ABORT_CAUSE_SETTLED)
	f.requireState(f.send(firstStatement), aborted)
	f.requireAbort(refused.commit(newPut("b", "1")), api.AbortCause_ABORT_CAUSE_OVERLOADED)
	f.requireValue("b", "")
	f.requireState(f.begin().commit(newPut("b", "2")), committed)
}

func TestTemporaryAbortIsPurgedWithOtherOutcomes(t *testing.T) {
	f := newExhaustedFixture(t)
	runRefusedCommit(f)
	f.ApplyCommand(&logpb.Command{Body: &logpb.Command_PurgeOutcomes{PurgeOutcomes: f.GetWallTime() + 1}})
	require.Zero(t, f.countStoredOutcomes())
}

// Expected to fail: the bound needs format version 5.
func TestKnownIssueRefusalsAreStoredWithoutBoundBeforeFormatVersion5(t *testing.T) {
	f := newExhaustedFixture(t)
	f.FormatVersion = uint32(format.TemporaryAborts) - 1
	f.runRefusals(20*time.Second, runRefusedCommit)
	require.Equal(t, 20*refusalsPerSecond, f.countStoredOutcomes())
}

// Expected to fail: a transaction that a failover has lost must be rebuilt, whatever others were refused since it began.
func TestKnownIssueAbortFenceRefusesRebuild(t *testing.T) {
	rebuildAfter := func(runTransaction func(*fixture)) api.TransactionState {
		f := newExhaustedFixture(t)
		open := f.begin()
		open.header.TimeoutMs = api.ConvertToMilliseconds(time.Minute)
		open.readKey("d")
		f.runRefusals(20*time.Second, runTransaction)
		// The next leader has space.
		f.startTerm()
		open.header.Epoch, open.header.Rebuild = 0, true
		return open.commit(newPut("d", "1")).Response.GetOutcome().GetState()
	}
	require.Equal(t, committed, rebuildAfter(func(*fixture) {}))
	require.Equal(t, aborted, rebuildAfter(runRefusedCommit), "expected the known issue; once it is fixed, require the commit, and remove it from README.md")
}
