package txn

import "github.com/handoffdb/handoffdb/internal/eventloop"

// unpinBatchCount bounds the partitions whose unpins a loop starts at a time.
const unpinBatchCount = 32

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
}

func (q *unpinQueue) addJob(m *Manager, job func(done func())) {
	if q.jobsByManager == nil {
		q.jobsByManager = make(map[*Manager][]func(done func()))
	}
	if q.jobsByManager[m] == nil {
		q.managers = append(q.managers, m)
	}
	if q.jobsByManager[m] = append(q.jobsByManager[m], job); !q.isDraining {
		q.startJobs(m.Loop)
	}
}

// startJobs lets a full batch drain for at most retryInterval, since a leader without a quorum completes no job.
func (q *unpinQueue) startJobs(loop *eventloop.Loop) {
	batchNumber := q.batchNumber
	startNextBatch := func() {
		loop.Schedule(eventloop.ClassNew, func() {
			if q.batchNumber == batchNumber {
				q.batchNumber, q.runningCount, q.isDraining = batchNumber+1, 0, false
				q.startJobs(loop)
			}
		})
	}
	done := func() {
		if q.batchNumber != batchNumber {
			return
		}
		if q.runningCount--; q.runningCount == 0 && q.isDraining {
			startNextBatch()
		}
	}
	for len(q.managers) > 0 && q.runningCount < unpinBatchCount {
		jobs := q.jobsByManager[q.managers[0]]
		delete(q.jobsByManager, q.managers[0])
		q.managers[0], q.managers = nil, q.managers[1:]
		q.runningCount++
		for _, job := range jobs[:len(jobs)-1] {
			job(func() {})
		}
		jobs[len(jobs)-1](done)
	}
	if q.isDraining = q.runningCount == unpinBatchCount; q.isDraining {
		loop.After(retryInterval, startNextBatch)
	}
}
