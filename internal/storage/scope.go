package storage

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Scope is what a snapshot read or a pin may see.
type Scope struct {
	timestamp int64
	// keys is sorted.
	keys   [][]byte
	bounds *api.RangeRead
}

// NewRangeScope returns the keys in bounds as of timestamp. A nil bounds has all keys.
func NewRangeScope(bounds *api.RangeRead, timestamp int64) Scope {
	return Scope{timestamp: timestamp, bounds: cmp.Or(bounds, &api.RangeRead{})}
}

// NewReadScope returns the keys and range of read, as of timestamp.
func NewReadScope(read *api.Read, timestamp int64) Scope {
	return Scope{timestamp, slices.SortedFunc(slices.Values(read.Keys), bytes.Compare), read.Range}
}

func (s Scope) containsWrite(write *api.Mutation) bool {
	_, isListed := slices.BinarySearchFunc(s.keys, write.Key, bytes.Compare)
	return isListed || s.bounds != nil && s.bounds.ContainsKey(write.Key)
}

// isWriterIn reports whether the prepared transaction of record writes a key of scope.
func (p *Partition) isWriterIn(scope Scope, record *logpb.TransactionRecord) bool {
	if slices.ContainsFunc(record.Writes, scope.containsWrite) {
		return true
	}
	owner := p.Intents.GetOwner(record.Id)
	return owner != nil && (scope.bounds != nil && p.Intents.HasKeyInRange(owner, scope.bounds.Start, scope.bounds.End) ||
		slices.ContainsFunc(scope.keys, func(key []byte) bool { return p.Intents.HasKey(owner, key) }))
}

// ListPreparedWriters returns the transactions that may yet commit a write that scope
// includes, in the order of their prepare records.
func (p *Partition) ListPreparedWriters(scope Scope) (writers []*logpb.TransactionRecord) {
	for prepared := range p.Prepared.All() {
		if prepared.Record.Timestamp > scope.timestamp {
			break
		}
		if p.isWriterIn(scope, prepared.Record) {
			writers = append(writers, prepared.Record)
		}
	}
	return writers
}
