package txn

import (
	"slices"
	"time"
)

// This file delays a partition's commits during a cut; see cut.go.

// maxJoinDelay is how long a commit may have waited before no later hold between adjacent
// nodes begins ahead of it. Overlapping holds would otherwise starve it.
const maxJoinDelay = 5 * time.Millisecond

// maxDistantJoinDelay leaves most of service.AbandonedDelay to the holds that have joined.
const maxDistantJoinDelay = 300 * time.Millisecond

// getJoinDelay extends maxJoinDelay to about four round trips. A queued hold delays the commits
// of its other groups meanwhile, so queues among distant nodes form chains that outlast the timeout.
func getJoinDelay(barrierTimeout time.Duration) time.Duration {
	return max(maxJoinDelay, min((barrierTimeout-minBarrierTimeout)*4/probesPerBarrier, maxDistantJoinDelay))
}

// commitBarrier is one attempt's hold on one partition.
type commitBarrier struct {
	member  *cutMember
	attempt *cutAttempt
	// admittedCount is that of barrierState when the hold began.
	admittedCount uint64
	// isProposed and isLogged describe the record of the attempt's timestamp.
	isProposed, isLogged bool
}

type barrierState struct {
	// active holds delay commits, and queued ones begin after those commits.
	active, queued []*commitBarrier
	// waiters continue the delayed commits, of which the first arrived at waitStartTime.
	waiters       []func()
	waitStartTime time.Duration
	// delayedCalls holds the calls of waiters.
	delayedCalls map[Call]bool
	// admittedCount counts the commits that have passed checkCommitBarriers.
	admittedCount uint64
	// minCommitTimestamp exceeds all released cuts, which may not be logged yet.
	minCommitTimestamp int64
}

// checkCommitBarriers reports whether the commit of c may get a timestamp. Otherwise it repeats
// the call of c once that is so.
func (m *Manager) checkCommitBarriers(c *transaction) bool {
	barriers := &m.barriers
	if len(barriers.active) == 0 {
		barriers.admittedCount++
		return true
	}
	if len(barriers.waiters) == 0 {
		barriers.waitStartTime, barriers.delayedCalls = m.Loop.Now(), make(map[Call]bool)
	}
	barriers.delayedCalls[c.call] = true
	barriers.waiters = append(barriers.waiters, m.newRepetition(c))
	return false
}

func (m *Manager) hasOverdueWaiters(joinDelay time.Duration) bool {
	return len(m.barriers.waiters) > 0 && m.Loop.Now()-m.barriers.waitStartTime >= joinDelay
}

// beginOrQueue lets a hold wait only for earlier ones, so attempts cannot deadlock. Those that
// join a later one cannot starve the commits, since the latest active hold does not advance.
func (h *commitBarrier) beginOrQueue() {
	m := h.member.manager
	if m.hasOverdueWaiters(h.attempt.joinDelay) && !slices.ContainsFunc(m.barriers.active, func(active *commitBarrier) bool { return active.attempt.barrierTime >= h.attempt.barrierTime }) {
		m.barriers.queued = append(m.barriers.queued, h)
		return
	}
	m.barriers.active, h.admittedCount = append(m.barriers.active, h), m.barriers.admittedCount
	h.attempt.recordBegunBarrier()
}

// acceptsTimestamp requires that nothing was admitted since the hold began, which may have timed out.
func (h *commitBarrier) acceptsTimestamp(timestamp int64) bool {
	m := h.member.manager
	return h.member.isServing() && h.admittedCount == m.barriers.admittedCount && timestamp >= h.member.minTimestamp && timestamp <= m.leader.GetMaxTimestamp()
}

// end does nothing unless the hold is active or queued.
func (h *commitBarrier) end() {
	barriers := &h.member.manager.barriers
	isSame := func(other *commitBarrier) bool { return other == h }
	barriers.queued, barriers.active = slices.DeleteFunc(barriers.queued, isSame), slices.DeleteFunc(barriers.active, isSame)
	if len(barriers.active) > 0 {
		return
	}
	waiters, queued := barriers.waiters, barriers.queued
	barriers.waiters, barriers.delayedCalls, barriers.queued = nil, nil, nil
	for _, resume := range waiters {
		resume()
	}
	for _, next := range queued {
		next.beginOrQueue()
	}
}
