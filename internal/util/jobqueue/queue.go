// Package jobqueue runs the blocking jobs of an event loop, with bounded concurrency.
package jobqueue

import (
	"slices"
	"sort"
)

// Queue runs the blocking jobs of one loop outside it. The loop starts each
// job, so they take at most maxRunningCount cores, and fewer while the loop is behind.
type Queue struct {
	// runInBackground runs a function outside the loop, and post runs one on it.
	runInBackground, post         func(func())
	maxRunningCount, runningCount int
	waiting                       []queuedJob
}

// New returns a queue that runs its jobs with runInBackground, and reports their ends with post.
func New(runInBackground, post func(func()), maxRunningCount int) *Queue {
	return &Queue{runInBackground: runInBackground, post: post, maxRunningCount: maxRunningCount}
}

type queuedJob struct {
	rank      uint64
	run, done func()
}

// AddJob calls run outside the loop, and then done on the loop. Jobs start in the order
// of rank, and those of one rank in the order of addition.
func (q *Queue) AddJob(rank uint64, run, done func()) {
	index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].rank > rank })
	q.waiting = slices.Insert(q.waiting, index, queuedJob{rank, run, done})
	q.startJob()
}

func (q *Queue) startJob() {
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
