package txn

import (
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
)

// maxAbandonedAbortCount bounds a partition's aborted transactions of silent clients, which every
// handoff copies. It exceeds a partition's share of 60,000 open transactions on 50.
const maxAbandonedAbortCount = 2048

// maxLoggedExpiryCount bounds the aborts that one sweep of a partition logs, so that those of a
// crashed client do not delay commits. The others stay open until the next sweep, which follows after expiryInterval.
const (
	maxLoggedExpiryCount = 128
	expiryInterval       = 100 * time.Millisecond
)

func (m *Manager) findTransaction(id api.TransactionID) *transaction { return m.transactionsByID[id] }

func (m *Manager) addTransaction(id api.TransactionID, priority int64) *transaction {
	c := newTransaction(id, priority)
	m.registerTransaction(c)
	return c
}

func (m *Manager) registerTransaction(c *transaction) {
	c.timeline.phaseStartTime = m.Loop.Now()
	m.transactionsByID[c.ID] = c
	m.transactions.addTransaction(c)
	m.busyManagers.Add(m)
	m.recordChange(c)
}

// openTransaction registers a context with the deadlines of header.
func (m *Manager) openTransaction(header *api.TransactionHeader, epoch uint64) *transaction {
	c := m.addTransaction(api.TransactionID(header.Id), header.Priority)
	now := m.Loop.Now()
	c.epoch, c.creationTime, c.activityTime = epoch, now, m.clients.getTime()
	c.leaseKey = getLeaseKey(header)
	c.deadline, c.expiresWhenIdle = now+time.Duration(header.TimeoutMs)*time.Millisecond, header.ExpiresWhenIdle
	return c
}

// recordChange must follow every change to what a handoff would hold for c. It
// also updates the memory accounting, and the summary of c.
func (m *Manager) recordChange(c *transaction) {
	m.transactions.recordState(c)
	if c.export.copyState != copyAbsent {
		c.export.copyState = copyStale
	}
	byteCount := 0
	if c.IsLinked() {
		byteCount = transactionOverheadBytes + c.writes.GetBytes() + c.getTotalLockBytes()
		if c.commit.large != nil {
			byteCount += c.commit.large.writes.GetBytes()
		}
	}
	m.addOwnBytes(byteCount - c.accountedBytes)
	c.accountedBytes = byteCount
	m.pacing.setChangedBytes(c, byteCount)
	m.countRetainedRows()
}

func (m *Manager) addOwnBytes(delta int) {
	m.ownBytes += delta
	m.AddMemoryBytes(delta)
}

// removeTransaction releases everything that c holds.
func (m *Manager) removeTransaction(c *transaction) {
	m.releaseLocks(c)
	delete(m.transactionsByID, c.ID)
	if m.transactions.removeTransaction(c); m.transactions.Len() == 0 {
		m.busyManagers.Remove(m)
	}
	m.revokeCopy(c)
	m.recordChange(c)
	c.setState(stateRemoved)
	m.respond(c, nil)
}

// discardTransaction removes a context that ends without a log entry.
func (m *Manager) discardTransaction(c *transaction) {
	m.removeTransaction(c)
	m.ended.addID(c.ID)
}

func (m *Manager) sweepTransactions() {
	m.ended.rotateIfDue(m.Loop)
	var expired, abandoned, unlogged []*transaction
	var unresolved []*resolver.Record
	for c := range m.transactions.listDue(m.Loop.Now()) {
		switch c.state {
		case stateOpen:
			if m.clients.recordPendingDelay(c); m.clients.isExpired(c) {
				expired = append(expired, c)
			} else {
				m.transactions.deferSweep(c, m.clients.getSweepTime(c))
			}
		case stateAborted:
			if m.clients.isRenewed(c.leaseKey) {
				m.retainAbortCause(c)
			}
			if m.clients.isExpired(c) {
				expired = append(expired, c)
			} else if m.clients.isIdle(c) {
				abandoned, unlogged = append(abandoned, c), append(unlogged, c)
			} else if c.abortCause == api.AbortCause_ABORT_CAUSE_TIMEOUT {
				unlogged = append(unlogged, c)
			}
		case statePrepared:
			unresolved = append(unresolved, &c.record)
		}
	}
	expired = append(expired, m.selectExcessAborts(abandoned)...)
	m.resolver.SweepPrepared(unresolved)
	recordCount := 0
	for _, c := range expired {
		if c.state == stateAborted {
			m.discardTransaction(c)
			continue
		}
		if m.needsExpiryRecord(c) {
			if recordCount++; recordCount > maxLoggedExpiryCount {
				continue
			}
		}
		m.abort(c, api.AbortCause_ABORT_CAUSE_TIMEOUT)
	}
	if recordCount > maxLoggedExpiryCount {
		m.Loop.After(expiryInterval, m.leader.RequestSweep)
	}
	m.logExpiries(slices.Concat(expired, unlogged), max(maxLoggedExpiryCount-recordCount, 0))
	m.runWoken()
}

// needsExpiryRecord reports whether the client of c could rebuild it after a failover, since its timeout has not passed.
//
// Invariant: such a transaction expires only by its record, which precedes all entries that use its locks.
func (m *Manager) needsExpiryRecord(c *transaction) bool {
	return c.leaseKey.HasSession() && m.Loop.Now() < c.deadline
}

// logExpiries logs up to maxCount aborts of those candidates whose clients would rebuild them, and so
// commit them, once a failover has lost the aborted context.
func (m *Manager) logExpiries(candidates []*transaction, maxCount int) {
	candidates = slices.DeleteFunc(candidates, func(c *transaction) bool { return c.state != stateAborted || !c.leaseKey.HasSession() })
	for _, c := range candidates[:min(len(candidates), maxCount)] {
		m.logOutcome(c, c.newAbortedOutcome(c.abortCause))
	}
}

// selectExcessAborts returns those of abandoned, the aborted transactions of silent clients, that
// the partition has no room for. It keeps the latest.
func (m *Manager) selectExcessAborts(abandoned []*transaction) []*transaction {
	switch {
	case m.GetMemoryBytes() > m.Settings.BufferBytes/2:
		return abandoned
	case len(abandoned) <= maxAbandonedAbortCount:
		return nil
	}
	slices.SortStableFunc(abandoned, func(a, b *transaction) int { return cmp.Compare(b.activityTime, a.activityTime) })
	return abandoned[maxAbandonedAbortCount:]
}

// retainAbortCause follows a renewal of c, whose client may be waiting elsewhere and has yet to learn the cause.
func (m *Manager) retainAbortCause(c *transaction) {
	c.deadline = max(c.deadline, m.Loop.Now()+api.IdleTimeout)
}

func (m *Manager) handleKeepAlive(call Call, keepAlive *api.KeepAlive) {
	for _, id := range keepAlive.TransactionIds {
		if len(id) != api.TransactionIDBytes {
			continue
		}
		if c := m.transactionsByID[api.TransactionID(id)]; c != nil {
			c.activityTime, c.timeline.client = m.clients.getTime(), cmp.Or(c.timeline.client, call.GetClient())
			m.transactions.recordTimers(c)
			if c.state == stateAborted {
				m.retainAbortCause(c)
			}
			if c.export.copyState == copyCurrent {
				c.export.copyState = copyAged
			}
		}
	}
	call.Respond(&api.Response{})
}

// releaseLocks drops the locks and reservations of c, which has aborted or been applied.
func (m *Manager) releaseLocks(c *transaction) {
	m.locks.ReleaseAll(&c.Owner)
	m.escrow.releaseReservations(c)
	c.releaseAddedRows()
}
