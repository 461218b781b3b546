package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// bulkWindowFactor times Settings.SpillBytes bounds the unapplied bulk entries of a loop.
const bulkWindowFactor = 4

// bulkRetryDelay is how often blocked bulk work checks the engine and the followers.
const bulkRetryDelay = 5 * time.Millisecond

// bulkScheduler is the flow control of a host's bulk entries. The loop gives them their CPU
// time, but sees neither the disk, the network nor the followers. Once they are in the log,
// no payment can overtake them.
type bulkScheduler struct {
	waiting []*bulkJob
	// unapplied holds the jobs whose entries count against the window.
	unapplied             []*bulkJob
	isScheduled, hasTimer bool
}

type bulkJob struct {
	leader    *leader
	session   int
	byteCount int
	propose   func()
}

func (j *bulkJob) isCancelled() bool { return j.leader.session != j.session }

// ScheduleBulk implements txn.Replica.
func (l *leader) ScheduleBulk(byteCount int, ready func()) {
	l.host.bulk.waiting = append(l.host.bulk.waiting, &bulkJob{l, l.session, byteCount, ready})
	l.host.scheduleBulkJob()
}

func (h *host) scheduleBulkJob() {
	if s := &h.bulk; !s.isScheduled && len(s.waiting) > 0 {
		s.isScheduled = true
		h.Loop.Schedule(eventloop.ClassBulk, h.runBulkJob)
	}
}

// runBulkJob runs the oldest job that the window admits.
func (h *host) runBulkJob() {
	s := &h.bulk
	s.isScheduled = false
	s.waiting, s.unapplied = slices.DeleteFunc(s.waiting, (*bulkJob).isCancelled), slices.DeleteFunc(s.unapplied, (*bulkJob).isCancelled)
	index := slices.IndexFunc(s.waiting, func(job *bulkJob) bool { return s.hasRoom(job.leader) })
	if index < 0 || h.set.Engine.IsBacklogged() {
		h.startBulkTimer()
		return
	}
	job := s.waiting[index]
	s.waiting = slices.Delete(s.waiting, index, index+1)
	proposalCount := len(job.leader.proposals)
	if job.propose(); len(job.leader.proposals) > proposalCount {
		h.holdBulkWindow(job, &job.leader.proposals[len(job.leader.proposals)-1])
	}
	h.scheduleBulkJob()
}

// hasRoom gives a partition half of the window, so that a slow one does not stop the
// others. Those without a quorum do not count at all.
func (s *bulkScheduler) hasRoom(l *leader) bool {
	var ownBytes, totalBytes int
	for _, job := range s.unapplied {
		if job.leader == l {
			ownBytes += job.byteCount
		}
		if job.leader.canReachQuorum() {
			totalBytes += job.byteCount
		}
	}
	windowBytes := bulkWindowFactor * l.host.Settings.SpillBytes
	return 2*ownBytes < windowBytes && totalBytes < windowBytes && !l.hasLaggingFollower()
}

func (h *host) startBulkTimer() {
	if s := &h.bulk; !s.hasTimer && len(s.waiting) > 0 {
		s.hasTimer = true
		h.Loop.After(bulkRetryDelay, func() {
			s.hasTimer = false
			h.scheduleBulkJob()
		})
	}
}

// holdBulkWindow counts job in the window until its last proposal is applied.
func (h *host) holdBulkWindow(job *bulkJob, last *proposal) {
	s, applied := &h.bulk, last.applied
	s.unapplied = append(s.unapplied, job)
	last.applied = func(effects storage.Effects) {
		s.unapplied = slices.DeleteFunc(s.unapplied, func(other *bulkJob) bool { return other == job })
		h.scheduleBulkJob()
		if applied != nil {
			applied(effects)
		}
	}
}

// chargeBulkSince counts the time since startTime against the loop's share of bulk work.
func (h *host) chargeBulkSince(startTime time.Duration) {
	h.Loop.ChargeBulk(h.Loop.ReadClock() - startTime)
}
