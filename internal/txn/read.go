package txn

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

func (m *Manager) handleRead(call Call) {
	read := call.GetRequest().GetRead()
	switch {
	case m.leader.RejectIfSplit(call) || m.rejectIfRestoreLocked(call):
	case read.IsEmpty():
		m.leader.ConfirmLeadership(func() {
			call.Respond(&api.Response{Result: &api.ReadResult{}, Timestamp: m.records.GetStartTimeBound(), SourceTags: m.partition.State.Restore.GetBoundary().GetSourceTags()})
		})
	case read.Range != nil:
		m.startScan(call, read.Range)
	default:
		m.startRead(call, false, nil)
	}
}

// startRead executes a linearizable read. isConfirmed is set if a quorum has confirmed
// this leader since call arrived. Without scan, it reads any range on the loop.
func (m *Manager) startRead(call Call, isConfirmed bool, scan *pendingPage) {
	c := newTransaction(api.TransactionID{}, m.Runtime.GetWallTime())
	c.call, c.read.isConfirmed, c.read.scan = call, isConfirmed, scan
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
	if c.read.scan == nil {
		return m.partition.Rows.Read(storage.View{}, read, m.Settings.StepBytes)
	}
	result := m.partition.Rows.Read(storage.View{}, &api.Read{Keys: read.Keys}, m.Settings.StepBytes)
	result.Rows, result.ResumeKey = c.read.scan.page.GetRows()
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
	case c.read.isConfirmed:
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

// refuseIfReadBlocked is resolver.Service.RefuseIfBlocked for the waiting read of c.
func (m *Manager) refuseIfReadBlocked(c *transaction) (isRefused bool) {
	if !m.resolver.HasSilentPartition() {
		return false
	}
	for holder := range m.locks.ListBlockers(&c.Owner) {
		if m.resolver.RefuseIfBlocked(c.call, &holder.Value.record) {
			return true
		}
	}
	return false
}
