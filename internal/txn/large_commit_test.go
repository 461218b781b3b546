package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

const (
	testStepOperationCount = 4
	incrementCount         = 5 * testStepOperationCount
)

// newStepFixture returns a fixture with small steps, in which key "a" has a balance of 10.
func newStepFixture(t testing.TB) *fixture {
	f := newAccountFixture(t, 10)
	f.resources.Settings.StepBytes = testStepOperationCount * operationBytes
	return f
}

// newIncrements adds 1 to each of incrementCount keys other than "a".
func newIncrements() (increments []*api.Mutation) {
	for index := range incrementCount {
		increments = append(increments, newAdd(fmt.Sprint("credit", index), 1))
	}
	return increments
}

func (f *fixture) runTurnsUntil(isDone func() bool) {
	f.Helper()
	for turnCount := 0; !isDone(); turnCount++ {
		require.Less(f, turnCount, 100, "turns until the condition holds")
		// runPending would run several turns while rows are loaded.
		if len(f.Pending) > 0 {
			callback := f.Pending[0]
			f.Pending = f.Pending[1:]
			callback()
		} else {
			f.resources.Loop.RunTurn()
		}
	}
}

func (f *fixture) waitForResponse(call *servicetest.Call) *servicetest.Call {
	f.Helper()
	f.runTurnsUntil(func() bool { return call.Response != nil })
	return call
}

// startPayroll runs a large commit until it has evaluated its first operation, a debit of 6.
func (t *testTransaction) startPayroll(participants ...uint64) *servicetest.Call {
	t.Helper()
	call := t.submitCommit(participants, append([]*api.Mutation{newDebit(6)}, newIncrements()...)...)
	t.runTurnsUntil(func() bool { return t.manager.escrow.HasReservations([]byte("a")) })
	require.Equal(t, stateOpen, t.getTransaction().state)
	return call
}

func (t *testTransaction) getTransaction() *transaction {
	return t.manager.transactionsByID[api.TransactionID(t.header.Id)]
}

// commitSmall commits add without running a step of a large commit.
func (f *fixture) commitSmall(add *api.Mutation) *servicetest.Call {
	stepBytes := f.resources.Settings.StepBytes
	f.resources.Settings.StepBytes = api.MaxValueBytes
	defer func() { f.resources.Settings.StepBytes = stepBytes }()
	return f.begin().commit(add)
}

func TestLargeCommitLocksAndReservesOneStepPerTurn(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	call := txn.submitCommit([]uint64{1}, newIncrements()...)
	c, previousCount := txn.getTransaction(), 0
	f.runTurnsUntil(func() bool {
		count := c.GetLockCount() + len(c.commit.reservations)
		require.LessOrEqual(t, count-previousCount, testStepOperationCount, "new locks and reservations")
		previousCount = count
		return call.Response != nil
	})
	f.requireState(call, committed)
	for _, increment := range newIncrements() {
		f.requireValue(string(increment.Key), "1")
	}
}

func TestAddBetweenStepsOfLargeCommitIsKept(t *testing.T) {
	f := newStepFixture(t)
	payroll := f.begin().startPayroll(1)
	f.requireState(f.commitSmall(newDebit(3)), committed)
	f.requireWaiting(payroll)
	f.requireState(f.waitForResponse(payroll), committed)
	f.requireValue("a", "1")
}

func TestAddBetweenStepsOfLargeCommitRespectsItsFloor(t *testing.T) {
	f := newStepFixture(t)
	payroll := f.begin().startPayroll(1)
	debit := f.requireWaiting(f.commitSmall(newDebit(5)))
	f.requireState(f.waitForResponse(payroll), committed)
	f.requireAbort(f.waitForResponse(debit), conditionFailed)
	f.requireValue("a", "4")
}

func TestPreparedLargeCommitLogsItsAdds(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	vote := f.requireState(f.waitForResponse(txn.startPayroll(1, 2)), prepared)
	f.requireState(f.commitSmall(newDebit(3)), committed)
	txn.finishCommitted(vote.Timestamp)
	f.requireValue("a", "1")
}

func TestAbortBetweenStepsOfLargeCommitReleasesReservations(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	txn.startPayroll(1)
	debit := f.requireWaiting(f.commitSmall(newDebit(5)))
	f.requireState(txn.forceOutcome(), aborted)
	f.requireState(f.waitForResponse(debit), committed)
	f.requireValue("a", "5")
	f.requireValue("credit0", "")
}

func TestSwitchBetweenStepsOfLargeCommitAppliesItOnce(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	txn.putRow("buffered", "value")
	payroll := txn.startPayroll(1)
	f.switchLeader()
	f.requireState(f.waitForResponse(f.submit(payroll.Request)), committed)
	f.requireValue("a", "4")
	f.requireValue("buffered", "value")
}

func TestOtherCommitReplacesProgressOfLargeCommit(t *testing.T) {
	f := newStepFixture(t)
	txn := f.begin()
	txn.startPayroll(1)
	f.requireState(f.waitForResponse(txn.submitCommit([]uint64{1}, newDebit(7))), committed)
	f.requireValue("a", "3")
	f.requireValue("credit0", "")
}

func TestLargeCommitWaitsForPendingAdd(t *testing.T) {
	for pendingOutcome, expected := range map[api.TransactionState]api.TransactionState{committed: aborted, aborted: committed} {
		f := newAccountFixture(t, 10)
		finish := f.prepareAdds(newDebit(5))
		f.resources.Settings.StepBytes = testStepOperationCount * operationBytes
		txn := f.begin()
		payroll := txn.submitCommit([]uint64{1}, append(newIncrements(), newDebit(6))...)
		f.runTurnsUntil(txn.getTransaction().IsWaiting)
		finish(pendingOutcome)
		f.requireState(f.waitForResponse(payroll), expected)
	}
}

func TestLargeCommitBehindOlderHolderGivesUpAndRegainsItsLocks(t *testing.T) {
	f := newStepFixture(t)
	holder, txn := f.begin(), f.begin()
	holder.putRow("a", "20")
	payroll := txn.submitCommit([]uint64{1}, append(newIncrements(), newDebit(6))...)
	c := txn.getTransaction()
	f.runTurnsUntil(c.IsWaiting)
	require.Zero(t, c.GetLockCount())
	f.requireState(holder.commit(), committed)
	f.runTurnsUntil(c.hasRecord)
	require.Equal(t, incrementCount+1, c.GetLockCount())
	f.requireState(f.waitForResponse(payroll), committed)
	f.requireValue("a", "14")
}
