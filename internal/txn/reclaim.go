package txn

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/txn/lock"
	"github.com/handoffdb/handoffdb/internal/txn/resolver"
)

// sealedManager is a frozen Manager, with its state at the seal.
type sealedManager struct {
	*Manager
	// sealTime is on the clock of the leases.
	sealTime    time.Duration
	copiedCount int
}

// NewSuccessor must directly follow Freeze. It returns a Manager for the case that this node
// consumes that handoff itself. Its ImportStep then takes the transactions and their locks from m,
// which must be closed by then, instead of building them again. Few switches need it, so only
// that call initializes it.
func (m *Manager) NewSuccessor() *Manager {
	return &Manager{Resources: m.Resources, predecessor: &sealedManager{m, m.clients.getTime(), m.countCopiedTransactions()}}
}

// HasPredecessor reports whether m is a result of NewSuccessor, which takes no ImportChunk.
func (m *Manager) HasPredecessor() bool { return m.predecessor != nil }

// isCopied reports whether the exported chunks hold exactly the state of c.
func (c *transaction) isCopied() bool { return !c.hasRecord() && c.export.copyState == copyCurrent }

func (m *Manager) countCopiedTransactions() (count int) {
	for _, c := range m.transactions.Members() {
		if c.isCopied() {
			count++
		}
	}
	return count
}

// reclaimTransactions has the effect of importing all chunkCount chunks of the predecessor's handoff.
// It does nothing if one of their transactions has changed since the seal.
func (m *Manager) reclaimTransactions(chunkCount int) {
	previous := m.predecessor
	m.predecessor = nil
	if previous.chunkCount != chunkCount || previous.countCopiedTransactions() != previous.copiedCount {
		m.initialize(previous.partition, lock.NewTable[*transaction]())
		return
	}
	owners := make([]*lock.Owner[*transaction], previous.transactions.Len())
	for index, c := range previous.transactions.Members() {
		owners[index] = &c.Owner
	}
	m.initialize(previous.partition, previous.locks.TakeLocks(owners))
	m.readOnly.commits, m.importedCount = previous.readOnly.commits, chunkCount
	for _, c := range previous.transactions.Members() {
		if !c.isCopied() {
			// Start restores a prepared transaction from its record.
			m.locks.ReleaseAll(&c.Owner)
			continue
		}
		// These are the fields that importTransaction sets.
		*c = transaction{
			Owner: c.Owner, state: c.state, handedOffState: c.handedOffState, isInherited: true, record: resolver.Record{ID: c.ID, Owner: c},
		}
		c.activityTime -= previous.sealTime
		m.registerTransaction(c)
	}
}
