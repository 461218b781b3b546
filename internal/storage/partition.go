package storage

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// Partition is the applied state of one replica.
type Partition struct {
	// State is read-only outside this package. Its descriptor is immutable and
	// replaced on change.
	State *api.PartitionState

	// The remaining times are on this process's monotonic clock and start anew
	// after a restart, which only postpones an expiry.

	// RetentionTickTime is when the last retention tick was applied.
	RetentionTickTime time.Duration
	pinDeadlines      map[uint64]time.Duration

	store    *Store
	id       uint64
	table    byte
	prepared map[api.TransactionID]*Prepared
	// handoffChunks is the handoff. The engine has State.HandoffChunkCount of them.
	handoffChunks [][]byte
	isModified    bool
}

// Prepared is a transaction that has a prepare record and no outcome.
type Prepared struct {
	Record *api.TransactionRecord
	// Time is when this process applied or loaded the record.
	Time     time.Duration
	isStored bool
}

// newState returns the state of a new partition. It starts after entry 1, so a
// replica without any state needs a snapshot.
func newState(partition *api.Descriptor) *api.PartitionState {
	return &api.PartitionState{Partition: partition, AppliedIndex: 1, AppliedTerm: 1}
}

func (s *Store) newPartition(state *api.PartitionState, now time.Duration) *Partition {
	p := &Partition{
		State: state, RetentionTickTime: now, pinDeadlines: make(map[uint64]time.Duration),
		store: s, id: state.Partition.Id, table: getTable(state.Partition.Id),
		prepared: make(map[api.TransactionID]*Prepared),
	}
	for _, pin := range state.Pins {
		p.setPinDeadline(pin.Pin, now)
	}
	return p
}

// Load returns the replica of partitionID that is stored in the engine.
func (s *Store) Load(partitionID uint64, now time.Duration) *Partition {
	encoded, _ := s.engine.Get(makeIDKey(prefixState, partitionID))
	p := s.newPartition(api.MustUnmarshal(encoded, &api.PartitionState{}), now)
	visitValues(s.engine, p.makeKey(kindPrepared, nil), func(value []byte) {
		record := api.MustUnmarshal(value, &api.TransactionRecord{})
		p.prepared[api.TransactionID(record.Id)] = &Prepared{Record: record, Time: now, isStored: true}
	})
	visitValues(s.engine, p.makeKey(kindHandoff, nil), func(value []byte) {
		p.handoffChunks = append(p.handoffChunks, bytes.Clone(value))
	})
	return p
}

// Remove deletes the replica, if p is not nil, and records the descriptor that
// no longer lists this node.
func (s *Store) Remove(p *Partition, successor *api.Descriptor) {
	s.Flush()
	batch := s.engine.NewBatch()
	if p != nil {
		for _, span := range ListSpans(p.State.Partition) {
			batch.DeleteRange(span)
		}
	}
	batch.Set(makeIDKey(prefixTombstone, successor.Id), api.MustMarshal(successor))
	batch.Commit()
}

func (p *Partition) makeKey(kind byte, suffix []byte) []byte {
	return makePartitionKey(p.id, kind, suffix, nil)
}

func (p *Partition) markModified() {
	if !p.isModified {
		p.isModified = true
		p.store.modified = append(p.store.modified, p)
	}
}

func (p *Partition) saveState() {
	p.isModified = false
	p.saveHandoff()
	p.store.set(makeIDKey(prefixState, p.id), api.MustMarshal(p.State))
	for _, prepared := range p.prepared {
		if !prepared.isStored {
			prepared.isStored = true
			p.store.set(p.makeKey(kindPrepared, prepared.Record.Id), api.MustMarshal(prepared.Record))
		}
	}
}

// GetPrepared returns the prepare record of id, or nil.
func (p *Partition) GetPrepared(id api.TransactionID) *Prepared { return p.prepared[id] }

// GetPreparedCount returns the number of prepared transactions.
func (p *Partition) GetPreparedCount() int { return len(p.prepared) }

// ListPrepared returns the prepared transactions, earliest start time first.
func (p *Partition) ListPrepared() []*Prepared {
	return slices.SortedFunc(maps.Values(p.prepared), func(a, b *Prepared) int {
		return bytes.Compare(a.Record.Id, b.Record.Id)
	})
}

// GetOutcome returns the recorded outcome of id, or nil.
func (p *Partition) GetOutcome(id api.TransactionID) *api.Outcome {
	if id.StartTime() > p.State.LatestStartTime {
		return nil
	}
	encoded, found := p.store.get(p.makeKey(kindOutcome, id[:]))
	if !found {
		return nil
	}
	return api.MustUnmarshal(encoded, &api.Outcome{})
}

// EstimateSize returns the approximate stored bytes of the replica.
func (p *Partition) EstimateSize() (size uint64) {
	for _, span := range ListSpans(p.State.Partition) {
		size += p.store.engine.EstimateSize(span)
	}
	return size
}
