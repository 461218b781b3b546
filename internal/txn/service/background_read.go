package service

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// MaxBackgroundReadCount bounds a loop's concurrent scans and snapshot reads, and with them
// the cores that they take and the results that no quota counts yet.
const MaxBackgroundReadCount = 4

// BackgroundRead opens a read on the loop. read then runs outside it and returns the size of
// its result, and done runs on the loop again. A nil read cancels it.
type BackgroundRead func() (read func() (byteCount int), done func())

// readQueue holds the background reads of one loop.
type readQueue struct {
	waiting      []BackgroundRead
	runningCount int
}

// AddBackgroundRead queues a read that may wait for the disk.
func (e *Environment) AddBackgroundRead(open BackgroundRead) {
	e.reads.waiting = append(e.reads.waiting, open)
	e.startBackgroundReads()
}

// startBackgroundReads treats a large result as bulk work. Its read counts as running until
// the scheduler gets to it, so a busy loop slows large scans down.
func (e *Environment) startBackgroundReads() {
	for q := &e.reads; len(q.waiting) > 0 && q.runningCount < MaxBackgroundReadCount; {
		open := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		read, done := open()
		if read == nil {
			continue
		}
		q.runningCount++
		e.Runtime.Go(func() {
			class := eventloop.ClassStarted
			if read() >= api.LargeMessageBytes {
				class = eventloop.ClassBulk
			}
			e.Loop.Schedule(class, func() {
				q.runningCount--
				done()
				e.startBackgroundReads()
			})
		})
	}
}

// HasBackgroundReads reports whether the done of an opened read is yet to be called.
func (e *Environment) HasBackgroundReads() bool { return e.reads.runningCount > 0 }
