package partition

import (
	"slices"
	"time"
)

const (
	// bulkRetryDelay is how long bulk work waits for a backlog to clear. It is
	// short compared with the replication round of a bulk entry.
	bulkRetryDelay = time.Millisecond
	// bulkBurst is how much unused bulk budget accumulates.
	bulkBurst = 10 * time.Millisecond
)

// bulkScheduler paces a host's bulk work before it is proposed or sent. Once in
// the ordered log, it would delay the payments behind it.
type bulkScheduler struct {
	queue    []bulkJob
	hasTimer bool
}

type bulkJob struct {
	byteCount int
	// isBlocked reports whether the job's replicas are too far behind for it.
	isBlocked func() bool
	run       func()
}

// scheduleBulk runs job in a later callback, within the node's bulk rate.
func (h *host) scheduleBulk(job bulkJob) {
	h.bulk.queue = append(h.bulk.queue, job)
	h.startBulkTimer(0)
}

func (h *host) startBulkTimer(delay time.Duration) {
	if !h.bulk.hasTimer && len(h.bulk.queue) > 0 {
		h.bulk.hasTimer = true
		h.Loop.After(delay, h.runBulkJob)
	}
}

func (h *host) runBulkJob() {
	h.bulk.hasTimer = false
	index := slices.IndexFunc(h.bulk.queue, func(job bulkJob) bool { return !job.isBlocked() })
	if index < 0 || h.set.Engine.IsBacklogged() {
		h.startBulkTimer(bulkRetryDelay)
		return
	}
	job := h.bulk.queue[index]
	if delay := h.set.reserveBulk(job.byteCount, h.Loop.Now()); delay > 0 {
		h.startBulkTimer(delay)
		return
	}
	h.bulk.queue = slices.Delete(h.bulk.queue, index, index+1)
	// The shortest delay still ends the turn between two jobs.
	h.startBulkTimer(time.Nanosecond)
	job.run()
}

// reserveBulk charges byteCount to the node's bulk budget, or returns how long
// the budget is overdrawn.
func (s *Set) reserveBulk(byteCount int, now time.Duration) (delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.bulkTime > now {
		return s.bulkTime - now
	}
	s.bulkTime = max(s.bulkTime, now-bulkBurst) + time.Duration(byteCount)*time.Second/time.Duration(s.Settings.BulkBytesPerSecond)
	return 0
}

// ScheduleBulk implements txn.Replica.
func (l *leader) ScheduleBulk(byteCount int, ready func()) {
	session := l.session
	l.host.scheduleBulk(bulkJob{
		byteCount: byteCount,
		isBlocked: func() bool { return l.session == session && (l.hasLaggingFollower() || l.hasBulkProposal()) },
		run: func() {
			if l.session == session {
				ready()
			}
		},
	})
}

// hasBulkProposal reports whether a spill or promotion is unapplied. The next one
// waits for it. Otherwise a slow loop would apply the entries of all large
// transactions in one turn, and a payment waits for several turns.
func (l *leader) hasBulkProposal() bool {
	return slices.ContainsFunc(l.proposals, func(pending proposal) bool {
		return pending.command.GetSpill() != nil || pending.command.GetPromoteBytes() > 0
	})
}
