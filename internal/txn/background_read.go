package txn

import (
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxBackgroundReadCount bounds a loop's concurrent scans and snapshot reads, and with them
// the cores that they take and the results that no quota counts yet.
const maxBackgroundReadCount = 4

// backgroundRead opens a read on the loop. read then runs outside it and returns the size of
// its result, and done runs on the loop again. A nil read cancels it.
type backgroundRead func() (read func() (byteCount int), done func())

// readQueue holds the background reads of one loop.
type readQueue struct {
	waiting      []backgroundRead
	runningCount int
}

func (r *Resources) addBackgroundRead(open backgroundRead) {
	r.reads.waiting = append(r.reads.waiting, open)
	r.startBackgroundReads()
}

// startBackgroundReads treats a large result as bulk work. Its read counts as running until
// the scheduler gets to it, so a busy loop slows large scans down.
func (r *Resources) startBackgroundReads() {
	for q := &r.reads; len(q.waiting) > 0 && q.runningCount < maxBackgroundReadCount; {
		open := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		read, done := open()
		if read == nil {
			continue
		}
		q.runningCount++
		r.Runtime.Go(func() {
			class := eventloop.ClassStarted
			if read() >= api.LargeMessageBytes {
				class = eventloop.ClassBulk
			}
			r.Loop.Schedule(class, func() {
				q.runningCount--
				done()
				r.startBackgroundReads()
			})
		})
	}
}

// addWaitingRead is addBackgroundRead for a read outside a transaction, which counts as
// waiting meanwhile.
func (m *Manager) addWaitingRead(call Call, open backgroundRead) {
	if m.waitingReadCount >= maxWaitingReadCount || m.IsMemoryFull() {
		m.shedWaitingRead(call)
		return
	}
	m.waitingReadCount++
	m.addBackgroundRead(func() (func() int, func()) {
		if m.isFrozen {
			return nil, nil
		}
		read, done := open()
		return read, m.skipIfFrozen(func() {
			m.waitingReadCount--
			done()
		})
	})
}

// startScan executes a linearizable read with a range. It confirms the leadership first, so
// that a partition without a quorum holds no pages.
func (m *Manager) startScan(call Call, bounds *api.RangeRead) {
	m.replica.ConfirmLeadership(m.skipIfFrozen(func() {
		m.addWaitingRead(call, func() (func() int, func()) {
			page, read := m.partition.Rows.OpenPage(storage.View{}, bounds, nil)
			return read, func() { m.startConfirmedRead(call, &pendingPage{page: page}) }
		})
	}))
}

// startSnapshotRead reads versions that no longer change. The pin may end while the read waits
// for its turn, and a trim may then have deleted them.
func (m *Manager) startSnapshotRead(call Call, request *api.Read, view storage.View) {
	m.addWaitingRead(call, func() (func() int, func()) {
		if !m.isPinned(request) {
			return func() int { return 0 }, func() { m.readSnapshot(call, request, false) }
		}
		detached, release := m.partition.Rows.Detach()
		var result *api.ReadResult
		return func() int {
			defer release()
			result = detached.Read(view, request, m.Settings.StepBytes)
			return result.SizeVT()
		}, func() { m.respondToSnapshotRead(call, result) }
	})
}

// pendingPage is the scan of a context's request.
type pendingPage struct {
	sequence uint64
	bounds   *api.RangeRead
	// page is nil until it is read.
	page *storage.Page
}

// preparePage reports whether c has read the page of its statement. Otherwise the statement
// is executed again once it has. A resent statement continues the same read.
func (m *Manager) preparePage(c *transaction, bounds *api.RangeRead) bool {
	if c.scan != nil && c.scan.sequence == c.sequence && proto.Equal(c.scan.bounds, bounds) {
		return c.scan.page != nil
	}
	scan := &pendingPage{sequence: c.sequence, bounds: bounds}
	c.scan = scan
	m.locks.CancelWait(&c.Owner)
	m.addBackgroundRead(func() (func() int, func()) {
		if m.isFrozen || c.scan != scan {
			return nil, nil
		}
		page, read := m.partition.Rows.OpenPage(storage.View{TransactionID: c.ID[:]}, bounds, c.writes.listRange(bounds.Start, bounds.End))
		return read, m.skipIfFrozen(func() {
			if scan.page = page; c.scan == scan && c.call.GetRequest().GetStatement() != nil && c.sequence == scan.sequence {
				m.executeCall(c)
			}
		})
	})
	return false
}
