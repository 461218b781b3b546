package txn

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
	"github.com/handoffdb/handoffdb/internal/txn/snapshot"
)

// largeValue exceeds the fixture's SpillBytes.
var largeValue = strings.Repeat("v", 2<<10)

func TestResentCommitAppliesOnce(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	f.requireState(txn.commit(newAdd("a", 5)), committed)
	f.startTerm()
	f.requireState(txn.commit(newAdd("a", 5)), committed)
	f.requireValue("a", "5")
}

func TestTransactionWithAbortRecordCannotCommit(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	f.requireAbort(txn.forceOutcome(), api.AbortCause_ABORT_CAUSE_SETTLED)
	f.startTerm()
	f.requireAbort(txn.commit(newPut("a", "1")), api.AbortCause_ABORT_CAUSE_SETTLED)
}

func TestStaleSequenceIsRefused(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.putRow("a", "1")
	txn.putRow("a", "2")
	txn.header.Sequence = 0
	f.requireError(txn.putRow("a", "1"), api.ErrorCode_ERROR_CODE_INVALID)
	txn.header.Sequence = 2
	f.requireResult(txn.readKey("a"), "2")
}

func TestDeadlockAbortsYoungerTransaction(t *testing.T) {
	f := newFixture(t)
	older, younger := f.begin(), f.begin()
	older.readKey("a")
	younger.readKey("a")
	youngerPut, olderPut := f.requireWaiting(younger.putRow("a", "2")), f.requireWaiting(older.putRow("a", "1"))
	f.advanceTime(woundDelay)
	f.requireAbort(youngerPut, api.AbortCause_ABORT_CAUSE_CONFLICT)
	if olderPut.Response.GetResult() == nil {
		t.Fatalf("the older transaction got {%v}, expected a result", olderPut.Response)
	}
}

func TestExpiredTransactionReleasesLocks(t *testing.T) {
	f := newFixture(t)
	orphan, waiter := f.begin(), f.begin()
	orphan.putRow("a", "1")
	f.advanceTime(4 * time.Second)
	f.switchLeader()
	read := f.requireWaiting(waiter.readKey("a"))
	f.advanceTime(time.Second + service.SweepInterval)
	f.requireResult(read, "")
	f.requireAbort(orphan.commit(), api.AbortCause_ABORT_CAUSE_TIMEOUT)
}

func TestEscalatedLocksCoverAllReads(t *testing.T) {
	f := newFixture(t)
	reader := f.begin()
	for index := range 40 {
		reader.readKey(fmt.Sprintf("key%02d", index))
	}
	f.switchLeader()
	f.requireWaiting(f.begin().putRow("key07", "1"))
	f.requireState(f.begin().commit(newPut("other", "1")), committed)
}

func TestCreditsCommuteAndBlockDebitsAndReads(t *testing.T) {
	f := newFixture(t)
	first, second := f.begin(), f.begin()
	first.prepare(newAdd("a", 1))
	timestamp := second.prepare(newAdd("a", 2))
	f.startTerm()
	debit := newAdd("a", -3)
	debit.Floor = new(int64(0))
	debitCall, read := f.requireWaiting(f.begin().commit(debit)), f.requireWaiting(f.send(newRead("a", 0, 0)))
	second.finishCommitted(timestamp)
	f.requireWaiting(read)
	first.finishCommitted(timestamp)
	f.requireResult(read, "3")
	f.requireState(debitCall, committed)
	f.requireAbort(f.begin().commit(debit), api.AbortCause_ABORT_CAUSE_CONDITION_FAILED)
}

func TestAddRejectsOverflowAndText(t *testing.T) {
	for _, value := range []string{fmt.Sprint(math.MaxInt64), "text"} {
		f := newFixture(t)
		f.begin().commit(newPut("a", value))
		f.requireAbort(f.begin().commit(newAdd("a", 1)), api.AbortCause_ABORT_CAUSE_INVALID_ADD)
	}
}

func TestAddsCannotExceedLogEntryLimit(t *testing.T) {
	f := newFixture(t)
	value := "1" + strings.Repeat(" ", api.MaxValueBytes/2)
	var debits []*api.Mutation
	for index := range 2 * api.MaxPeerMessageBytes / api.MaxValueBytes {
		f.begin().commit(newPut(fmt.Sprint(index), value))
		debits = append(debits, newAdd(fmt.Sprint(index), -1))
	}
	f.requireAbort(f.begin().commit(debits...), api.AbortCause_ABORT_CAUSE_INVALID_ADD)
}

func TestCoordinatorResolvesPreparedTransaction(t *testing.T) {
	for peerState, expected := range map[api.TransactionState]api.TransactionState{prepared: committed, aborted: aborted, expired: aborted} {
		f := newFixture(t)
		txn := f.begin()
		timestamp := txn.prepare(newPut("a", "1"))
		status := f.requireWaiting(txn.forceOutcome())
		f.AnswerPeerCalls(&api.Response{Outcome: &api.Outcome{State: peerState, Timestamp: timestamp + 7, Participants: []uint64{1, 2}}})
		if outcome := f.requireState(status, expected); expected == committed && outcome.Timestamp != timestamp+7 {
			t.Errorf("commit timestamp is %d, expected %d", outcome.Timestamp, timestamp+7)
		}
	}
}

func TestImpossibleFinishIsRefused(t *testing.T) {
	for name, outcome := range map[string]*api.Outcome{
		"no timestamp":             {State: committed, Participants: []uint64{1, 2}},
		"timestamp before prepare": {State: committed, Timestamp: 1, Participants: []uint64{1, 2}},
		"timestamp overflow":       {State: committed, Timestamp: math.MaxInt64, Participants: []uint64{1, 2}},
		"missing participant":      {State: committed, Timestamp: 2 * servicetest.StartTime, Participants: []uint64{1}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			txn := f.begin()
			txn.putRow("a", largeValue)
			timestamp := txn.prepare()
			f.requireError(txn.sendFinish(outcome), api.ErrorCode_ERROR_CODE_INVALID)
			txn.finishCommitted(timestamp)
			f.startTerm()
			f.requireValue("a", largeValue)
		})
	}
}

func TestSnapshotWaitsForEarlierPrepares(t *testing.T) {
	f := newFixture(t)
	earlier, later := f.begin(), f.begin()
	timestamp := earlier.prepare(newAdd("a", 1))
	pin := f.requireWaiting(f.send(newPin(1)))
	laterTimestamp := later.prepare(newAdd("a", 2))
	earlier.finishCommitted(timestamp)
	read := f.requireWaiting(f.send(newRead("a", 1, pin.Response.GetTimestamp())))
	later.finishCommitted(laterTimestamp + 1)
	f.requireResult(read, "1")
	f.advanceTime(6 * time.Second)
	f.requireError(f.send(read.Request), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
}

func TestFutureSnapshotReadLeavesSnapshotsUsable(t *testing.T) {
	f := newFixture(t)
	f.send(newPin(1))
	for _, timestamp := range []int64{2 * servicetest.StartTime, 3 << 61, math.MaxInt64} {
		f.send(newRead("a", 1, timestamp))
	}
	f.begin().commit(newPut("a", "1"))
	f.requireResult(f.send(newRead("a", 2, f.send(newPin(2)).Response.Timestamp)), "1")
}

func TestSnapshotRenewedAfterExpiryStaysExpired(t *testing.T) {
	f := newFixture(t)
	read := newRead("a", 1, f.send(newPin(1)).Response.Timestamp)
	f.advanceTime(6 * time.Second)
	f.begin().commit(newPut("a", "1"))
	f.send(newPin(1))
	f.requireError(f.send(read), api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED)
}

func TestBurstOfPinsIsBounded(t *testing.T) {
	f := newFixture(t)
	for id := range uint64(snapshot.MaxPinCount) {
		f.submit(newPin(id + 1))
	}
	f.requireError(f.send(newPin(snapshot.MaxPinCount+1)), api.ErrorCode_ERROR_CODE_OVERLOADED)
	if renewal := f.send(newPin(1)).Response; renewal.GetError() != nil {
		t.Errorf("response to a renewal is {%v}, expected a timestamp", renewal)
	}
}

func TestReadsWaitingForPreparedTransactionAreBounded(t *testing.T) {
	for snapshotID := range uint64(2) {
		f := newFixture(t)
		f.send(newPin(1))
		txn := f.begin()
		timestamp := txn.prepare(newPut("a", "1"))
		read := newRead("a", snapshotID, timestamp)
		for range service.MaxWaitingReadCount {
			f.requireWaiting(f.send(read))
		}
		f.requireError(f.send(read), api.ErrorCode_ERROR_CODE_OVERLOADED)
		txn.finishCommitted(timestamp)
		timestamp = f.begin().prepare(newPut("a", "2"))
		f.requireWaiting(f.send(newRead("a", snapshotID, timestamp)))
	}
}

func TestTransactionSurvivesOnlyPlannedSwitch(t *testing.T) {
	for _, value := range []string{"small", largeValue} {
		f := newFixture(t)
		planned, unplanned := f.begin(), f.begin()
		planned.putRow("a", value)
		unplanned.putRow("b", value)
		f.switchLeader()
		read := f.requireWaiting(f.begin().readKey("a"))
		f.requireState(planned.commit(), committed)
		f.requireResult(read, value)
		f.startTerm()
		if call := unplanned.commit(); value == largeValue {
			f.requireAbort(call, api.AbortCause_ABORT_CAUSE_CONTEXT_LOST)
		} else {
			f.requireError(call, api.ErrorCode_ERROR_CODE_CONTEXT_LOST)
		}
		f.requireResult(f.begin().readKey("b"), "")
	}
}

func TestHandoffReflectsChangesAfterCopy(t *testing.T) {
	f := newFixture(t)
	changed, rolledBack, finished := f.begin(), f.begin(), f.begin()
	changed.putRow("a", "1")
	rolledBack.putRow("b", "1")
	finished.putRow("c", "1")
	for isComplete := false; !isComplete; {
		var chunk *logpb.HandoffChunk
		chunk, isComplete = f.manager.ExportChunk(nil)
		f.logChunk(chunk)
	}
	rolledBack.sendFinish(api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK))
	changed.putRow("b", "2")
	finished.commit()
	f.switchLeader()
	if count := f.manager.GetOpenCount(); count != 1 {
		t.Fatalf("the successor has %d contexts, expected 1", count)
	}
	f.requireState(changed.commit(), committed)
	f.requireValue("a", "1")
	f.requireValue("b", "2")
}

func TestCopiedTransactionDoesNotExpireDuringSlowSwitch(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.header.TimeoutMs, txn.header.ExpiresWhenIdle = uint32(time.Hour.Milliseconds()), true
	txn.putRow("a", "1")
	chunk, _ := f.manager.ExportChunk(nil)
	successor := NewManager(&f.resources, f.Partition)
	successor.ImportChunk(chunk.Contexts)
	for range 4 {
		f.advanceTime(api.IdleTimeout / 2)
		f.send(&api.Request{Body: &api.Request_KeepAlive{KeepAlive: &api.KeepAlive{TransactionIds: [][]byte{txn.header.Id}}}})
	}
	handoff := [][]byte{chunk.Contexts, f.manager.Freeze()[0].Contexts}
	f.manager.Close()
	f.manager = successor
	successor.Start(f, handoff)
	f.advanceTime(service.SweepInterval)
	f.requireState(txn.commit(), committed)
}

func TestHandoffChunkCountsLocksOfBlockedStatements(t *testing.T) {
	f := newFixture(t)
	f.resources.Settings.BulkBytes = 2 * api.MaxKeyBytes
	f.begin().readKey("blocked")
	for index := range 10 {
		mutations := []*api.Mutation{newPut(fmt.Sprintf("%*d", api.MaxKeyBytes, index), ""), newPut("blocked", "")}
		f.requireWaiting(f.begin().execute(&api.Statement{Mutations: mutations}))
	}
	for _, chunk := range f.manager.Freeze() {
		if limit := 2 * f.resources.Settings.BulkBytes; len(chunk.Contexts) > limit {
			t.Errorf("a chunk has %d bytes, expected at most %d", len(chunk.Contexts), limit)
		}
	}
}

func BenchmarkExportOf100000Transactions(b *testing.B) {
	f := newFixture(b)
	f.resources.Settings.BulkBytes = 256 << 10
	for index := range 100_000 {
		f.begin().putRow(fmt.Sprint(index), "value")
	}
	for b.Loop() {
		f.manager.Freeze()
		f.manager.CancelExport()
	}
}
