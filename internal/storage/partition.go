package storage

import (
	"bytes"
	"cmp"
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Partition is the applied state of one replica.
type Partition struct {
	// State is read-only outside this package. Its descriptor is immutable and
	// replaced on change.
	State *logpb.PartitionState

	// The remaining times are on this process's monotonic clock and start anew
	// after a restart, which only postpones an expiry.

	// LoadTime is when State was loaded, created or resumed. The loss of State.LostBefore precedes it.
	LoadTime time.Duration
	// RetentionTickTime is when the last retention tick was applied.
	RetentionTickTime time.Duration
	pinDeadlines      map[uint64]time.Duration

	store    *Store
	id       uint64
	table    byte
	prepared map[api.TransactionID]*Prepared
	// prepareOrder holds the values of prepared by ascending timestamp.
	prepareOrder list.List
	outcomes     outcomeBuffer
	// maxUnfilteredTime bounds the start times of the outcomes that the store's filter lacks.
	maxUnfilteredTime int64
	// handoffChunks is the handoff. The engine has State.HandoffChunkCount of them.
	handoffChunks [][]byte
	// unsavedHandoffBytes is the size of the others.
	unsavedHandoffBytes int
	// childChunks is the result of TakeChildHandoff, and inheritedChunks the argument of InheritHandoff.
	childChunks, inheritedChunks [][]byte
	// entryPosition is how much of the entry after State.AppliedIndex is applied: a
	// count of writes, or the bytes of a promotion. See savePartialEntry.
	entryPosition int
	isModified    bool
	journal       writeJournal
	retained      retainedRows
}

// Prepared is a transaction that has a prepare record and no outcome.
type Prepared struct {
	Record *logpb.TransactionRecord
	// Time is when this process applied or loaded the record.
	Time     time.Duration
	isStored bool
	element  *list.Element
}

// newState returns the state of a new partition. It starts after entry 1, so a
// replica without any state needs a snapshot.
func newState(partition *api.Descriptor) *logpb.PartitionState {
	return &logpb.PartitionState{Partition: partition, AppliedIndex: 1, AppliedTerm: 1}
}

func (s *Store) newPartition(state *logpb.PartitionState, now time.Duration) *Partition {
	p := &Partition{
		State: state, LoadTime: now, RetentionTickTime: now, pinDeadlines: make(map[uint64]time.Duration),
		store: s, id: state.Partition.Id, table: getTable(state.Partition.Id),
		prepared: make(map[api.TransactionID]*Prepared), maxUnfilteredTime: state.LatestStartTime,
	}
	for _, pin := range state.Pins {
		p.pinDeadlines[pin.Pin.SnapshotId] = now + getLoggedRemainder(pin)
	}
	return p
}

// Load returns the replica of partitionID that is stored in the engine.
func (s *Store) Load(partitionID uint64, now time.Duration) *Partition {
	encoded, _ := s.engine.Get(makeIDKey(prefixState, partitionID))
	state, entryPosition := decodeState(encoded)
	p := s.newPartition(state, now)
	p.entryPosition = entryPosition
	p.preloadOutcomeFilter()
	var records []*logpb.TransactionRecord
	visitValues(s.engine, p.makeKey(kindPrepared, nil), func(value []byte) {
		records = append(records, api.MustUnmarshal(value, &logpb.TransactionRecord{}))
	})
	slices.SortFunc(records, func(a, b *logpb.TransactionRecord) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, record := range records {
		p.addPrepared(&Prepared{Record: record, Time: now, isStored: true})
	}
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
	p.saveOutcomes()
	p.store.set(makeIDKey(prefixState, p.id), encodeState(p.State, p.entryPosition))
	// The records that are not stored yet are the newest.
	for element := p.prepareOrder.Back(); element != nil && !element.Value.(*Prepared).isStored; element = element.Prev() {
		prepared := element.Value.(*Prepared)
		prepared.isStored = true
		p.store.set(p.makeKey(kindPrepared, prepared.Record.Id), api.MustMarshal(prepared.Record))
	}
}

func (p *Partition) addPrepared(prepared *Prepared) {
	p.prepared[api.TransactionID(prepared.Record.Id)] = prepared
	prepared.element = p.prepareOrder.PushBack(prepared)
}

func (p *Partition) removePrepared(prepared *Prepared) {
	if prepared.isStored {
		p.store.delete(p.makeKey(kindPrepared, prepared.Record.Id))
	}
	delete(p.prepared, api.TransactionID(prepared.Record.Id))
	p.prepareOrder.Remove(prepared.element)
}

// GetPrepared returns the prepare record of id, or nil.
func (p *Partition) GetPrepared(id api.TransactionID) *Prepared { return p.prepared[id] }

// GetPreparedCount returns the number of prepared transactions.
func (p *Partition) GetPreparedCount() int { return len(p.prepared) }

// ListPrepared yields the prepared transactions, lowest timestamp first.
func (p *Partition) ListPrepared() iter.Seq[*Prepared] {
	return func(yield func(*Prepared) bool) {
		for element := p.prepareOrder.Front(); element != nil; element = element.Next() {
			if !yield(element.Value.(*Prepared)) {
				return
			}
		}
	}
}

// GetClosedTimestamp returns the timestamp at and below which no further
// transaction can commit. It never decreases.
func (p *Partition) GetClosedTimestamp() int64 {
	if first := p.prepareOrder.Front(); first != nil {
		return first.Value.(*Prepared).Record.Timestamp - 1
	}
	return p.State.Clock
}
