package txn

import "github.com/handoffdb/handoffdb/internal/eventloop"

// unpinBatchCount bounds the unpins that a loop starts at a time.
const unpinBatchCount = 32

// unpinQueue paces a loop's unpins. A client sends those of all partitions at once, and commits
// would queue behind their entries.
type unpinQueue struct {
	// jobs call done once their unpin is complete.
	jobs []func(done func())
	// runningCount counts the incomplete jobs of the current batch.
	runningCount, batchNumber int
	isDraining                bool
}

func (q *unpinQueue) addJob(loop *eventloop.Loop, job func(done func())) {
	if q.jobs = append(q.jobs, job); !q.isDraining {
		q.startJobs(loop)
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
	for len(q.jobs) > 0 && q.runningCount < unpinBatchCount {
		job := q.jobs[0]
		q.jobs[0], q.jobs = nil, q.jobs[1:]
		q.runningCount++
		job(done)
	}
	if q.isDraining = q.runningCount == unpinBatchCount; q.isDraining {
		loop.After(retryInterval, startNextBatch)
	}
}
