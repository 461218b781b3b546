package history

import (
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func newGet(key, value string) Operation {
	return Operation{Kind: OperationGet, Key: key, Value: value}
}

func newWrite(key string, version int64, value string) Operation {
	return Operation{Kind: OperationWrite, Key: key, Version: version, Value: value}
}

// newScan returns a scan of all lowercase keys.
func newScan(rows ...Row) Operation {
	return Operation{Kind: OperationScan, Key: "a", End: "{", Rows: rows}
}

func newAdd(delta int64) Operation { return Operation{Kind: OperationAdd, Key: "c", Delta: delta} }

func newDebit(delta, floor int64) Operation {
	return Operation{Kind: OperationAdd, Key: "c", Delta: delta, Floor: &floor}
}

func newCappedCredit(delta, ceiling int64) Operation {
	return Operation{Kind: OperationAdd, Key: "c", Delta: delta, Ceiling: &ceiling}
}

// newCommit returns a committed transaction whose reads and commit span [start, end].
func newCommit(start, end Tick, operations ...Operation) *Transaction {
	for index := range operations {
		operations[index].Returned = end
	}
	return &Transaction{Kind: KindInteractive, Start: start, CommitStart: start, End: end, Operations: operations, Outcome: OutcomeCommitted}
}

func newSnapshot(start, end Tick, operations ...Operation) *Transaction {
	transaction := newCommit(start, end, operations...)
	transaction.Kind = KindSnapshot
	return transaction
}

func (t *Transaction) withOutcome(outcome Outcome, statuses ...StatusAnswer) *Transaction {
	t.Outcome, t.Statuses = outcome, statuses
	return t
}

func (t *Transaction) withCommitAt(tick Tick) *Transaction {
	t.CommitStart, t.End = tick, tick+1
	return t
}

func (t *Transaction) withOpenedAt(tick Tick) *Transaction {
	t.Opened = tick
	return t
}

func (t *Transaction) withPassedKey(key string) *Transaction {
	t.Outcome, t.PassedKeys = OutcomeAborted, []string{key}
	return t
}

func (t *Transaction) withFailedKey(key string) *Transaction {
	t.Outcome, t.FailedKeys = OutcomeAborted, []string{key}
	return t
}

func newHistory(transactions ...*Transaction) *History {
	for index, transaction := range transactions {
		transaction.Index = index
	}
	return &History{Transactions: transactions}
}

func TestCheckClassifiesHistories(t *testing.T) {
	const valid = Anomaly("")
	writeX := func() *Transaction { return newCommit(1, 2, newWrite("x", 1, "x1")) }
	committedAt := func(tick Tick) StatusAnswer { return StatusAnswer{OutcomeCommitted, true, tick} }
	abortedAt := func(tick Tick) StatusAnswer { return StatusAnswer{OutcomeAborted, true, tick} }
	testCases := []struct {
		name     string
		history  *History
		expected Anomaly
	}{
		{"empty history", newHistory(), valid},
		{"read after write", newHistory(writeX(), newCommit(3, 4, newGet("x", "x1"), newGet("y", ""))), valid},
		{"lost commit", newHistory(writeX(), newSnapshot(3, 4, newScan())), AnomalyStaleRead},
		{"stale read by an aborted transaction", newHistory(writeX(), newCommit(3, 4, newGet("x", "")).withOutcome(OutcomeAborted)), valid},
		{"resurrected row", newHistory(writeX(), newCommit(3, 4, newWrite("x", 2, "")), newCommit(5, 6, newGet("x", "x1"))), AnomalyStaleRead},
		{"aborted read", newHistory(writeX().withOutcome(OutcomeAborted), newCommit(3, 4, newGet("x", "x1"))), AnomalyAbortedRead},
		{"read before the commit", newHistory(newCommit(1, 2, newGet("x", "x1")), newCommit(3, 4, newWrite("x", 1, "x1"))), AnomalyUncommittedRead},
		{"unwritten value", newHistory(newCommit(1, 2, newScan(Row{"x", "x1"}))), AnomalyUnwrittenValue},
		{"intermediate read", newHistory(
			newCommit(1, 2, newWrite("x", 1, "x1"), newWrite("x", 1, "x2")), newCommit(3, 4, newGet("x", "x1"))), AnomalyIntermediateRead},
		{"own write missing from a scan", newHistory(newCommit(1, 2, newWrite("x", 1, "x1"), newScan())), AnomalyOwnWrite},
		{"duplicate row", newHistory(writeX(), newCommit(3, 4, newScan(Row{"x", "x1"}, Row{"x", "x1"}))), AnomalyMalformedScan},
		{"lost update", newHistory(
			newCommit(1, 3, newGet("x", ""), newWrite("x", 1, "x1")),
			newCommit(2, 4, newGet("x", ""), newWrite("x", 1, "x2"))), AnomalyLostUpdate},
		{"write skew over an empty range", newHistory(
			newCommit(1, 3, newScan(), newWrite("x", 1, "x1")),
			newCommit(2, 4, newScan(), newWrite("y", 1, "y1"))), AnomalyCycle},
		{"partial commit", newHistory(
			newCommit(1, 4, newWrite("x", 1, "x1"), newWrite("y", 1, "y1")), newSnapshot(2, 3, newScan(Row{"x", "x1"}))), AnomalyCycle},
		{"non-monotonic reads", newHistory(
			newCommit(1, 9, newWrite("x", 1, "x1")), newCommit(2, 3, newGet("x", "x1")), newCommit(4, 5, newGet("x", ""))), AnomalyCycle},
		{"transaction reverses real-time order", newHistory(
			newCommit(2, 3, newWrite("x", 1, "x1")), newCommit(4, 5, newWrite("y", 1, "y1")), newCommit(1, 6, newScan(Row{"y", "y1"}))), AnomalyCycle},
		{"snapshot reverses real-time order", newHistory(
			newCommit(2, 3, newWrite("x", 1, "x1")), newCommit(4, 5, newWrite("y", 1, "y1")), newSnapshot(1, 6, newScan(Row{"y", "y1"}))), valid},
		{"snapshot includes a commit that began while it was being opened", newHistory(
			newCommit(2, 5, newWrite("x", 1, "x1")), newSnapshot(1, 6, newGet("x", "x1")).withOpenedAt(3)), valid},
		{"snapshot includes a later put", newHistory(
			newCommit(3, 4, newWrite("x", 1, "x1")), newSnapshot(1, 6, newGet("x", "x1")).withOpenedAt(2)), AnomalyLaterCommit},
		{"snapshot includes a later delete", newHistory(
			writeX(), newCommit(5, 6, newWrite("x", 2, "")), newSnapshot(3, 7, newScan()).withOpenedAt(4)), AnomalyLaterCommit},
		{"snapshot includes a later credit", newHistory(
			newCommit(3, 4, newAdd(1)), newSnapshot(1, 6, newGet("c", "1")).withOpenedAt(2)), AnomalyLaterCommit},
		{"snapshot precedes a later insert and delete", newHistory(
			newCommit(3, 4, newWrite("x", 1, "x1")), newCommit(5, 6, newWrite("x", 2, "")), newSnapshot(1, 7, newScan()).withOpenedAt(2)), valid},
		{"snapshot misses a commit that was read before it began", newHistory(
			newCommit(1, 9, newWrite("x", 1, "x1")), newCommit(2, 3, newGet("x", "x1")), newSnapshot(4, 5, newScan())), AnomalyCycle},
		{"snapshots disagree on the order", newHistory(
			newCommit(1, 9, newWrite("x", 1, "x1")), newCommit(2, 10, newWrite("y", 1, "y1")),
			newSnapshot(3, 4, newScan(Row{"x", "x1"})), newSnapshot(3, 5, newScan(Row{"y", "y1"}))), AnomalyCycle},
		{"absent between insert and delete", newHistory(
			newCommit(2, 3, newWrite("x", 1, "x1"), newWrite("y", 1, "y1")), newCommit(4, 5, newWrite("x", 2, ""), newWrite("y", 2, "y2")),
			newCommit(1, 6, newScan(Row{"y", "y1"}))), AnomalyCycle},
		{"absent after delete", newHistory(
			newCommit(2, 3, newWrite("x", 1, "x1"), newWrite("y", 1, "y1")), newCommit(4, 5, newWrite("x", 2, ""), newWrite("y", 2, "y2")),
			newCommit(1, 6, newScan(Row{"y", "y2"}))), valid},
		{"absent again when the reader commits", newHistory(
			newCommit(1, 2, newGet("x", ""), newWrite("y", 2, "y2")).withCommitAt(9),
			newCommit(3, 4, newWrite("x", 1, "x1"), newWrite("y", 1, "y1")), newCommit(5, 6, newWrite("x", 2, ""))), valid},
		{"present when the reader commits", newHistory(
			newCommit(1, 2, newGet("x", ""), newWrite("y", 2, "y2")).withCommitAt(9),
			newCommit(3, 4, newWrite("x", 1, "x1"), newWrite("y", 1, "y1"))), AnomalyCycle},

		{"credits out of order", newHistory(newCommit(1, 9, newAdd(1)), newCommit(2, 3, newAdd(4)), newCommit(4, 5, newGet("c", "4"))), valid},
		{"credit applied twice", newHistory(newCommit(1, 2, newAdd(1)), newCommit(3, 4, newGet("c", "2"))), AnomalyStaleRead},
		{"concurrent credit applied twice", newHistory(newCommit(1, 9, newAdd(1)), newCommit(3, 4, newGet("c", "2"))), AnomalyCounter},
		{"aborted credit", newHistory(newCommit(1, 2, newAdd(1)).withOutcome(OutcomeAborted), newCommit(3, 4, newGet("c", "1"))), AnomalyAbortedRead},
		{"debit within the floor", newHistory(
			newCommit(1, 2, newAdd(65)), newCommit(3, 4, newDebit(-68, -32)), newCommit(5, 6, newGet("c", "-3"))), valid},
		{"double spend", newHistory(
			newCommit(1, 2, newAdd(65)), newCommit(3, 5, newDebit(-68, -32)), newCommit(4, 6, newDebit(-80, -32))), AnomalyCondition},
		{"floor fails without cause", newHistory(
			newCommit(1, 2, newAdd(65)), newCommit(3, 4, newDebit(-68, -32)).withFailedKey("c")), AnomalyCondition},
		{"floor fails because of an aborted debit", newHistory(
			newCommit(1, 2, newAdd(65)), newCommit(3, 6, newDebit(-68, -32)).withOutcome(OutcomeAborted),
			newCommit(4, 5, newDebit(-80, -32)).withFailedKey("c")), AnomalyCondition},
		{"floor fails because of a concurrent debit", newHistory(
			newCommit(1, 2, newAdd(65)), newCommit(3, 6, newDebit(-68, -32)), newCommit(4, 5, newDebit(-80, -32)).withFailedKey("c")), valid},
		{"debit relies on a later credit", newHistory(newCommit(1, 2, newDebit(-68, -32)), newCommit(3, 4, newAdd(65))), AnomalyCondition},
		{"unbounded debit follows a bounded one", newHistory(
			newCommit(1, 2, newAdd(65)), newCommit(3, 6, newAdd(-80)), newCommit(4, 5, newDebit(-68, -32)), newCommit(7, 8, newGet("c", "-83"))), valid},
		{"snapshot sees a debit without its credit", newHistory(
			newCommit(1, 9, newAdd(65)), newCommit(2, 8, newDebit(-68, -32)), newSnapshot(3, 4, newGet("c", "-68"))), AnomalyCondition},
		{"credits exceed the ceiling", newHistory(newCommit(1, 3, newCappedCredit(65, 100)), newCommit(2, 4, newCappedCredit(68, 100))), AnomalyCondition},
		{"ceiling fails", newHistory(newCommit(1, 3, newAdd(65)), newCommit(2, 4, newCappedCredit(68, 100)).withFailedKey("c")), valid},
		{"ceiling fails because of a later credit", newHistory(
			newCommit(1, 2, newCappedCredit(68, 100)).withFailedKey("c"), newCommit(3, 4, newAdd(65))), AnomalyCondition},
		{"condition fails without cause", newHistory(
			newCommit(1, 2, Operation{Kind: OperationRequire, Key: "x"}).withFailedKey("x")), AnomalyCondition},
		{"false condition is reported as passed", newHistory(writeX(), newCommit(3, 4, Operation{Kind: OperationRequire, Key: "x"}).withPassedKey("x")), AnomalyCondition},
		{"condition fails", newHistory(writeX(), newCommit(3, 4, Operation{Kind: OperationRequire, Key: "x"}).withFailedKey("x")), valid},
		{"condition fails after an aborted status", newHistory(
			newCommit(1, 9, Operation{Kind: OperationRequire, Key: "x"}).withFailedKey("x").withOutcome(OutcomeAborted, abortedAt(2)),
			newCommit(3, 4, newWrite("x", 1, "x1"))), valid},
		{"absent key passes as present", newHistory(newCommit(1, 2, Operation{Kind: OperationRequirePresent, Key: "x"})), AnomalyCondition},

		{"unknown commit takes effect late", newHistory(
			writeX().withOutcome(OutcomeUnknown, committedAt(7)), newCommit(3, 4, newGet("x", "")), newCommit(5, 6, newGet("x", "x1"))), valid},
		{"committed status without effect", newHistory(
			writeX().withOutcome(OutcomeUnknown, committedAt(3)), newCommit(4, 5, newGet("x", ""))), AnomalyStaleRead},
		{"commit after aborted status", newHistory(
			writeX().withOutcome(OutcomeUnknown, abortedAt(3)), newCommit(4, 5, newGet("x", "x1"))), AnomalyAbortedRead},
		{"status contradicts the client", newHistory(writeX().withOutcome(OutcomeCommitted, abortedAt(3))), AnomalyStatus},
		{"status changes", newHistory(writeX().withOutcome(OutcomeUnknown, abortedAt(3), committedAt(4))), AnomalyStatus},
		{"settling status is undecided", newHistory(writeX().withOutcome(OutcomeCommitted, StatusAnswer{OutcomeUnknown, true, 3})), AnomalyStatus},
		{"inspection is undecided", newHistory(writeX().withOutcome(OutcomeCommitted, StatusAnswer{OutcomeUnknown, false, 3})), valid},
		{"never settled", newHistory(writeX().withOutcome(OutcomeUnknown)), AnomalyUnsettled},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			report, actual := Check(testCase.history), valid
			if len(report.Violations) > 0 {
				actual = report.Violations[0].Anomaly
			}
			if actual != testCase.expected {
				t.Errorf("Check reported %v, expected anomaly %q", report.Err(), testCase.expected)
			}
		})
	}
}

func TestCheckExplainsCycle(t *testing.T) {
	err := Check(newHistory(
		newCommit(1, 9, newWrite("x", 1, "x1")), newCommit(2, 3, newGet("x", "x1")), newCommit(4, 5, newGet("x", "")))).Err()
	for _, expected := range []string{
		`T0(interactive) wrote "x" before T1(interactive) read it`,
		`T1(interactive) was acknowledged before T2(interactive) began`,
		`T2(interactive) read "x" before T0(interactive) wrote it`,
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Check reported %v, expected it to contain %s", err, expected)
		}
	}
}

func TestLoadReturnsSavedHistory(t *testing.T) {
	expected := newHistory(
		newCommit(1, 2, newWrite("x", 1, "x1"), newDebit(-1, -5)).withOutcome(OutcomeUnknown, StatusAnswer{OutcomeCommitted, true, 3}),
		newSnapshot(4, 5, newScan(Row{"x", "x1"})))
	path := filepath.Join(t.TempDir(), "history.jsonl")
	if err := expected.Save(path); err != nil {
		t.Fatal(err)
	}
	if actual, err := Load(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Load = %+v, %v, expected %+v", actual, err, expected)
	}
}
