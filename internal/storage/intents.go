package storage

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Intents holds the writes that large transactions have spilled, each under its transaction's
// ID. A commit only marks their owner. Reads then see them in front of the rows, until they
// are resolved, which moves them to the rows.
//
// Invariant: a key's committed intents are resolved, in commit order, before any later write
// to the key. Otherwise they would hide that write.
type Intents struct {
	keySpace
	// Intents changes Owners of state.
	state *logpb.PartitionState
}

// resolvedRowOverhead is charged per row, so that a batch of tiny rows is as quick
// as a batch of large ones.
const resolvedRowOverhead = 128

func getIntentResolutionBytes(write *api.Mutation) int {
	return len(write.Key) + len(write.Value) + resolvedRowOverhead
}

// GetOwner returns the intent owner record of id, or nil.
func (i *Intents) GetOwner(id []byte) *logpb.IntentOwner {
	for _, owner := range i.state.Owners {
		if bytes.Equal(owner.Id, id) {
			return owner
		}
	}
	return nil
}

// HasUnresolved reports whether committed intents exist.
func (i *Intents) HasUnresolved() bool { return i.getOldestCommittedOwner() != nil }

// CountUnresolvedOwners returns the number of committed transactions with intents.
func (i *Intents) CountUnresolvedOwners() int { return len(i.listLayers(View{})) }

// HasUnresolvedKey reports whether key has a committed intent.
func (i *Intents) HasUnresolvedKey(key []byte) bool {
	return slices.ContainsFunc(i.state.Owners, func(owner *logpb.IntentOwner) bool {
		return owner.CommitTimestamp != 0 && i.HasKey(owner, key)
	})
}

// HasKey reports whether owner has a write on key.
func (i *Intents) HasKey(owner *logpb.IntentOwner, key []byte) bool {
	return i.getIntent(owner, key) != nil
}

// HasKeyInRange reports whether owner has a write in [start, end).
func (i *Intents) HasKeyInRange(owner *logpb.IntentOwner, start, end []byte) bool {
	span, ok := i.makeIntentSpan(owner, start, end)
	if !ok {
		return false
	}
	iterator := i.store.newIterator(span)
	defer iterator.Close()
	return iterator.Next()
}

func (i *Intents) getOldestCommittedOwner() *logpb.IntentOwner {
	for _, owner := range i.state.Owners {
		if owner.CommitTimestamp != 0 {
			return owner
		}
	}
	return nil
}

func (i *Intents) makeIntentKey(id, key []byte) []byte {
	return makePartitionKey(i.id, kindIntent, id, key)
}

// makeIntentSpan returns the engine keys of owner's writes in [start, end),
// or false if there can be none.
func (i *Intents) makeIntentSpan(owner *logpb.IntentOwner, start, end []byte) (engine.Span, bool) {
	bounds := api.Descriptor{Start: owner.FirstKey, End: api.GetKeySuccessor(owner.LastKey)}
	start, end = bounds.ClampRange(start, end)
	span := engine.Span{Start: i.makeIntentKey(owner.Id, start), End: i.makeIntentKey(owner.Id, end)}
	return span, bytes.Compare(start, end) < 0
}

func mayHaveIntentAtKey(owner *logpb.IntentOwner, key []byte) bool {
	return bytes.Compare(owner.FirstKey, key) <= 0 && bytes.Compare(key, owner.LastKey) <= 0
}

func (i *Intents) getIntent(owner *logpb.IntentOwner, key []byte) *api.Mutation {
	if !mayHaveIntentAtKey(owner, key) {
		return nil
	}
	encoded, found := i.store.get(i.makeIntentKey(owner.Id, key))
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
func (i *Intents) applySpill(record *logpb.TransactionRecord) {
	owner := i.GetOwner(record.Id)
	if owner == nil {
		firstKey := record.Writes[0].Key
		owner = &logpb.IntentOwner{Id: bytes.Clone(record.Id), FirstKey: firstKey, LastKey: firstKey}
		i.state.Owners = append(i.state.Owners, owner)
	}
	for _, write := range record.Writes {
		if bytes.Compare(write.Key, owner.FirstKey) < 0 {
			owner.FirstKey = write.Key
		} else if bytes.Compare(write.Key, owner.LastKey) > 0 {
			owner.LastKey = write.Key
		}
		i.store.set(i.makeIntentKey(record.Id, write.Key), slices.Concat([]byte{byte(write.Kind)}, write.Value))
	}
	owner.FirstKey, owner.LastKey = bytes.Clone(owner.FirstKey), bytes.Clone(owner.LastKey)
}

func (i *Intents) removeOwner(owner *logpb.IntentOwner) {
	index := slices.Index(i.state.Owners, owner)
	i.state.Owners = slices.Delete(i.state.Owners, index, index+1)
}

func (i *Intents) commitIntents(id []byte, timestamp int64) (hasIntents bool) {
	owner := i.GetOwner(id)
	if owner == nil {
		return false
	}
	owner.CommitTimestamp = timestamp
	i.removeOwner(owner)
	i.state.Owners = append(i.state.Owners, owner)
	return true
}

func (i *Intents) discardIntents(id []byte) {
	if owner := i.GetOwner(id); owner != nil {
		i.removeOwner(owner)
		i.store.deleteSpan(makePrefixSpan(i.makeIntentKey(id, nil)))
	}
}
