package txn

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
	// maxWaitingUnpinCount keeps the waiting unpins of a partition from exhausting maxPinCount.
	maxWaitingUnpinCount = maxPinCount / 4
)

// unpinQueue paces a loop's unpins. A client sends those of all partitions at once, and commits
// would queue behind their entries. A partition's waiting unpins start together, so the queue
// keeps up with any rate of pins.
type unpinQueue struct {
	// managers holds the keys of jobsByManager, oldest first.
	managers []*Manager
	// A job calls done once its unpin is complete.
	jobsByManager map[*Manager][]func(done func())
	// runningCount counts the partitions of the current batch whose last job is incomplete.
	runningCount, batchNumber int
	isDraining                bool
	// maxLatency is that of the jobs, of any batch, that have completed during the current one.
	maxLatency time.Duration
}

func (q *unpinQueue) addJob(m *Manager, job func(done func())) {
	if q.jobsByManager == nil {
		q.jobsByManager = make(map[*Manager][]func(done func()))
	}
	if q.jobsByManager[m] == nil {
		q.managers = append(q.managers, m)
	}
	if jobs := q.jobsByManager[m]; len(jobs) == maxWaitingUnpinCount {
		q.jobsByManager[m] = nil
		startUncountedJobs(jobs)
	}
	if q.jobsByManager[m] = append(q.jobsByManager[m], job); !q.isDraining {
		q.startJobs(m.Loop)
	}
}

func startUncountedJobs(jobs []func(done func())) {
	for _, job := range jobs {
		job(func() {})
	}
}

// startJobs lets a full batch drain for at most service.RetryInterval, since a leader without a quorum completes
// no job. Late jobs lengthen the pause that follows.
func (q *unpinQueue) startJobs(loop *eventloop.Loop) {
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
	for len(q.managers) > 0 && q.runningCount < unpinBatchCount {
		jobs := q.jobsByManager[q.managers[0]]
		delete(q.jobsByManager, q.managers[0])
		q.managers[0], q.managers = nil, q.managers[1:]
		q.runningCount++
		startUncountedJobs(jobs[:len(jobs)-1])
		jobs[len(jobs)-1](done)
	}
	if q.isDraining = q.runningCount == unpinBatchCount; q.isDraining {
		loop.After(service.RetryInterval, startPause)
	}
}
