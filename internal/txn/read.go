package txn

import (
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

const (
	// maxPinCount bounds the pins of a partition, which are part of its state record.
	maxPinCount = 1024
)

func (m *Manager) handleRead(call Call, read *api.Read) {
	switch {
	case m.leader.RejectIfSplit(call) || m.rejectIfRestoreLocked(call):
	case read.SnapshotId != 0:
		m.readSnapshot(call, read, false)
	case isEmptyRead(read):
		m.leader.ConfirmLeadership(func() {
			call.Respond(&api.Response{Result: &api.ReadResult{}, Timestamp: m.getStartTimeBound(), SourceTags: m.partition.State.Restore.GetBoundary().GetSourceTags()})
		})
	case read.Range != nil:
		m.startScan(call, read.Range)
	default:
		m.startRead(call, false, nil)
	}
}

func isEmptyRead(read *api.Read) bool { return len(read.Keys) == 0 && read.Range == nil }

// startRead executes a linearizable read. isConfirmed is set if a quorum has confirmed
// this leader since call arrived. Without scan, it reads any range on the loop.
func (m *Manager) startRead(call Call, isConfirmed bool, scan *pendingPage) {
	c := newTransaction(api.TransactionID{}, m.Runtime.GetWallTime())
	c.call, c.isReadConfirmed, c.scan = call, isConfirmed, scan
	m.waitingReads.AddRead()
	if m.executeCall(c); c.call != nil && m.refuseIfReadBlocked(c) {
		m.waitingReads.RemoveRead()
		m.takeCall(c)
	} else if c.call != nil && (m.waitingReads.Len() > service.MaxWaitingReadCount || m.IsMemoryFull()) {
		m.waitingReads.RemoveRead()
		m.waitingReads.ShedCall(m.takeCall(c))
	} else {
		m.reviewRead(c, readWait{maxHolderAge: initialMaxHolderAge})
	}
}

func (m *Manager) startConfirmedRead(call Call, scan *pendingPage) {
	if !m.rejectIfRestoreLocked(call) {
		m.startRead(call, true, scan)
	}
}

// executeRead serves a read outside a transaction. It takes no locks: it reads at
// an instant when no prepared transaction holds its keys.
func (m *Manager) executeRead(c *transaction, read *api.Read) {
	for _, key := range read.Keys {
		if !m.locks.CheckRead(&c.Owner, lock.Lock{Key: key, Mode: lock.Shared}) {
			return
		}
	}
	result := m.readCurrentView(c, read)
	if read.Range != nil {
		if covered, ok := getPageLock(read.Range, result.ResumeKey); ok && !m.locks.CheckRead(&c.Owner, covered) {
			return
		}
	}
	m.respondToRead(c, result)
}

// readCurrentView returns the applied rows for the read of c.
func (m *Manager) readCurrentView(c *transaction, read *api.Read) *api.ReadResult {
	if c.scan == nil {
		return m.partition.Rows.Read(storage.View{}, read, m.Settings.StepBytes)
	}
	result := m.partition.Rows.Read(storage.View{}, &api.Read{Keys: read.Keys}, m.Settings.StepBytes)
	result.Rows, result.ResumeKey = c.scan.page.GetRows()
	return result
}

// listReadLocks returns the locks that cover the keys of read, and its range as far as result has read it.
func listReadLocks(read *api.Read, result *api.ReadResult) (locks []lock.Lock) {
	for _, key := range read.Keys {
		locks = append(locks, lock.Lock{Key: key, Mode: lock.Shared})
	}
	if read.Range != nil {
		if covered, ok := getPageLock(read.Range, result.ResumeKey); ok {
			locks = append(locks, covered)
		}
	}
	return locks
}

// respondToRead ends the read of c, and sends result once the leadership is confirmed.
func (m *Manager) respondToRead(c *transaction, result *api.ReadResult) {
	m.waitingReads.RemoveRead()
	call := m.takeCall(c)
	respond := func() {
		m.Metrics.Increment(metrics.Reads)
		call.Respond(&api.Response{Result: result})
	}
	switch {
	case c.isReadConfirmed:
		if service.ReserveResult(&m.leader, call, result, m, (*Manager).retryConfirmedRead) {
			respond()
		}
	case service.IsLargeResult(result):
		// A partition without a quorum must not hold the memory that all partitions share,
		// so the result is read again after the confirmation.
		byteCount := result.SizeVT()
		m.leader.ConfirmLeadership(m.leader.SkipIfFrozen(func() {
			call.WaitForResultMemory(byteCount, m.leader.SkipIfFrozen(func() { m.retryConfirmedRead(call) }))
		}))
	default:
		m.leader.ConfirmLeadership(respond)
	}
}

// readSnapshot needs no confirmation of leadership: once the clock has reached
// the timestamp and no earlier prepare of these keys is pending, those versions never change.
// isRepeated is set if the rows were just read, and memory for them is now reserved.
func (m *Manager) readSnapshot(call Call, read *api.Read, isRepeated bool) {
	retry := m.leader.SkipIfFrozen(func() { m.readSnapshot(call, read, false) })
	pin, timestamp := m.partition.History.GetPin(read.SnapshotId), max(read.Timestamp, 1)
	switch {
	case !m.isPinned(read):
		m.leader.RespondAsLeader(call, service.NewSnapshotExpiredResponse(m.id, read.SnapshotId))
	case read.Timestamp > m.leader.GetMaxTimestamp():
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID,
			"timestamp is %d, expected %d to %d", read.Timestamp, pin.Timestamp, m.leader.GetMaxTimestamp()))
	case !m.verifyTimestamp(timestamp):
		m.leader.ShedCall(call, fmt.Sprintf("timestamp %d is ahead of all clocks that partition %d knows", timestamp, m.id))
	case m.partition.State.Clock < timestamp:
		m.leader.Propose(&logpb.Command{Body: &logpb.Command_AdvanceClock{AdvanceClock: timestamp}}, func(storage.Effects) { retry() })
	case isEmptyRead(read):
		// An empty read only advances the clock, so it waits for no prepared transaction.
		call.Respond(&api.Response{Result: &api.ReadResult{}})
	case m.waitForWriters(call, newReadScope(read, timestamp), retry):
	case isRepeated:
		m.respondToSnapshotRead(call, m.partition.Rows.Read(storage.View{Timestamp: timestamp}, read, m.Settings.StepBytes))
	default:
		m.startSnapshotRead(call, read, storage.View{Timestamp: timestamp})
	}
}

// isPinned reports whether the versions of read are retained. A later pin is a renewal that
// came after the expiry. A timestamp above the cut is the response of such a pin on another partition.
func (m *Manager) isPinned(read *api.Read) bool {
	pin := m.partition.History.GetPin(read.SnapshotId)
	return pin != nil && read.Timestamp >= pin.Timestamp && (pin.MaxCutTimestamp == 0 || read.Timestamp <= pin.MaxCutTimestamp) && !mayPrecedeLoss(read, pin)
}

func (m *Manager) respondToSnapshotRead(call Call, result *api.ReadResult) {
	if service.ReserveResult(&m.leader, call, result, m, (*Manager).retrySnapshotRead) {
		m.Metrics.Increment(metrics.SnapshotReads)
		call.Respond(&api.Response{Result: result})
	}
}

// handlePin waits for the prepared writers of the snapshot's range, because one of them may
// be acknowledged already, with a timestamp from a participant whose clock is ahead.
func (m *Manager) handlePin(call Call, pin *api.Pin) {
	if m.leader.RejectIfSplit(call) || m.rejectIfRestoreLocked(call) {
		return
	}
	isNew := m.partition.History.GetPin(pin.SnapshotId) == nil
	// With skewed clocks, a renewal's new pin could serve a snapshot that included lost commits.
	if isNew && m.partition.State.LostBefore != 0 && isMarkedRenewal(call.GetRequest()) {
		m.leader.RespondAsLeader(call, service.NewSnapshotExpiredResponse(m.id, pin.SnapshotId))
		return
	}
	if isNew && m.hasSilentPartition() && m.refuseIfAnyBlocked(call, m.listPreparedWriters(newPinScope(call.GetRequest(), m.partition.State.Clock))) {
		return
	}
	if isNew && len(m.partition.State.Pins)+m.pendingPinCount >= maxPinCount {
		response := m.leader.NewShedResponse(fmt.Sprintf("partition %d has reached its limit of %d open snapshots", m.id, maxPinCount), service.MinRetryDelay)
		response.Error.LimitReached = true
		call.Respond(response)
		return
	}
	m.pendingPinCount++
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_Pin{Pin: pin}}, func(storage.Effects) {
		m.pendingPinCount--
		m.schedulePinCheck()
		respond := func() { m.completePin(call) }
		if !m.waitForWriters(call, newPinScope(call.GetRequest(), m.partition.State.Clock), respond) {
			respond()
		}
	})
}

func (m *Manager) handleUnpin(call Call, unpin *api.Unpin) {
	m.unpins.addJob(m, func(done func()) {
		if m.leader.IsFrozen() {
			done()
		} else {
			m.executeUnpin(call, unpin, done)
		}
	})
}

// executeUnpin acknowledges only if no later leader of the request's range has the pin. The
// one-way copy of an Unpin has no range generation.
func (m *Manager) executeUnpin(call Call, unpin *api.Unpin, done func()) {
	if call.GetRequest().RangeGeneration != 0 && m.leader.RejectIfSplit(call) {
		done()
		return
	}
	if m.partition.History.GetPin(unpin.SnapshotId) == nil && m.pendingPinCount == 0 {
		m.leader.ConfirmLeadership(func() {
			call.Respond(&api.Response{})
			done()
		})
		return
	}
	m.leader.Propose(&logpb.Command{Body: &logpb.Command_Unpin{Unpin: unpin}}, func(storage.Effects) {
		call.Respond(&api.Response{})
		m.sweepCuts()
		m.startCleanup()
		done()
	})
}
