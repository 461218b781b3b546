package partition

import (
	"slices"
	"sort"
	"sync"
)

// jobQueue runs the blocking jobs of one loop outside it, on at most maxRunningCount cores.
// A worker takes the next job without waiting for the loop. Only the loop adds jobs, so
// they run less often while it is behind.
type jobQueue struct {
	// runInBackground runs a function outside the loop, and post runs one on it.
	runInBackground, post func(func())
	maxRunningCount       int

	mutex        sync.Mutex
	runningCount int
	waiting      []queuedJob
}

type queuedJob struct {
	rank      uint64
	run, done func()
}

// addJob calls run outside the loop, and then done on the loop. Jobs start in the order
// of rank, and those of one rank in the order of addition.
func (q *jobQueue) addJob(rank uint64, run, done func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].rank > rank })
	q.waiting = slices.Insert(q.waiting, index, queuedJob{rank, run, done})
	if q.runningCount < q.maxRunningCount {
		q.runningCount++
		q.runInBackground(q.runJobs)
	}
}

func (q *jobQueue) runJobs() {
	for job, found := q.takeJob(); found; job, found = q.takeJob() {
		job.run()
		q.post(job.done)
	}
}

// takeJob ends the calling worker if no job waits.
func (q *jobQueue) takeJob() (job queuedJob, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.runningCount--
		return job, false
	}
	job = q.waiting[0]
	q.waiting = slices.Delete(q.waiting, 0, 1)
	return job, true
}
