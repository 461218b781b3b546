package txn

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn/lock"
)

// snapshotScope is what a snapshot read or a pin may see.
type snapshotScope struct {
	timestamp int64
	// keys is sorted.
	keys   [][]byte
	bounds *api.RangeRead
}

func newPinScope(request *api.Request, timestamp int64) snapshotScope {
	if request.PinRange == nil {
		return snapshotScope{timestamp: timestamp, bounds: &api.RangeRead{}}
	}
	return snapshotScope{timestamp: timestamp, bounds: request.PinRange}
}

func newReadScope(read *api.Read, timestamp int64) snapshotScope {
	return snapshotScope{timestamp, slices.SortedFunc(slices.Values(read.Keys), bytes.Compare), read.Range}
}

func (s snapshotScope) containsWrite(write *api.Mutation) bool {
	_, isListed := slices.BinarySearchFunc(s.keys, write.Key, bytes.Compare)
	return isListed || s.bounds != nil && lock.Lock{Key: s.bounds.Start, End: s.bounds.End, IsRange: true}.ContainsKey(write.Key)
}

// isWriterIn reports whether the prepared transaction of record writes a key of scope.
func (m *Manager) isWriterIn(scope snapshotScope, record *logpb.TransactionRecord) bool {
	if slices.ContainsFunc(record.Writes, scope.containsWrite) {
		return true
	}
	owner := m.partition.Intents.GetOwner(record.Id)
	return owner != nil && (scope.bounds != nil && m.partition.Intents.HasKeyInRange(owner, scope.bounds.Start, scope.bounds.End) ||
		slices.ContainsFunc(scope.keys, func(key []byte) bool { return m.partition.Intents.HasKey(owner, key) }))
}

// listPreparedWriters returns the transactions that may yet commit a write that scope
// includes, in the order of their prepare records.
func (m *Manager) listPreparedWriters(scope snapshotScope) (writers []*transaction) {
	for prepared := range m.partition.Prepared.All() {
		if prepared.Record.Timestamp > scope.timestamp {
			break
		}
		if m.isWriterIn(scope, prepared.Record) {
			writers = append(writers, m.transactionsByID[api.TransactionID(prepared.Record.Id)])
		}
	}
	return writers
}

// waitForWriters reports whether scope has prepared writers. If so, it calls resume after
// they have all ended, or refuses call.
func (m *Manager) waitForWriters(call Call, scope snapshotScope, resume func()) (hasWriters bool) {
	writers := m.listPreparedWriters(scope)
	switch {
	case len(writers) == 0:
		return false
	case m.refuseIfAnyBlocked(call, writers):
	case m.waitingReads.IsFull():
		m.waitingReads.ShedCall(call)
	default:
		m.waitingReads.AddRead()
		// The last one is likely to end last, so few searches are repeated.
		last := writers[len(writers)-1]
		m.expediteOutcome(last)
		last.snapshotWaiters = append(last.snapshotWaiters, func() {
			if m.waitingReads.RemoveRead(); !m.waitForWriters(call, scope, resume) {
				resume()
			}
		})
	}
	return true
}

// resumeSnapshotWaiters follows the apply of the outcome of c, or the detection of an outage
// that blocks c, for which the waiters are refused.
func (c *transaction) resumeSnapshotWaiters() {
	waiters := c.snapshotWaiters
	c.snapshotWaiters = nil
	for _, resume := range waiters {
		resume()
	}
}

func (m *Manager) refuseIfAnyBlocked(call Call, holders []*transaction) (isRefused bool) {
	return slices.ContainsFunc(holders, func(holder *transaction) bool { return m.refuseIfBlocked(call, holder) })
}
