package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/escrow"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/writeset"
)

// A commit with more operations than a step is combined, locked and evaluated over several turns.
// Its locks keep the rows of its other operations unchanged meanwhile, but not those of its Adds.
// It therefore reserves each Add when it evaluates it, and later Adds respect that reservation.

// operationBytes is the share of a step that combining, locking or evaluating one operation takes.
const operationBytes = 4 << 10

// largeCommit is the progress of the call of an open transaction.
//
// Invariant: the transaction holds the locks of the first lockedCount operations, except the key on
// which it waits for pending Adds. Its writes exclude the commit's, since a handoff exports
// them, and the successor executes the commit from its beginning.
type largeCommit struct {
	// adds is the result of combineAdds for the first combinedCount mutations.
	adds          writeset.Set
	combinedCount int
	// budget is the number of operations that remain in the current step.
	budget int
	// advanceTime is when an operation was last combined, locked or evaluated.
	advanceTime time.Duration
	commitEvaluation
}

// commitEvaluation is the part of a largeCommit that depends on its locks.
type commitEvaluation struct {
	lockedCount, evaluatedCount int
	added                       addedValues
	areConditionsChecked        bool
	// writes holds those of the transaction, and the results of the first evaluatedCount mutations.
	writes writeset.Set
	// reservedAdds holds the Add of each reservation of the context.
	reservedAdds []*api.Mutation
}

func (m *Manager) getStepOperationCount() int { return max(m.Settings.StepBytes/operationBytes, 1) }

func countOperations(commit *api.Commit) int { return len(commit.Mutations) + len(commit.Conditions) }

// decideLargeCommit is decideCommit for a commit with more than getStepOperationCount operations.
func (m *Manager) decideLargeCommit(c *transaction, commit *api.Commit) bool {
	if c.commit.large == nil {
		c.commit.large = &largeCommit{}
	}
	progress := c.commit.large
	progress.budget = m.getStepOperationCount()
	isEvaluated := m.combineInSteps(c, commit) && m.loadAddedRows(c, progress.adds) && m.lockInSteps(c, commit) &&
		m.checkConditionsOnce(c, commit) && m.evaluateInSteps(c, commit)
	if !isEvaluated || !m.checkCommitBarriers(c) {
		return false
	}
	if failure := c.commit.report.Finish(commit.Conditions); failure != nil {
		m.logOutcome(c, failure)
		return false
	}
	// As in reserveAdds, a result is final only if no other Add can have changed the row, or can still.
	for index, add := range progress.reservedAdds {
		if m.needsDeltas(commit) || c.commit.reservations[index].HasOverlapped() {
			progress.writes.Put(add)
		}
	}
	c.writes, c.commit.large = progress.writes, nil
	return true
}

// runStep calls visit with *index until that reaches count, and reports whether it has. If visit
// reports false, it has arranged how the call of c continues. Otherwise that is in the next turn.
func (m *Manager) runStep(c *transaction, index *int, count int, visit func(index int) bool) bool {
	for progress := c.commit.large; *index < count; *index++ {
		if progress.budget--; progress.budget < 0 {
			m.scheduleStep(c)
			return false
		}
		if !visit(*index) {
			return false
		}
		progress.advanceTime = m.Loop.Now()
	}
	return true
}

// scheduleStep gives a turn to the oldest large commit of the loop. In turn with the others, each
// would hold its locks and memory for as long as all of them take together. Steps are bulk work,
// since they would leave the first requests of payments a sixteenth of the loop.
func (m *Manager) scheduleStep(c *transaction) {
	m.pendingSteps.addWork(c, m.newRepetition(c))
	m.Loop.Schedule(eventloop.ClassBulk, func() { m.pendingSteps.takeOldest()() })
}

func (m *Manager) combineInSteps(c *transaction, commit *api.Commit) bool {
	progress := c.commit.large
	return m.runStep(c, &progress.combinedCount, len(commit.Mutations), func(index int) bool {
		if combineAdd(&progress.adds, commit.Mutations[index]); index == len(commit.Mutations)-1 {
			excludeOtherOperations(&progress.adds, commit)
		}
		return true
	})
}

func (m *Manager) lockInSteps(c *transaction, commit *api.Commit) bool {
	progress, count := c.commit.large, countOperations(commit)
	if progress.lockedCount == count {
		// This regains the lock that waitForPendingAdds has given up.
		return progress.evaluatedCount == len(commit.Mutations) || m.lockOperation(c, commit, progress.adds, progress.evaluatedCount)
	}
	return m.checkParticipants(c, commit.Participants) && m.checkIntentBacklog(c, commit) &&
		m.runStep(c, &progress.lockedCount, count, func(index int) bool { return m.lockOperation(c, commit, progress.adds, index) })
}

func (m *Manager) checkConditionsOnce(c *transaction, commit *api.Commit) bool {
	progress := c.commit.large
	if !progress.areConditionsChecked && m.checkConditions(c, commit) {
		progress.areConditionsChecked = true
		for _, write := range c.writes.List() {
			progress.writes.Put(write)
		}
	}
	return progress.areConditionsChecked
}

func (m *Manager) evaluateInSteps(c *transaction, commit *api.Commit) bool {
	progress := c.commit.large
	return m.runStep(c, &progress.evaluatedCount, len(commit.Mutations), func(index int) bool {
		mutation := commit.Mutations[index]
		if !m.reserveIfAdmitted(c, mutation.Key) {
			return false
		}
		failure := m.rows.evaluateMutation(c, &progress.writes, mutation, &progress.added)
		if failure != nil {
			m.logOutcome(c, failure)
		}
		return failure == nil
	})
}

// reserveIfAdmitted precedes the evaluation of each mutation of key. Before the first, it reserves the
// combined Add if c has only the increment lock. It reports false if c has to wait for pending Adds.
// An Add that is refused also fails on the applied value, so the commit then aborts.
func (m *Manager) reserveIfAdmitted(c *transaction, key []byte) (isDecided bool) {
	progress := c.commit.large
	add := progress.adds.Get(key)
	if !isAdd(add) || progress.writes.Get(key) != nil || m.locks.GetMode(&c.Owner, key) != lock.Increment {
		return true
	}
	switch m.escrow.checkAdd(add, m.rows.readKey(c, key)) {
	case escrow.Undecided:
		m.escrow.waitForPendingAdds(c, add)
		return false
	case escrow.Admitted:
		m.escrow.reserveAdd(c, add)
		progress.reservedAdds = append(progress.reservedAdds, add)
	}
	return true
}

// discardEvaluation makes a large commit start again at its first lock. It must follow each
// release of its locks, and precede the end of its call.
func (m *Manager) discardEvaluation(c *transaction) {
	if c.commit.large != nil {
		c.commit.large.commitEvaluation, c.commit.uncheckedConditions = commitEvaluation{}, nil
		m.escrow.releaseReservations(c)
	}
}

// discardCommitProgress forgets the steps of the call of c.
func (m *Manager) discardCommitProgress(c *transaction) {
	m.discardEvaluation(c)
	c.commit.large, c.commit.uncheckedConditions = nil, nil
}
