package cut

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// maxJoinDelay is how long a commit may have waited before no later barrier between adjacent
// nodes begins ahead of it. Overlapping barriers would otherwise starve it.
const maxJoinDelay = 5 * time.Millisecond

// maxDistantJoinDelay leaves most of service.AbandonedDelay to the barriers that have joined.
const maxDistantJoinDelay = 300 * time.Millisecond

// getJoinDelay extends maxJoinDelay to about four round trips. A queued barrier delays the commits
// of its other groups meanwhile, so queues among distant nodes form chains that outlast the timeout.
func getJoinDelay(barrierTimeout time.Duration) time.Duration {
	return max(maxJoinDelay, min((barrierTimeout-minBarrierTimeout)*4/probesPerBarrier, maxDistantJoinDelay))
}

// commitBarrier is one attempt's barrier on one partition.
type commitBarrier struct {
	member  *cutMember
	attempt *cutAttempt
	// admittedCount is that of barrierState when the barrier began.
	admittedCount uint64
	// isProposed and isLogged describe the record of the attempt's timestamp.
	isProposed, isLogged bool
}

type delayedCommit struct {
	call   service.Call
	resume func()
}

type barrierState struct {
	// active barriers delay commits, and queued ones begin after those commits.
	active, queued []*commitBarrier
	// waiters continue the delayed commits, of which the first arrived at waitStartTime.
	waiters       []delayedCommit
	waitStartTime time.Duration
	// delayedCalls holds the calls of waiters.
	delayedCalls map[service.Call]bool
	// admittedCount counts the commits that have passed checkCommitBarriers.
	admittedCount uint64
	// minCommitTimestamp exceeds all released cuts, which may not be logged yet.
	minCommitTimestamp int64
}

// AdmitCommit reports whether a commit or prepare record may be proposed in this callback, with a
// timestamp of at least GetMinCommitTimestamp. Otherwise the caller must call DelayCommit.
func (s *Service) AdmitCommit() (isAdmitted bool) {
	if len(s.barriers.active) > 0 {
		return false
	}
	s.barriers.admittedCount++
	return true
}

// GetMinCommitTimestamp exceeds all released cuts, which may not be logged yet.
func (s *Service) GetMinCommitTimestamp() int64 { return s.barriers.minCommitTimestamp }

// DelayCommit calls resume once no barrier is active. call is the commit.
func (s *Service) DelayCommit(call service.Call, resume func()) {
	barriers := &s.barriers
	if len(barriers.waiters) == 0 {
		barriers.waitStartTime, barriers.delayedCalls = s.leader.Loop.Now(), make(map[service.Call]bool)
	}
	barriers.delayedCalls[call] = true
	barriers.waiters = append(barriers.waiters, delayedCommit{call, resume})
}

// IsDelayed reports whether call waits in DelayCommit.
func (s *Service) IsDelayed(call service.Call) bool { return s.barriers.delayedCalls[call] }

func (s *Service) hasOverdueWaiters(joinDelay time.Duration) bool {
	return len(s.barriers.waiters) > 0 && s.leader.Loop.Now()-s.barriers.waitStartTime >= joinDelay
}

// beginOrQueue lets a barrier wait only for earlier ones, so attempts cannot deadlock. Those that
// join a later one cannot starve the commits, since the latest active barrier does not advance.
func (h *commitBarrier) beginOrQueue() {
	s := h.member.service
	if s.hasOverdueWaiters(h.attempt.joinDelay) && !slices.ContainsFunc(s.barriers.active, func(active *commitBarrier) bool { return active.attempt.barrierTime >= h.attempt.barrierTime }) {
		s.barriers.queued = append(s.barriers.queued, h)
		return
	}
	s.barriers.active, h.admittedCount = append(s.barriers.active, h), s.barriers.admittedCount
	h.attempt.recordBegunBarrier()
}

// acceptsTimestamp requires that nothing was admitted since the barrier began, which may have timed out.
func (h *commitBarrier) acceptsTimestamp(timestamp int64) bool {
	s := h.member.service
	return h.member.isServing() && h.admittedCount == s.barriers.admittedCount && timestamp >= h.member.minTimestamp && timestamp <= s.leader.GetMaxTimestamp()
}

// end does nothing unless the barrier is active or queued.
func (h *commitBarrier) end() {
	barriers := &h.member.service.barriers
	isSame := func(other *commitBarrier) bool { return other == h }
	barriers.queued, barriers.active = slices.DeleteFunc(barriers.queued, isSame), slices.DeleteFunc(barriers.active, isSame)
	h.member.service.resumeCommits()
}

// resumeCommits continues the delayed commits, over several turns if need be, and then begins
// the queued barriers. It stops while a barrier is active.
func (s *Service) resumeCommits() {
	barriers := &s.barriers
	for resumedCount := 0; len(barriers.active) == 0 && len(barriers.waiters) > 0; resumedCount++ {
		if resumedCount > 0 && s.leader.Loop.IsTurnOver() {
			s.leader.Loop.Schedule(eventloop.ClassStarted, s.resumeCommits)
			return
		}
		next := barriers.waiters[0]
		barriers.waiters[0], barriers.waiters = delayedCommit{}, barriers.waiters[1:]
		delete(barriers.delayedCalls, next.call)
		next.resume()
	}
	if len(barriers.active) > 0 {
		return
	}
	queued := barriers.queued
	barriers.waiters, barriers.delayedCalls, barriers.queued = nil, nil, nil
	for _, next := range queued {
		next.beginOrQueue()
	}
}
