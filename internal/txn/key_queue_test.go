package txn

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const testTurnTime = 10 * time.Millisecond

// submitWithTimeout sends a commit that writes key. A timeout of 0 means none.
func (t *testTransaction) submitWithTimeout(key string, timeout time.Duration) *servicetest.Call {
	t.header.Sequence++
	commit := &api.Commit{Header: t.header, Participants: []uint64{1}, Mutations: []*api.Mutation{newPut(key, "1")}}
	return t.submit(&api.Request{TimeoutMs: uint32(timeout.Milliseconds()), Body: &api.Request_Commit{Commit: commit}})
}

// measureTurns lets transactions hold key for testTurnTime each, and leaves one as its holder.
func (f *fixture) measureTurns(key string) {
	var transactions []*testTransaction
	for range minTurnSampleCount + 2 {
		transactions = append(transactions, f.begin())
		transactions[len(transactions)-1].putRow(key, "1")
	}
	for _, holder := range transactions[:len(transactions)-1] {
		f.advanceTime(testTurnTime)
		f.requireState(holder.commit(), committed)
	}
}

// fillQueue adds waiters for key until one is answered, and returns their number and that answer.
func (f *fixture) fillQueue(key string, timeout time.Duration) (waiterCount int, refused *servicetest.Call) {
	for ; waiterCount < 2000; waiterCount++ {
		call := f.begin().submitWithTimeout(key, timeout)
		if f.RunPending(); call.IsAnswered {
			return waiterCount, call
		}
	}
	f.Fatalf("%d transactions wait for key %q, expected a refusal", waiterCount, key)
	return 0, nil
}

func TestKeyQueueIsBoundedByExpectedWait(t *testing.T) {
	testCases := []struct {
		name          string
		timeout       time.Duration
		expectedCount int
	}{
		{"long timeout", time.Minute, 11},
		{"short timeout", 80 * time.Millisecond, 7},
		{"timeout below the least queue", 10 * time.Millisecond, minTurnCount},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			f := newFixture(t)
			oldest := f.begin()
			f.measureTurns("busy")
			waiterCount, refused := f.fillQueue("busy", testCase.timeout)
			f.requireAbort(refused, api.AbortCause_ABORT_CAUSE_CONFLICT)
			if busy := refused.Response.BusyKey; waiterCount != testCase.expectedCount || string(busy.GetKey()) != "busy" || busy.RerunScheduled {
				t.Errorf("the refusal after %d waiters is {%v}, expected one after %d that names the key", waiterCount, busy, testCase.expectedCount)
			}
			f.requireState(f.begin().commit(newPut("idle", "1")), committed)
			f.requireWaiting(oldest.submitWithTimeout("busy", testCase.timeout))
		})
	}
}

// sendAttempt sends a commit of Client.Run that writes key.
func (f *fixture) sendAttempt(key string, timeout time.Duration) *servicetest.Call {
	txn := f.begin()
	txn.header.RerunTimeoutMs = uint32(timeout.Milliseconds())
	call := txn.submitWithTimeout(key, timeout)
	f.RunPending()
	return call
}

func TestLastingOverloadGetsNoFurtherRerunTimes(t *testing.T) {
	f := newFixture(t)
	f.measureTurns("busy")
	f.fillQueue("busy", time.Minute)
	f.advanceTime(getGracePeriod(time.Second))
	for f.sendAttempt("busy", time.Second).Response.BusyKey.RerunScheduled {
	}
	f.advanceTime(time.Second)
	if busy := f.sendAttempt("busy", time.Second).Response.BusyKey; busy.RerunScheduled {
		t.Errorf("the refusal is {%v} although the queue has stayed full, expected no rerun", busy)
	}
	if busy := f.sendAttempt("busy", 10*time.Second).Response.BusyKey; !busy.RerunScheduled {
		t.Errorf("the refusal is {%v} for a much longer timeout, expected a rerun", busy)
	}
}

func TestRerunsAreSpacedByTurnTimeWithinTheirTimeout(t *testing.T) {
	key := strings.Repeat("\xff", api.MaxKeyBytes)
	f := newFixture(t)
	f.resources.Settings.SpillBytes = 1 << 20
	f.measureTurns(key)
	f.fillQueue(key, time.Minute)
	f.advanceTime(getGracePeriod(time.Second))
	var previousMs uint32
	for {
		busy := f.sendAttempt(key, time.Second).Response.GetBusyKey()
		if string(busy.GetKey()) != key || time.Duration(busy.RetryAfterMs-previousMs)*time.Millisecond < testTurnTime {
			t.Fatalf("the delay after %d ms is %d ms, expected a refusal at least %v later", previousMs, busy.GetRetryAfterMs(), testTurnTime)
		}
		if !busy.RerunScheduled {
			break
		}
		previousMs = busy.RetryAfterMs
	}
	if previousMs < 400 || previousMs > 560 {
		t.Errorf("the last rerun is in %d ms, expected 400 to 560", previousMs)
	}
}

func TestCompatibleWaitersCountAsOneTurn(t *testing.T) {
	f := newFixture(t)
	f.measureTurns("busy")
	for range 100 {
		txn := f.begin()
		txn.header.Sequence++
		commit := &api.Commit{Header: txn.header, Participants: []uint64{1}, Mutations: []*api.Mutation{newAdd("busy", 1)}}
		f.requireWaiting(f.send(&api.Request{TimeoutMs: 1000, Body: &api.Request_Commit{Commit: commit}}))
	}
}

func TestLateRequestTakesNoLock(t *testing.T) {
	f := newFixture(t)
	late := f.begin()
	late.header.Sequence++
	statement := &api.Statement{Header: late.header, Mutations: []*api.Mutation{newPut("a", "1")}}
	call := &servicetest.Call{Request: &api.Request{RangeGeneration: 1, TimeoutMs: 100, Body: &api.Request_Statement{Statement: statement}}, ArrivalTime: f.Now}
	f.advanceTime(100 * time.Millisecond)
	f.manager.Handle(call)
	f.requireError(call, api.ErrorCode_ERROR_CODE_OVERLOADED)
	f.requireState(f.begin().commit(newPut("a", "2")), committed)
}

func TestQueuedStatementGivesUpOnlyItsOwnUnreturnedLocks(t *testing.T) {
	f := newFixture(t)
	holder := f.begin()
	holder.putRow("busy", "1")
	waiter := f.begin()
	waiter.readKey("returned")
	waiting := f.requireWaiting(waiter.execute(&api.Statement{
		Mutations: []*api.Mutation{newPut("buffered", "1")},
		Keys:      []*api.KeyRead{{Key: []byte("other"), ForUpdate: true}, {Key: []byte("returned")}, {Key: []byte("busy")}},
	}))
	f.requireState(f.begin().commit(newPut("other", "new")), committed)
	f.requireWaiting(f.begin().putRow("returned", "2"))
	f.requireWaiting(f.begin().putRow("buffered", "2"))

	f.requireState(holder.commit(), committed)
	f.requireResult(waiting, "new")
	f.requireWaiting(f.begin().putRow("other", "2"))
}

func TestOldestStatementKeepsItsLocksWhileItWaits(t *testing.T) {
	f := newFixture(t)
	oldest := f.begin()
	f.begin().putRow("busy", "1")
	f.requireWaiting(oldest.execute(&api.Statement{Keys: []*api.KeyRead{{Key: []byte("other")}, {Key: []byte("busy")}}}))
	f.requireWaiting(f.begin().putRow("other", "1"))
}

func TestReadersQueueAfterUpgradeDeadlockUntilOneDoesNotWrite(t *testing.T) {
	f := newFixture(t)
	older, younger := f.begin(), f.begin()
	older.readKey("a")
	younger.readKey("a")
	f.requireWaiting(older.putRow("a", "1"))
	f.requireWaiting(younger.putRow("a", "2"))
	f.advanceTime(woundDelay)

	readers, reads := []*testTransaction{f.begin(), f.begin(), f.begin(), f.begin()}, []*servicetest.Call{}
	for _, reader := range readers {
		reads = append(reads, f.requireWaiting(reader.readKey("a")))
	}
	f.requireState(older.commit(), committed)
	f.requireResult(reads[0], "1")
	f.requireWaiting(reads[1])

	for _, reader := range readers[:2] {
		f.requireState(reader.commit(), committed)
	}
	f.requireResult(reads[2], "1")
	f.requireResult(reads[3], "1")
}
