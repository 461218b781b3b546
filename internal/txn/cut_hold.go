package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// This file delays a partition's commits during a cut; see cut.go.

// maxJoinDelay is how long a commit may have waited before no later hold between adjacent
// nodes begins ahead of it. Overlapping holds would otherwise starve it.
const maxJoinDelay = 5 * time.Millisecond

// maxDistantJoinDelay leaves most of abandonedDelay to the holds that have joined.
const maxDistantJoinDelay = 300 * time.Millisecond

// getJoinDelay extends maxJoinDelay to about four round trips. A queued hold delays the commits
// of its other groups meanwhile, so queues among distant nodes form chains that outlast the timeout.
func getJoinDelay(holdTimeout time.Duration) time.Duration {
	return max(maxJoinDelay, min((holdTimeout-minHoldTimeout)*4/probesPerHold, maxDistantJoinDelay))
}

// commitHold is one attempt's hold on one partition.
type commitHold struct {
	member  *cutMember
	attempt *cutAttempt
	// admittedCount is that of holdState when the hold began.
	admittedCount uint64
	// isProposed and isLogged describe the record of the attempt's timestamp.
	isProposed, isLogged bool
}

type holdState struct {
	// active holds delay commits, and queued ones begin after those commits.
	active, queued []*commitHold
	// waiters continue the delayed commits, of which the first arrived at waitStartTime.
	waiters       []func()
	waitStartTime time.Duration
	// delayedCalls holds the calls of waiters.
	delayedCalls map[Call]bool
	// admittedCount counts the commits that have passed checkHolds.
	admittedCount uint64
	// minCommitTimestamp exceeds all released cuts, which may not be logged yet.
	minCommitTimestamp int64
	// proposedClock is the partition's clock after the latest proposal is applied.
	proposedClock int64
}

func (m *Manager) getProposedClock() int64 {
	return max(m.holds.proposedClock, m.partition.State.Clock)
}

// advanceProposedClock must follow every command with which storage.Partition.Apply advances the clock.
func (m *Manager) advanceProposedClock(command *logpb.Command) {
	clock := max(m.getProposedClock(), command.GetAdvanceClock(), command.GetCut().GetTimestamp())
	if record := cmp.Or(command.GetCommit(), command.GetPrepare(), command.GetRestoreRows()); record != nil {
		clock = max(clock+1, record.Timestamp)
	} else if outcome := command.GetFinish().GetOutcome(); outcome.IsCommitted() {
		clock = max(clock, outcome.Timestamp)
	}
	m.holds.proposedClock = clock
}

// checkHolds reports whether the commit of c may get a timestamp. Otherwise it repeats
// the call of c once that is so.
func (m *Manager) checkHolds(c *context) bool {
	holds := &m.holds
	if len(holds.active) == 0 {
		holds.admittedCount++
		return true
	}
	if len(holds.waiters) == 0 {
		holds.waitStartTime, holds.delayedCalls = m.Loop.Now(), make(map[Call]bool)
	}
	holds.delayedCalls[c.call] = true
	holds.waiters = append(holds.waiters, m.newRepetition(c))
	return false
}

func (m *Manager) hasOverdueWaiters(joinDelay time.Duration) bool {
	return len(m.holds.waiters) > 0 && m.Loop.Now()-m.holds.waitStartTime >= joinDelay
}

// beginOrQueue lets a hold wait only for earlier ones, so attempts cannot deadlock. Those that
// join a later one cannot starve the commits, since the latest active hold does not advance.
func (h *commitHold) beginOrQueue() {
	m := h.member.manager
	if m.hasOverdueWaiters(h.attempt.joinDelay) && !slices.ContainsFunc(m.holds.active, func(active *commitHold) bool { return active.attempt.holdTime >= h.attempt.holdTime }) {
		m.holds.queued = append(m.holds.queued, h)
		return
	}
	m.holds.active, h.admittedCount = append(m.holds.active, h), m.holds.admittedCount
	h.attempt.recordBegunHold()
}

// acceptsTimestamp requires that nothing was admitted since the hold began, which may have timed out.
func (h *commitHold) acceptsTimestamp(timestamp int64) bool {
	m := h.member.manager
	return h.member.isServing() && h.admittedCount == m.holds.admittedCount && timestamp >= h.member.minTimestamp && timestamp <= m.getMaxTimestamp()
}

// end does nothing unless the hold is active or queued.
func (h *commitHold) end() {
	holds := &h.member.manager.holds
	isSame := func(other *commitHold) bool { return other == h }
	holds.queued, holds.active = slices.DeleteFunc(holds.queued, isSame), slices.DeleteFunc(holds.active, isSame)
	if len(holds.active) > 0 {
		return
	}
	waiters, queued := holds.waiters, holds.queued
	holds.waiters, holds.delayedCalls, holds.queued = nil, nil, nil
	for _, resume := range waiters {
		resume()
	}
	for _, next := range queued {
		next.beginOrQueue()
	}
}
