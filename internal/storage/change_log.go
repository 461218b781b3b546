package storage

import (
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage/changelog"
)

// changeBuffer is the changelog.Buffer of a Store.
type changeBuffer struct{ store *Store }

func (b changeBuffer) Set(key, value []byte)       { b.store.set(key, value) }
func (b changeBuffer) DeleteSpan(span engine.Span) { b.store.deleteSpan(span) }

// GetCommittedTimestamp returns the timestamp up to which each change is in the change log or a committed intent.
// It follows from the applied entries alone, so it binds every later leader and both halves of a split.
func (p *Partition) GetCommittedTimestamp() int64 {
	timestamp := p.Clock.GetClosedTimestamp()
	if p.entryPosition > 0 {
		// The clock may be the timestamp of a partly applied commit.
		timestamp = min(timestamp, p.State.Clock-1)
	}
	return timestamp
}

// GetResolvedTimestamp returns the timestamp up to which the change log alone is complete.
func (p *Partition) GetResolvedTimestamp() int64 {
	timestamp := p.GetCommittedTimestamp()
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp != 0 {
			timestamp = min(timestamp, owner.CommitTimestamp-1)
		}
	}
	return timestamp
}

// ListCommittedIntents flushes the store if its result is not empty. It must therefore precede each
// changelog.Log.OpenRead, of any partition, that uses the same engine snapshot.
func (p *Partition) ListCommittedIntents() (committed []changelog.CommittedIntents) {
	for _, owner := range p.Intents.listLayers(View{}) {
		p.store.Flush()
		intents, owner := Intents{keySpace: p.Intents.keySpace}, proto.CloneOf(owner)
		listChanges := func(source engine.Reader, start, end []byte) iter.Seq[changes.Change] {
			return func(yield func(changes.Change) bool) { intents.visitChanges(source, owner, start, end, yield) }
		}
		committed = append(committed, changelog.CommittedIntents{Header: makeIntentHeader(owner), ListChanges: listChanges})
	}
	return committed
}

// visitChanges uses only the partition's ID, so it may run on any goroutine.
func (i *Intents) visitChanges(source engine.Reader, owner *logpb.IntentOwner, start, end []byte, visit func(changes.Change) bool) {
	span, hasKeys := i.makeIntentSpan(owner, start, end)
	if !hasKeys {
		return
	}
	iterator := source.NewIterator(span)
	defer iterator.Close()
	for iterator.Next() {
		if !visit(makeChange(decodeIntent(iterator.Key()[intentPrefixLength:], iterator.Value()))) {
			return
		}
	}
}

// NewEngineSnapshot returns the node's engine without the buffered writes. The caller must close it.
func (p *Partition) NewEngineSnapshot() engine.Snapshot { return p.store.engine.NewSnapshot() }

// IsChangeBlockKey reports whether the value of an engine key is a list of changes.Record.
func IsChangeBlockKey(key []byte) bool {
	return key[0] == prefixPartition && getKind(key) == kindChangeBlock
}

func countParticipants(record *logpb.TransactionRecord) uint32 {
	return uint32(max(len(record.Participants), 1))
}

// describeCommittedOwner keeps what the change log needs of the entry that commits the intents of record.
func (p *Partition) describeCommittedOwner(record *logpb.TransactionRecord) {
	if p.Changes.IsEnabled() {
		owner := p.Intents.GetOwner(record.Id)
		owner.CommitIndex, owner.ParticipantCount = p.State.AppliedIndex+1, countParticipants(record)
	}
}

// logWrite precedes a write of record. It also logs the intents that the write resolves, apart from the
// transaction's own, which it replaces.
func (p *Partition) logWrite(record *logpb.TransactionRecord, write *api.Mutation, timestamp int64) {
	// The rows of a restore have no transaction ID, and have ended the feeds.
	if !p.Changes.IsEnabled() || len(record.Id) == 0 {
		return
	}
	id := api.TransactionID(record.Id)
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp == 0 || api.TransactionID(owner.Id) == id {
			continue
		}
		if intent := p.Intents.getIntent(owner, write.Key); intent != nil {
			p.logIntent(owner, intent)
		}
	}
	position := changes.Position{Timestamp: timestamp, TransactionID: id}
	change := makeChange(write)
	p.Changes.AddChange(changes.Record{Position: position, LogIndex: p.State.AppliedIndex + 1, ParticipantCount: countParticipants(record)}, &change, false)
}

// logIntent logs a committed intent when it becomes a row.
func (p *Partition) logIntent(owner *logpb.IntentOwner, intent *api.Mutation) {
	if p.Changes.IsEnabled() {
		change := makeChange(intent)
		p.Changes.AddChange(makeIntentHeader(owner), &change, true)
	}
}

func makeIntentHeader(owner *logpb.IntentOwner) changes.Record {
	position := changes.Position{Timestamp: owner.CommitTimestamp, TransactionID: api.TransactionID(owner.Id)}
	return changes.Record{Position: position, LogIndex: owner.CommitIndex, ParticipantCount: owner.ParticipantCount}
}

var changeKinds = [...]changes.Kind{
	api.MutationKind_MUTATION_KIND_PUT:    changes.KindPut,
	api.MutationKind_MUTATION_KIND_DELETE: changes.KindDelete,
	api.MutationKind_MUTATION_KIND_ADD:    changes.KindAdd,
}

func makeChange(write *api.Mutation) changes.Change {
	return changes.Change{Kind: changeKinds[write.Kind], Key: write.Key, Value: write.Value, Delta: write.Delta}
}
