package storage

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/changes"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// changeBuffer is the changelog.Buffer of a Store.
type changeBuffer struct{ store *Store }

func (b changeBuffer) Set(key, value []byte)       { b.store.set(key, value) }
func (b changeBuffer) DeleteSpan(span engine.Span) { b.store.deleteSpan(span) }

// GetResolvedTimestamp returns the timestamp up to which the change log is complete. It follows from the
// applied entries alone, so it binds every later leader and both halves of a split.
func (p *Partition) GetResolvedTimestamp() int64 {
	timestamp := p.Clock.GetClosedTimestamp()
	if p.entryPosition > 0 {
		// The clock may be the timestamp of a partly applied commit.
		timestamp = min(timestamp, p.State.Clock-1)
	}
	for _, owner := range p.State.Owners {
		if owner.CommitTimestamp != 0 {
			timestamp = min(timestamp, owner.CommitTimestamp-1)
		}
	}
	return timestamp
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
	p.logMutation(changes.Record{Position: position, LogIndex: p.State.AppliedIndex + 1, ParticipantCount: countParticipants(record)}, write)
}

// logIntent logs a committed intent when it becomes a row.
func (p *Partition) logIntent(owner *logpb.IntentOwner, intent *api.Mutation) {
	if p.Changes.IsEnabled() {
		position := changes.Position{Timestamp: owner.CommitTimestamp, TransactionID: api.TransactionID(owner.Id)}
		p.logMutation(changes.Record{Position: position, LogIndex: owner.CommitIndex, ParticipantCount: owner.ParticipantCount}, intent)
	}
}

var changeKinds = [...]changes.Kind{
	api.MutationKind_MUTATION_KIND_PUT:    changes.KindPut,
	api.MutationKind_MUTATION_KIND_DELETE: changes.KindDelete,
	api.MutationKind_MUTATION_KIND_ADD:    changes.KindAdd,
}

func (p *Partition) logMutation(header changes.Record, write *api.Mutation) {
	p.Changes.AddChange(header, &changes.Change{Kind: changeKinds[write.Kind], Key: write.Key, Value: write.Value, Delta: write.Delta})
}
