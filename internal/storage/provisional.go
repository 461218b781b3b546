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

// promoteRowOverhead is charged per row, so that a batch of tiny rows is as quick
// as a batch of large ones.
const promoteRowOverhead = 128

func getPromotionBytes(write *api.Mutation) int {
	return len(write.Key) + len(write.Value) + promoteRowOverhead
}

// GetOwner returns the provisional owner record of id, or nil.
func (p *Partition) GetOwner(id []byte) *logpb.ProvisionalOwner {
	for _, owner := range p.State.Owners {
		if bytes.Equal(owner.Id, id) {
			return owner
		}
	}
	return nil
}

// HasUnpromotedWrites reports whether committed provisional writes exist.
func (p *Partition) HasUnpromotedWrites() bool { return p.getOldestCommittedOwner() != nil }

// CountUnpromotedOwners returns the number of committed transactions with provisional writes.
func (p *Partition) CountUnpromotedOwners() int { return len(p.listLayers(View{})) }

// HasUnpromotedKey reports whether key has a committed provisional write.
func (p *Partition) HasUnpromotedKey(key []byte) bool {
	return slices.ContainsFunc(p.State.Owners, func(owner *logpb.ProvisionalOwner) bool {
		return owner.CommitTimestamp != 0 && p.HasProvisionalKey(owner, key)
	})
}

// HasProvisionalKey reports whether owner has a write on key.
func (p *Partition) HasProvisionalKey(owner *logpb.ProvisionalOwner, key []byte) bool {
	return p.getProvisional(owner, key) != nil
}

// HasProvisionalRange reports whether owner has a write in [start, end).
func (p *Partition) HasProvisionalRange(owner *logpb.ProvisionalOwner, start, end []byte) bool {
	span, ok := p.makeProvisionalSpan(owner, start, end)
	if !ok {
		return false
	}
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	return iterator.Next()
}

func (p *Partition) getOldestCommittedOwner() *logpb.ProvisionalOwner {
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp != 0 {
			return owner
		}
	}
	return nil
}

func (p *Partition) makeProvisionalKey(id, key []byte) []byte {
	return makePartitionKey(p.id, kindProvisional, id, key)
}

// makeProvisionalSpan returns the engine keys of owner's writes in [start, end),
// or false if there can be none.
func (p *Partition) makeProvisionalSpan(owner *logpb.ProvisionalOwner, start, end []byte) (engine.Span, bool) {
	bounds := api.Descriptor{Start: owner.FirstKey, End: api.GetKeySuccessor(owner.LastKey)}
	start, end = bounds.ClampRange(start, end)
	span := engine.Span{Start: p.makeProvisionalKey(owner.Id, start), End: p.makeProvisionalKey(owner.Id, end)}
	return span, bytes.Compare(start, end) < 0
}

func mayHaveProvisionalKey(owner *logpb.ProvisionalOwner, key []byte) bool {
	return bytes.Compare(owner.FirstKey, key) <= 0 && bytes.Compare(key, owner.LastKey) <= 0
}

func (p *Partition) getProvisional(owner *logpb.ProvisionalOwner, key []byte) *api.Mutation {
	if !mayHaveProvisionalKey(owner, key) {
		return nil
	}
	encoded, found := p.store.get(p.makeProvisionalKey(owner.Id, key))
	if !found {
		return nil
	}
	return decodeProvisional(key, encoded)
}

func decodeProvisional(key, encoded []byte) *api.Mutation {
	return &api.Mutation{Kind: api.MutationKind(encoded[0]), Key: key, Value: encoded[1:]}
}

const provisionalPrefixLength = 10 + api.TransactionIDBytes

// applySpill copies what the owner keeps, which would otherwise retain the whole entry.
func (p *Partition) applySpill(record *logpb.TransactionRecord) {
	owner := p.GetOwner(record.Id)
	if owner == nil {
		firstKey := record.Writes[0].Key
		owner = &logpb.ProvisionalOwner{Id: bytes.Clone(record.Id), FirstKey: firstKey, LastKey: firstKey}
		p.State.Owners = append(p.State.Owners, owner)
	}
	for _, write := range record.Writes {
		if bytes.Compare(write.Key, owner.FirstKey) < 0 {
			owner.FirstKey = write.Key
		} else if bytes.Compare(write.Key, owner.LastKey) > 0 {
			owner.LastKey = write.Key
		}
		p.store.set(p.makeProvisionalKey(record.Id, write.Key), slices.Concat([]byte{byte(write.Kind)}, write.Value))
	}
	owner.FirstKey, owner.LastKey = bytes.Clone(owner.FirstKey), bytes.Clone(owner.LastKey)
}

func (p *Partition) removeOwner(owner *logpb.ProvisionalOwner) {
	index := slices.Index(p.State.Owners, owner)
	p.State.Owners = slices.Delete(p.State.Owners, index, index+1)
}

func (p *Partition) commitProvisional(id []byte, timestamp int64) {
	if owner := p.GetOwner(id); owner != nil {
		owner.CommitTimestamp = timestamp
		p.journal.recordUnknownKeys()
		p.removeOwner(owner)
		p.State.Owners = append(p.State.Owners, owner)
	}
}

func (p *Partition) discardProvisional(id []byte) {
	if owner := p.GetOwner(id); owner != nil {
		p.removeOwner(owner)
		p.store.deleteSpan(makePrefixSpan(p.makeProvisionalKey(id, nil)))
	}
}

func (p *Partition) promoteKey(key []byte) {
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp == 0 {
			continue
		}
		if write := p.getProvisional(owner, key); write != nil {
			p.writeRow(write, owner.CommitTimestamp)
			p.store.delete(p.makeProvisionalKey(owner.Id, key))
		}
	}
}

// promoteBatch moves the first writes of the oldest committed owner. Advancing
// FirstKey hides the copies. Each batch deletes all of them so far, so that the disk never holds
// the transaction twice, and the engine keeps one range deletion instead of one per batch.
func (p *Partition) promoteBatch(maxBytes int) {
	owner := p.getOldestCommittedOwner()
	if owner == nil {
		return
	}
	span, _ := p.makeProvisionalSpan(owner, nil, nil)
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	for movedBytes := p.entryPosition; iterator.Next(); {
		key := bytes.Clone(iterator.Key()[provisionalPrefixLength:])
		if movedBytes >= maxBytes {
			owner.FirstKey = key
			p.store.deleteSpan(engine.Span{Start: p.makeProvisionalKey(owner.Id, nil), End: p.makeProvisionalKey(owner.Id, key)})
			return
		}
		if movedBytes > 0 && p.isBatchFull() {
			owner.FirstKey = key
			p.savePartialEntry(movedBytes)
		}
		write := decodeProvisional(key, bytes.Clone(iterator.Value()))
		p.writeRow(write, owner.CommitTimestamp)
		movedBytes += getPromotionBytes(write)
	}
	p.discardProvisional(owner.Id)
}
