package txn

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
	"github.com/handoffdb/handoffdb/internal/txn/service/servicetest"
)

// submitAbandonmentQuery sends the query of a participant that has been prepared for service.AbandonedDelay.
func (t *testTransaction) submitAbandonmentQuery() *servicetest.Call {
	return t.submit(&api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: t.header.Id, Settle: true, Prepared: true, SessionId: t.header.SessionId}}})
}

func TestExecutingCommitIsAbortedOnlyForConflictOrClient(t *testing.T) {
	phases := map[string]func(*transaction) bool{
		"combining":  func(c *transaction) bool { return c.commit.large != nil },
		"loading":    func(c *transaction) bool { return c.commit.addedRows != nil && !c.commit.addedRows.IsComplete() },
		"evaluating": func(c *transaction) bool { return c.commit.large.evaluatedCount > 0 },
	}
	for name, isInPhase := range phases {
		t.Run(name, func(t *testing.T) {
			for _, testCase := range []struct {
				isPrepared, isConflict bool
				expected               api.TransactionState
			}{{true, false, prepared}, {true, true, aborted}, {false, false, aborted}} {
				f := newStepFixture(t)
				txn := f.begin()
				// Loading a row takes less of a step than an operation does.
				commit := txn.submitCommit([]uint64{1, 2}, listRowMutations(api.MutationKind_MUTATION_KIND_ADD, 4*incrementCount)...)
				f.runTurnsUntil(func() bool { return isInPhase(txn.getTransaction()) })
				f.Now += service.AbandonedDelay / 10
				status := &api.Status{TransactionId: txn.header.Id, Settle: true, Prepared: testCase.isPrepared, Conflict: testCase.isConflict}
				f.submit(&api.Request{Body: &api.Request_Status{Status: status}})
				f.requireState(f.waitForResponse(commit), testCase.expected)
			}
		})
	}
}

func TestExecutingCommitIsAbortedAfterItsRequestTimeout(t *testing.T) {
	for delay, expected := range map[time.Duration]api.TransactionState{service.AbandonedDelay: prepared, time.Second + service.AbandonedDelay: aborted} {
		f := newStepFixture(t)
		txn := f.begin()
		commit := txn.startPayroll(1, 2)
		commit.Request.TimeoutMs = 1000
		f.Now += delay
		f.resources.Loop.RunTurn()
		txn.submitAbandonmentQuery()
		f.requireState(f.waitForResponse(commit), expected)
	}
}

func TestLargeCommitIsAbortedOnlyAfterLongLockWait(t *testing.T) {
	for delay, expected := range map[time.Duration]api.TransactionState{service.AbandonedDelay / 2: prepared, service.AbandonedDelay: aborted} {
		f := newStepFixture(t)
		firstHolder, secondHolder := f.begin(), f.begin()
		firstHolder.putRow("credit1", "")
		secondHolder.putRow("credit9", "")
		txn := f.begin()
		commit := txn.submitCommit([]uint64{1, 2}, newIncrements()...)
		for _, holder := range []*testTransaction{firstHolder, secondHolder} {
			f.runTurnsUntil(func() bool { return commit.IsAnswered || txn.getTransaction().IsWaiting() })
			f.Now += delay
			f.resources.Loop.RunTurn()
			f.waitForResponse(txn.submitAbandonmentQuery())
			holder.forceOutcome()
		}
		f.requireState(f.waitForResponse(commit), expected)
	}
}

func TestCommitInterruptedBySwitchIsAbortedOnlyIfNotResent(t *testing.T) {
	for delay, expected := range map[time.Duration]api.TransactionState{api.LeaseTimeout / 2: prepared, api.LeaseTimeout: aborted} {
		f := newStepFixture(t)
		txn := f.beginInSession(1)
		request := txn.startPayroll(1, 2).GetRequest()
		f.switchLeader()
		f.advanceTime(delay)
		f.waitForResponse(txn.submitAbandonmentQuery())
		f.requireState(f.waitForResponse(f.submit(request)), expected)
	}
}

func TestFrequentSwitchesDoNotRetainOrphanedTransaction(t *testing.T) {
	f := newFixture(t)
	txn := f.beginInSession(1)
	txn.putRow("a", "1")
	for range 3 {
		f.advanceTime(api.LeaseTimeout / 3)
		f.switchLeader()
	}
	f.requireAbort(f.waitForResponse(txn.submitAbandonmentQuery()), api.AbortCause_ABORT_CAUSE_SETTLED)
}

// answerAsPendingParticipant answers the next three rounds as a participant that is executing the commit.
func (f *fixture) answerAsPendingParticipant() {
	for range 3 * service.RetryInterval / time.Millisecond {
		for _, query := range f.takeStatusQueries() {
			outcome := &api.Outcome{}
			if status := query.Request.GetStatus(); status.Conflict {
				outcome = api.NewAbortedOutcome(api.AbortCause_ABORT_CAUSE_CONFLICT)
			}
			query.Answered(&api.Response{Outcome: outcome})
		}
		f.advanceTime(time.Millisecond)
	}
}

func TestClientQueryAtPreparedCoordinatorAbortsPendingCommit(t *testing.T) {
	f := newFixture(t)
	txn := f.begin()
	txn.prepare(newPut("a", "1"))
	query := txn.forceOutcome()
	f.answerAsPendingParticipant()
	f.requireState(query, aborted)
}

func TestAbandonmentRoundsDoNotSuppressWound(t *testing.T) {
	f := newFixture(t)
	older, younger := f.begin(), f.begin()
	younger.prepare(newPut("a", "1"))
	query := younger.submitAbandonmentQuery()
	f.answerAsPendingParticipant()
	f.requireWaiting(query)
	older.putRow("a", "2")
	f.answerAsPendingParticipant()
	f.requireState(query, aborted)
}
