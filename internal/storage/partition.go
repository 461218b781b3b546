package storage

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage/changelog"
)

// Partition is the applied state of one replica. Apply changes it, and its parts serve the reads.
type Partition struct {
	// State is read-only outside this package. Its descriptor is immutable and
	// replaced on change.
	State *logpb.PartitionState

	Rows     Rows
	Intents  Intents
	Prepared PreparedSet
	Outcomes Outcomes
	History  History
	Clock    Clock
	Handoff  Handoff
	Changes  changelog.Log

	keySpace
	// entryPosition is how much of the entry after State.AppliedIndex is applied: a
	// count of writes, or the bytes of resolved intents. See savePartialEntry.
	entryPosition int
	isModified    bool
}

// keySpace locates the engine keys of one partition.
type keySpace struct {
	store *Store
	id    uint64
	table byte
}

func (k *keySpace) makeKey(kind byte, suffix []byte) []byte {
	return makePartitionKey(k.id, kind, suffix, nil)
}

// newState returns the state of a new partition. It starts after entry 1, so a
// replica without any state needs a snapshot.
func newState(partition *api.Descriptor) *logpb.PartitionState {
	return &logpb.PartitionState{Partition: partition, AppliedIndex: 1, AppliedTerm: 1}
}

func (s *Store) newPartition(state *logpb.PartitionState, now time.Duration) *Partition {
	keys := keySpace{s, state.Partition.Id, getTable(state.Partition.Id)}
	s.recordAbortFence(state.AbortFence)
	p := &Partition{
		State: state, keySpace: keys,
		Intents:  Intents{keys, state},
		Prepared: PreparedSet{keySpace: keys, preparedByID: make(map[api.TransactionID]*Prepared)},
		Outcomes: Outcomes{RetentionTickTime: now, keySpace: keys, state: state, maxUnfilteredTime: state.LatestStartTime},
		Handoff:  Handoff{keySpace: keys, state: state},
	}
	p.Changes = changelog.New(state, changeBuffer{s}, &s.changeArena, keys.makeKey(kindChangeBlock, nil))
	p.Clock = Clock{state, &p.Prepared}
	p.History = History{keys, state, &p.Clock, make(map[uint64]time.Duration), nil}
	p.Rows = Rows{keySpace: keys, intents: &p.Intents, history: &p.History}
	for _, pin := range state.Pins {
		p.History.pinDeadlines[pin.Pin.SnapshotId] = now + getLoggedRemainder(pin)
	}
	return p
}

// Load returns the replica of partitionID that is stored in the engine.
func (s *Store) Load(partitionID uint64, now time.Duration) *Partition {
	encoded, _ := s.engine.Get(makeIDKey(prefixState, partitionID))
	state, entryPosition := decodeState(encoded)
	p := s.newPartition(state, now)
	p.entryPosition = entryPosition
	p.Outcomes.preloadOutcomeFilter()
	var records []*logpb.TransactionRecord
	visitValues(s.engine, p.makeKey(kindPrepared, nil), func(value []byte) {
		records = append(records, api.MustUnmarshal(value, &logpb.TransactionRecord{}))
	})
	slices.SortFunc(records, func(a, b *logpb.TransactionRecord) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, record := range records {
		p.Prepared.addPrepared(&Prepared{Record: record, Time: now, isStored: true})
	}
	visitValues(s.engine, p.makeKey(kindHandoff, nil), func(value []byte) {
		p.Handoff.chunks = append(p.Handoff.chunks, bytes.Clone(value))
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

func (p *Partition) markModified() {
	if !p.isModified {
		p.isModified = true
		p.store.modified = append(p.store.modified, p)
	}
}

func (p *Partition) saveState() {
	p.isModified = false
	p.Handoff.saveChunks()
	p.Changes.SaveRecords(p.GetResolvedTimestamp())
	p.Outcomes.saveOutcomes()
	p.store.set(makeIDKey(prefixState, p.id), encodeState(p.State, p.entryPosition))
	p.Prepared.saveRecords()
}
