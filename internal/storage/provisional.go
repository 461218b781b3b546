package storage

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A large transaction's writes are stored under its ID. Commit only marks their
// owner; reads then see them in front of the rows until promotion has moved them.
//
// Invariant: a key's committed provisional writes are promoted, in commit order,
// before any later write to the key. Otherwise they would hide that write.

// resolvedRowOverhead is charged per row, so that a batch of tiny rows is as quick
// as a batch of large ones.
const resolvedRowOverhead = 128

func getIntentResolutionBytes(write *api.Mutation) int {
	return len(write.Key) + len(write.Value) + resolvedRowOverhead
}

// GetOwner returns the provisional owner record of id, or nil.
func (p *Partition) GetOwner(id []byte) *logpb.IntentOwner {
	for _, owner := range p.State.Owners {
		if bytes.Equal(owner.Id, id) {
			return owner
		}
	}
	return nil
}

// HasUnresolvedIntents reports whether committed provisional writes exist.
func (p *Partition) HasUnresolvedIntents() bool { return p.getOldestCommittedOwner() != nil }

// CountUnresolvedOwners returns the number of committed transactions with provisional writes.
func (p *Partition) CountUnresolvedOwners() int { return len(p.listLayers(View{})) }

// HasUnresolvedKey reports whether key has a committed provisional write.
func (p *Partition) HasUnresolvedKey(key []byte) bool {
	return slices.ContainsFunc(p.State.Owners, func(owner *logpb.IntentOwner) bool {
		return owner.CommitTimestamp != 0 && p.HasIntentAtKey(owner, key)
	})
}

// HasIntentAtKey reports whether owner has a write on key.
func (p *Partition) HasIntentAtKey(owner *logpb.IntentOwner, key []byte) bool {
	return p.getIntent(owner, key) != nil
}

// HasIntentInRange reports whether owner has a write in [start, end).
func (p *Partition) HasIntentInRange(owner *logpb.IntentOwner, start, end []byte) bool {
	span, ok := p.makeIntentSpan(owner, start, end)
	if !ok {
		return false
	}
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	return iterator.Next()
}

func (p *Partition) getOldestCommittedOwner() *logpb.IntentOwner {
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp != 0 {
			return owner
		}
	}
	return nil
}

func (p *Partition) makeIntentKey(id, key []byte) []byte {
	return makePartitionKey(p.id, kindIntent, id, key)
}

// makeIntentSpan returns the engine keys of owner's writes in [start, end),
// or false if there can be none.
func (p *Partition) makeIntentSpan(owner *logpb.IntentOwner, start, end []byte) (engine.Span, bool) {
	bounds := api.Descriptor{Start: owner.FirstKey, End: api.GetKeySuccessor(owner.LastKey)}
	start, end = bounds.ClampRange(start, end)
	span := engine.Span{Start: p.makeIntentKey(owner.Id, start), End: p.makeIntentKey(owner.Id, end)}
	return span, bytes.Compare(start, end) < 0
}

func mayHaveIntentAtKey(owner *logpb.IntentOwner, key []byte) bool {
	return bytes.Compare(owner.FirstKey, key) <= 0 && bytes.Compare(key, owner.LastKey) <= 0
}

func (p *Partition) getIntent(owner *logpb.IntentOwner, key []byte) *api.Mutation {
	if !mayHaveIntentAtKey(owner, key) {
		return nil
	}
	encoded, found := p.store.get(p.makeIntentKey(owner.Id, key))
	if !found {
		return nil
	}
	return decodeIntent(key, encoded)
}

func decodeIntent(key, encoded []byte) *api.Mutation {
	return &api.Mutation{Kind: api.MutationKind(encoded[0]), Key: key, Value: encoded[1:]}
}

const intentPrefixLength = 10 + api.TransactionIDBytes

// applySpill copies what the owner keeps, which would otherwise retain the whole entry.
func (p *Partition) applySpill(record *logpb.TransactionRecord) {
	owner := p.GetOwner(record.Id)
	if owner == nil {
		firstKey := record.Writes[0].Key
		owner = &logpb.IntentOwner{Id: bytes.Clone(record.Id), FirstKey: firstKey, LastKey: firstKey}
		p.State.Owners = append(p.State.Owners, owner)
	}
	for _, write := range record.Writes {
		if bytes.Compare(write.Key, owner.FirstKey) < 0 {
			owner.FirstKey = write.Key
		} else if bytes.Compare(write.Key, owner.LastKey) > 0 {
			owner.LastKey = write.Key
		}
		p.store.set(p.makeIntentKey(record.Id, write.Key), slices.Concat([]byte{byte(write.Kind)}, write.Value))
	}
	owner.FirstKey, owner.LastKey = bytes.Clone(owner.FirstKey), bytes.Clone(owner.LastKey)
}

func (p *Partition) removeOwner(owner *logpb.IntentOwner) {
	index := slices.Index(p.State.Owners, owner)
	p.State.Owners = slices.Delete(p.State.Owners, index, index+1)
}

func (p *Partition) commitIntents(id []byte, timestamp int64) {
	if owner := p.GetOwner(id); owner != nil {
		owner.CommitTimestamp = timestamp
		p.journal.recordUnknownKeys()
		p.removeOwner(owner)
		p.State.Owners = append(p.State.Owners, owner)
	}
}

func (p *Partition) discardIntents(id []byte) {
	if owner := p.GetOwner(id); owner != nil {
		p.removeOwner(owner)
		p.store.deleteSpan(makePrefixSpan(p.makeIntentKey(id, nil)))
	}
}

func (p *Partition) resolveIntentAtKey(key []byte) {
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp == 0 {
			continue
		}
		if write := p.getIntent(owner, key); write != nil {
			p.writeRow(write, owner.CommitTimestamp)
			p.store.delete(p.makeIntentKey(owner.Id, key))
		}
	}
}

// resolveIntentBatch moves the first writes of the oldest committed owner. Advancing
// FirstKey hides the copies. Each batch deletes all of them so far, so that the disk never holds
// the transaction twice, and the engine keeps one range deletion instead of one per batch.
func (p *Partition) resolveIntentBatch(maxBytes int) {
	owner := p.getOldestCommittedOwner()
	if owner == nil {
		return
	}
	span, _ := p.makeIntentSpan(owner, nil, nil)
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	for movedBytes := p.entryPosition; iterator.Next(); {
		key := bytes.Clone(iterator.Key()[intentPrefixLength:])
		if movedBytes >= maxBytes {
			owner.FirstKey = key
			p.store.deleteSpan(engine.Span{Start: p.makeIntentKey(owner.Id, nil), End: p.makeIntentKey(owner.Id, key)})
			return
		}
		if movedBytes > 0 && p.isBatchFull() {
			owner.FirstKey = key
			p.savePartialEntry(movedBytes)
		}
		write := decodeIntent(key, bytes.Clone(iterator.Value()))
		p.writeRow(write, owner.CommitTimestamp)
		movedBytes += getIntentResolutionBytes(write)
	}
	p.discardIntents(owner.Id)
}
