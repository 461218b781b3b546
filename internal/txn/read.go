package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/lock"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxPinCount bounds the pins of a partition, which are part of its state record.
const maxPinCount = 1024

func (m *Manager) handleRead(call Call, read *api.Read) {
	switch {
	case m.rejectIfSplit(call) || m.shedIfLoaded(call, LoadHigh):
	case read.SnapshotId != 0:
		m.readSnapshot(call, read)
	default:
		c := newContext(api.TransactionID{}, m.Runtime.GetWallTime())
		c.call = call
		m.execute(c)
	}
}

// executeRead serves a read outside a transaction. It takes no locks: it reads at
// an instant when no prepared transaction holds its keys.
func (m *Manager) executeRead(c *context, read *api.Read) {
	for _, key := range read.Keys {
		if !m.locks.CheckRead(&c.Owner, lock.Lock{Key: key, Mode: lock.Shared}) {
			return
		}
	}
	result := m.readView(storage.View{}, read)
	if read.Range != nil {
		if covered, ok := getPageLock(read.Range, result.ResumeKey); ok && !m.locks.CheckRead(&c.Owner, covered) {
			return
		}
	}
	m.Metrics.Increment(metrics.Reads)
	call := m.takeCall(c)
	m.replica.ConfirmLeadership(func() { call.Respond(&api.Response{Result: result}) })
}

func (m *Manager) readView(view storage.View, read *api.Read) *api.ReadResult {
	result := &api.ReadResult{Values: readValues(read.Keys, func(key []byte) *api.Value { return m.partition.Get(view, key) })}
	if read.Range != nil {
		result.Rows, result.ResumeKey = m.partition.Scan(view, read.Range, nil)
	}
	return result
}

// readSnapshot needs no confirmation of leadership: once the clock has reached
// the timestamp and no earlier prepare is pending, those versions never change.
func (m *Manager) readSnapshot(call Call, read *api.Read) {
	retry := m.unlessFrozen(func() { m.readSnapshot(call, read) })
	pin := m.partition.GetPin(read.SnapshotId)
	switch {
	case pin == nil:
		m.replica.ConfirmLeadership(func() {
			call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_SNAPSHOT_EXPIRED, "partition %d has no pin for snapshot %x", m.id, read.SnapshotId))
		})
	case read.Timestamp < pin.Timestamp:
		call.Respond(api.NewErrorResponse(api.ErrorCode_ERROR_CODE_INVALID, "timestamp %d is below the pin at %d", read.Timestamp, pin.Timestamp))
	case m.partition.State.Clock < max(read.Timestamp, 1):
		m.propose(&api.Command{Body: &api.Command_AdvanceClock{AdvanceClock: max(read.Timestamp, 1)}}, func(storage.Effects) { retry() })
	case !m.waitForPrepared(read.Timestamp, retry):
		m.Metrics.Increment(metrics.SnapshotReads)
		call.Respond(&api.Response{Result: m.readView(storage.View{Timestamp: max(read.Timestamp, 1)}, read)})
	}
}

// waitForPrepared reports whether transactions are prepared at or before
// timestamp and, if so, calls done after they have all ended.
func (m *Manager) waitForPrepared(timestamp int64, done func()) (isWaiting bool) {
	pendingCount := 0
	for _, prepared := range m.partition.ListPrepared() {
		if prepared.Record.Timestamp > timestamp {
			continue
		}
		pendingCount++
		c := m.contextsByID[api.TransactionID(prepared.Record.Id)]
		c.endCallbacks = append(c.endCallbacks, func() {
			if pendingCount--; pendingCount == 0 {
				done()
			}
		})
	}
	return pendingCount > 0
}

// handlePin waits for the prepared transactions, because one of them may be
// acknowledged already, with a timestamp from a participant whose clock is ahead.
func (m *Manager) handlePin(call Call, pin *api.Pin) {
	if m.rejectIfSplit(call) || m.shedIfLoaded(call, LoadHigh) {
		return
	}
	if len(m.partition.State.Pins) >= maxPinCount {
		m.shed(call, "the partition has too many open snapshots")
		return
	}
	m.propose(&api.Command{Body: &api.Command_Pin{Pin: pin}}, func(storage.Effects) {
		respond := func() { call.Respond(&api.Response{Timestamp: m.partition.State.Clock}) }
		if !m.waitForPrepared(m.partition.State.Clock, respond) {
			respond()
		}
	})
}

func (m *Manager) handleUnpin(call Call, unpin *api.Unpin) {
	m.propose(&api.Command{Body: &api.Command_Unpin{Unpin: unpin}}, func(storage.Effects) {
		call.Respond(&api.Response{})
		m.startCleanup()
	})
}
