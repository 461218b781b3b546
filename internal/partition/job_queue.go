package partition

import (
	"slices"
	"sort"
)

// jobQueue runs the blocking jobs of one loop outside it. The loop starts each
// job, so they take at most maxRunningCount cores, and fewer while the loop is behind.
type jobQueue struct {
	// runInBackground runs a function outside the loop, and post runs one on it.
	runInBackground, post         func(func())
	maxRunningCount, runningCount int
	waiting                       []queuedJob
}

type queuedJob struct {
	rank      uint64
	run, done func()
}

// addJob calls run outside the loop, and then done on the loop. Jobs start in the order
// of rank, and those of one rank in the order of addition.
func (q *jobQueue) addJob(rank uint64, run, done func()) {
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].rank > rank })
	q.waiting = slices.Insert(q.waiting, index, queuedJob{rank, run, done})
	q.startJob()
}

func (q *jobQueue) startJob() {
	if len(q.waiting) == 0 || q.runningCount == q.maxRunningCount {
		return
	}
	job := q.waiting[0]
	q.waiting = slices.Delete(q.waiting, 0, 1)
	q.runningCount++
	q.runInBackground(func() {
		job.run()
		q.post(func() {
			job.done()
			q.runningCount--
			q.startJob()
		})
	})
}
