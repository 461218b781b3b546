package service

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

const (
	// MaxBackgroundReadCount bounds a loop's concurrent scans and snapshot reads, and with them
	// the cores that they take and the results that no quota counts yet.
	MaxBackgroundReadCount = 4
	// Once a loop has maxQueuedReadCount waiting reads, a connection may have only MaxBackgroundReadCount
	// of them instead of MaxWaitingReadCount. Others therefore cannot exclude a connection with few reads.
	maxQueuedReadCount = 2 * MaxWaitingReadCount
)

// BackgroundRead opens a read on the loop. read then runs outside it and returns the size of
// its result, and done runs on the loop again. A nil read cancels it.
type BackgroundRead func() (read func() (byteCount int), done func())

// readQueue holds the background reads of one loop. Connections take turns.
type readQueue struct {
	// waitingByConnection has the node's own reads under nil. turns has each of its keys once.
	waitingByConnection        map[env.Sender][]BackgroundRead
	turns                      []env.Sender
	waitingCount, runningCount int
}

func (q *readQueue) addRead(connection env.Sender, open BackgroundRead) {
	if q.waitingByConnection == nil {
		q.waitingByConnection = map[env.Sender][]BackgroundRead{}
	}
	waiting := q.waitingByConnection[connection]
	if len(waiting) == 0 {
		q.turns = append(q.turns, connection)
	}
	q.waitingByConnection[connection] = append(waiting, open)
	q.waitingCount++
}

func (q *readQueue) takeRead() (open BackgroundRead) {
	connection := q.turns[0]
	waiting := q.waitingByConnection[connection]
	open, waiting[0], q.turns[0], q.turns = waiting[0], nil, nil, q.turns[1:]
	if len(waiting) == 1 {
		delete(q.waitingByConnection, connection)
	} else {
		q.waitingByConnection[connection], q.turns = waiting[1:], append(q.turns, connection)
	}
	q.waitingCount--
	return open
}

// AddBackgroundRead queues a read that may wait for the disk, for connection or for the node itself if that is
// nil. The caller bounds the number of its reads. A client's request otherwise uses AddReadForCall.
func (e *Environment) AddBackgroundRead(connection env.Sender, open BackgroundRead) {
	e.reads.addRead(connection, open)
	e.startBackgroundReads()
}

// AddReadForCall is AddBackgroundRead for a request that holds no state. It sheds call instead of calling
// open if too many reads wait, or if the timeout of call has passed when its turn comes.
func (e *Environment) AddReadForCall(call Call, open BackgroundRead) {
	maxCount := MaxWaitingReadCount
	// Open transactions can keep the memory full for long, and must not stop feeds and the archive.
	if e.reads.waitingCount >= maxQueuedReadCount || e.IsMemoryFull() {
		maxCount = MaxBackgroundReadCount
	}
	connection := call.GetConnection()
	if len(e.reads.waitingByConnection[connection]) >= maxCount {
		e.ShedCall(call, fmt.Sprintf("the connection has reached its limit of %d reads that wait for the disk on one event loop", maxCount))
		return
	}
	e.AddBackgroundRead(connection, func() (func() int, func()) {
		if e.DropIfLate(call) {
			return nil, nil
		}
		return open()
	})
}

// ReadInBackground is AddReadForCall for a leader. It does nothing once l is frozen, since the
// replica then passes call to the next leader.
func (l *Leadership) ReadInBackground(call Call, open BackgroundRead) {
	if l.isFrozen {
		return
	}
	l.AddReadForCall(call, func() (func() int, func()) {
		if l.isFrozen {
			return nil, nil
		}
		read, done := open()
		return read, l.SkipIfFrozen(done)
	})
}

// startBackgroundReads treats a large result as bulk work. Its read counts as running until
// the scheduler gets to it, so a busy loop slows large scans down.
func (e *Environment) startBackgroundReads() {
	for q := &e.reads; q.waitingCount > 0 && q.runningCount < MaxBackgroundReadCount; {
		read, done := q.takeRead()()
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
