package snapshot

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// unpinBatchCount bounds the partitions whose unpins a loop starts at a time.
	unpinBatchCount = 32
	// unpinPauseFactor is the pause after a full batch, in units of maxLatency. That excludes
	// the slowest follower and the trims of undo records, for which a backlog would otherwise grow.
	unpinPauseFactor = 3
	maxUnpinPause    = time.Second
	// maxWaitingUnpinCount keeps the waiting unpins of a partition from exhausting MaxPinCount.
	maxWaitingUnpinCount = MaxPinCount / 4
)

// UnpinQueue paces a loop's unpins. A client sends those of all partitions at once, and commits
// would queue behind their entries. A partition's waiting unpins start together, so the queue
// keeps up with any rate of pins.
type UnpinQueue struct {
	// services holds the keys of jobsByService, oldest first.
	services []*Service
	// A job calls done once its unpin is complete.
	jobsByService map[*Service][]func(done func())
	// runningCount counts the partitions of the current batch whose last job is incomplete.
	runningCount, batchNumber int
	isDraining                bool
	// maxLatency is that of the jobs, of any batch, that have completed during the current one.
	maxLatency time.Duration
}

func (q *UnpinQueue) addJob(s *Service, job func(done func())) {
	if q.jobsByService == nil {
		q.jobsByService = make(map[*Service][]func(done func()))
	}
	if q.jobsByService[s] == nil {
		q.services = append(q.services, s)
	}
	if jobs := q.jobsByService[s]; len(jobs) == maxWaitingUnpinCount {
		q.jobsByService[s] = nil
		startUncountedJobs(jobs)
	}
	if q.jobsByService[s] = append(q.jobsByService[s], job); !q.isDraining {
		q.startJobs(s.leader.Loop)
	}
}

func startUncountedJobs(jobs []func(done func())) {
	for _, job := range jobs {
		job(func() {})
	}
}

// startJobs lets a full batch drain for at most service.RetryInterval, since a leader without a quorum completes
// no job. Late jobs lengthen the pause that follows.
func (q *UnpinQueue) startJobs(loop *eventloop.Loop) {
	batchNumber, startTime := q.batchNumber, loop.Now()
	startNextBatch := func() {
		if q.batchNumber == batchNumber {
			q.batchNumber, q.runningCount, q.isDraining, q.maxLatency = batchNumber+1, 0, false, 0
			q.startJobs(loop)
		}
	}
	startPause := func() {
		loop.Schedule(eventloop.ClassNew, func() { loop.After(min(unpinPauseFactor*q.maxLatency, maxUnpinPause), startNextBatch) })
	}
	done := func() {
		if q.maxLatency = max(q.maxLatency, loop.Now()-startTime); q.batchNumber != batchNumber {
			return
		}
		if q.runningCount--; q.runningCount == 0 && q.isDraining {
			startPause()
		}
	}
	for len(q.services) > 0 && q.runningCount < unpinBatchCount {
		jobs := q.jobsByService[q.services[0]]
		delete(q.jobsByService, q.services[0])
		q.services[0], q.services = nil, q.services[1:]
		q.runningCount++
		startUncountedJobs(jobs[:len(jobs)-1])
		jobs[len(jobs)-1](done)
	}
	if q.isDraining = q.runningCount == unpinBatchCount; q.isDraining {
		loop.After(service.RetryInterval, startPause)
	}
}
