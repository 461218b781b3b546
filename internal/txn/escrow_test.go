package txn

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const conditionFailed = api.AbortCause_ABORT_CAUSE_CONDITION_FAILED

// newDebit subtracts amount from key "a", with a floor of 0.
func newDebit(amount int64) *api.Mutation {
	debit := newAdd("a", -amount)
	debit.Floor = new(int64(0))
	return debit
}

// newCappedIncrement adds amount to key "a", with a ceiling of 100.
func newCappedIncrement(amount int64) *api.Mutation {
	increment := newAdd("a", amount)
	increment.Ceiling = new(int64(100))
	return increment
}

// newAccountFixture returns a fixture in which key "a" has balance.
func newAccountFixture(t testing.TB, balance int64) *fixture {
	f := newFixture(t)
	f.begin().commit(newPut("a", fmt.Sprint(balance)))
	return f
}

// prepareAdds prepares a new transaction, and returns the function that ends it.
func (f *fixture) prepareAdds(adds ...*api.Mutation) (finish func(api.TransactionState)) {
	f.Helper()
	txn := f.begin()
	timestamp := txn.prepare(adds...)
	return func(state api.TransactionState) {
		if state == committed {
			txn.finishCommitted(timestamp)
		} else {
			txn.sendFinish(api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_ROLLBACK))
			txn.confirmAbort()
		}
	}
}

func TestAddIsDecidedByAllEndsOfPendingAdds(t *testing.T) {
	type adds = []*api.Mutation
	const waiting = api.TransactionState_TRANSACTION_STATE_UNDECIDED
	testCases := []struct {
		name          string
		balance       int64
		pending, next adds
		// The states of next at once, and once pending has committed or aborted.
		initial, afterCommit, afterAbort api.TransactionState
	}{
		{"both debits fit", 10, adds{newDebit(6)}, adds{newDebit(4)}, committed, committed, committed},
		{"debit exceeds the balance", 10, adds{newDebit(6)}, adds{newDebit(11)}, aborted, aborted, aborted},
		{"only one debit fits", 10, adds{newDebit(6)}, adds{newDebit(5)}, waiting, aborted, committed},
		{"debit needs a pending credit", 10, adds{newAdd("a", 6)}, adds{newDebit(16)}, waiting, committed, aborted},
		{"unbounded debit threatens a floor", 10, adds{newDebit(6)}, adds{newAdd("a", -5)}, waiting, committed, committed},
		{"both credits fit", 90, adds{newCappedIncrement(6)}, adds{newCappedIncrement(4)}, committed, committed, committed},
		{"credit exceeds the ceiling", 90, adds{newAdd("a", -5)}, adds{newCappedIncrement(16)}, aborted, aborted, aborted},
		{"only one credit fits", 90, adds{newCappedIncrement(6)}, adds{newCappedIncrement(5)}, waiting, aborted, committed},
		{"unbounded credit threatens a ceiling", 90, adds{newCappedIncrement(6)}, adds{newAdd("a", 5)}, waiting, committed, committed},
		{"credits overflow together", 1, adds{newAdd("a", math.MaxInt64-1)}, adds{newAdd("a", 1)}, waiting, aborted, committed},
		{"debits overflow together", 0, adds{newAdd("a", math.MinInt64)}, adds{newAdd("a", -1)}, waiting, aborted, committed},
		{"two debits of one transaction fit", 10, adds{newDebit(3), newDebit(3)}, adds{newDebit(2), newDebit(2)}, committed, committed, committed},
		{"intermediate sum of a pending transaction", 10, adds{newDebit(8), newAdd("a", 8)}, adds{newDebit(3)}, waiting, committed, committed},
		{"own intermediate sum", 10, adds{newDebit(3)}, adds{newDebit(8), newAdd("a", 8)}, waiting, aborted, committed},
		{"own credit covers a debit", 10, adds{newDebit(10)}, adds{newAdd("a", 5), newDebit(5)}, committed, committed, committed},
		{"put conflicts", 10, adds{newDebit(1)}, adds{newPut("a", "0"), newAdd("a", 1)}, waiting, committed, committed},
	}
	changes := map[string]func(*fixture){"one leader": func(*fixture) {}, "switch": (*fixture).switchLeader, "failover": (*fixture).startTerm}
	for _, testCase := range testCases {
		for changeName, changeLeader := range changes {
			for end, expected := range map[api.TransactionState]api.TransactionState{committed: testCase.afterCommit, aborted: testCase.afterAbort} {
				t.Run(fmt.Sprintf("%s/%s/%s", testCase.name, changeName, end), func(t *testing.T) {
					f := newAccountFixture(t, testCase.balance)
					finish := f.prepareAdds(testCase.pending...)
					changeLeader(f)
					call := f.begin().commit(testCase.next...)
					if testCase.initial == waiting {
						f.requireWaiting(call)
					} else {
						f.requireState(call, testCase.initial)
					}
					finish(end)
					f.requireState(call, expected)
				})
			}
		}
	}
}

func TestUnappliedCommitsArePending(t *testing.T) {
	f := newAccountFixture(t, 10)
	var calls []*servicetest.Call
	for range 4 {
		calls = append(calls, f.begin().submitCommit([]uint64{1}, newDebit(3)))
	}
	if len(f.Pending) != 3 {
		t.Fatalf("%d entries are proposed, expected those of the 3 debits that fit", len(f.Pending))
	}
	f.RunPending()
	f.requireState(calls[2], committed)
	f.requireAbort(calls[3], conditionFailed)
	f.requireValue("a", "1")
}

func TestUndecidedAddWaitsOnlyUntilItIsDecided(t *testing.T) {
	f := newAccountFixture(t, 10)
	f.prepareAdds(newDebit(1))
	finish := f.prepareAdds(newDebit(6))
	// Each waits before an older one arrives, so all three have been evaluated.
	oldest, older := f.begin(), f.begin()
	calls := []*servicetest.Call{f.begin().commit(newDebit(10)), older.commit(newDebit(4)), oldest.commit(newDebit(5))}
	for _, call := range calls {
		f.requireWaiting(call)
	}
	finish(aborted)
	f.requireState(calls[2], committed)
	f.requireState(calls[1], committed)
	f.requireAbort(calls[0], conditionFailed)
}

func TestSmallDebitsDoNotStarveUndecidedOne(t *testing.T) {
	f := newAccountFixture(t, 10)
	finish := f.prepareAdds(newDebit(1))
	large := f.requireWaiting(f.begin().commit(newDebit(10)))
	small := f.requireWaiting(f.begin().commit(newDebit(1)))
	finish(aborted)
	f.requireState(large, committed)
	f.requireAbort(small, conditionFailed)
}

func TestQueuedCreditsDoNotLeaveQueuedDebitsUndecided(t *testing.T) {
	f := newAccountFixture(t, 0)
	finish := f.prepareAdds(newAdd("a", 1))
	var debits, increments []*servicetest.Call
	for range 10 {
		debits = append(debits, f.requireWaiting(f.begin().sendCommit([]uint64{1, 2}, []*api.Mutation{newDebit(1)})))
		increments = append(increments, f.requireWaiting(f.begin().sendCommit([]uint64{1, 2}, []*api.Mutation{newAdd("a", 1)})))
	}
	finish(aborted)
	for index := range debits {
		f.requireAbort(debits[index], conditionFailed)
		f.requireState(increments[index], prepared)
	}
}

func TestUndecidedAddForcesOutcomeOfYoungerPendingTransaction(t *testing.T) {
	f := newAccountFixture(t, 10)
	older := f.begin()
	f.prepareAdds(newDebit(6))
	call := f.requireWaiting(older.commit(newDebit(6)))
	f.advanceTime(woundDelay)
	f.AnswerPeerCalls(&api.Response{Outcome: api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONFLICT)})
	f.requireState(call, committed)
}

func TestReadsAndConditionsWaitForPendingDebit(t *testing.T) {
	f := newAccountFixture(t, 10)
	finish := f.prepareAdds(newDebit(6))
	read, statement := f.requireWaiting(f.send(newRead("a", 0, 0))), f.requireWaiting(f.begin().readKey("a"))
	condition := f.requireWaiting(f.send(&api.Request{Body: &api.Request_Commit{Commit: &api.Commit{
		Header: f.begin().header, Participants: []uint64{1},
		Conditions: []*api.Condition{{Kind: api.ConditionKind_CONDITION_KIND_EQUAL, Key: []byte("a"), Value: []byte("10")}},
	}}}))
	finish(committed)
	f.requireResult(read, "4")
	f.requireResult(statement, "4")
	f.requireAbort(condition, conditionFailed)
}

func TestLargeTransactionAddsBesidePendingAdds(t *testing.T) {
	f := newAccountFixture(t, 10)
	finish := f.prepareAdds(newDebit(6))
	large := f.begin()
	large.putRow("b", "7"+strings.Repeat(" ", len(largeValue)))
	timestamp := large.prepare(newDebit(4), newAdd("b", 1))
	f.startTerm()
	call := f.requireWaiting(f.begin().commit(newDebit(1)))
	large.finishCommitted(timestamp)
	finish(committed)
	f.requireAbort(call, conditionFailed)
	f.requireValue("a", "0")
	f.requireValue("b", "8"+strings.Repeat(" ", len(largeValue)))
}

func TestDebitSeesEarlyReleasedWrite(t *testing.T) {
	f := newAccountFixture(t, 0)
	holder := f.begin()
	timestamp := holder.prepare(newPut("a", "10"))
	first, second := f.requireWaiting(f.begin().commit(newDebit(6))), f.requireWaiting(f.begin().commit(newDebit(6)))
	outcome := &api.Outcome{State: committed, Timestamp: timestamp, Participants: []uint64{1, 2}}
	f.submit(&api.Request{Body: &api.Request_Finish{Finish: &api.Finish{TransactionId: holder.header.Id, Outcome: outcome}}})
	if len(f.Pending) != 2 {
		t.Fatalf("%d entries are proposed, expected the outcome and one debit", len(f.Pending))
	}
	f.RunPending()
	f.requireState(first, committed)
	f.requireAbort(second, conditionFailed)
	f.requireValue("a", "4")
}

// The credit's timestamp comes from a participant whose clock is ahead.
func TestNoSnapshotSeesDebitWithoutItsCredit(t *testing.T) {
	f := newAccountFixture(t, 5)
	pinTimestamp := f.send(newPin(1)).Response.Timestamp
	increment := f.begin()
	incrementTimestamp := increment.prepare(newAdd("a", 10)) + 10
	f.requireState(f.begin().commit(newDebit(5)), committed)
	call := f.requireWaiting(f.begin().commit(newDebit(10)))
	increment.finishCommitted(incrementTimestamp)
	var values []string
	for timestamp := pinTimestamp; timestamp <= f.requireState(call, committed).Timestamp; timestamp++ {
		if value := string(f.send(newRead("a", 1, timestamp)).Response.Result.Values[0].Value); len(values) == 0 || values[len(values)-1] != value {
			values = append(values, value)
		}
	}
	if actual := strings.Join(values, " "); actual != "5 0 10 0" {
		t.Errorf("snapshots see the values %s, expected 5 0 10 0", actual)
	}
}

func BenchmarkDebitBesidePendingDebits(b *testing.B) {
	for _, pendingCount := range []int{0, 100, 100_000} {
		b.Run(fmt.Sprint(pendingCount), func(b *testing.B) {
			f := newAccountFixture(b, 1<<40)
			for range pendingCount {
				f.prepareAdds(newDebit(1))
			}
			for b.Loop() {
				f.prepareAdds(newDebit(1))(committed)
			}
		})
	}
}
