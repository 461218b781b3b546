package storage

import (
	"bytes"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// incompletePageCount is the number of outcomes that one page visits, in about a millisecond.
const incompletePageCount = 2048

// ListIncomplete returns one page of the transactions that may be only partly applied,
// because they involve a partition that has lost data. getLoss returns the clock of such a
// partition's surviving replica. A commit at or below it was prepared in the surviving log.
func (p *Partition) ListIncomplete(getLoss func(partitionID uint64) (clock int64, hasLoss bool), cursor []byte) *api.IncompleteTransactions {
	page := &api.IncompleteTransactions{}
	addIfAffected := func(id []byte, participants []uint64, state string, isAffected func(partitionID uint64) bool) {
		if slices.ContainsFunc(participants, isAffected) {
			page.Transactions = append(page.Transactions, &api.IncompleteTransaction{Id: bytes.Clone(id), Participants: participants, State: state})
		}
	}
	hasLoss := func(partitionID uint64) bool {
		_, found := getLoss(partitionID)
		return found
	}
	if len(cursor) == 0 {
		for prepared := range p.ListPrepared() {
			addIfAffected(prepared.Record.Id, prepared.Record.Participants, "prepared", hasLoss)
		}
	}
	span := makePrefixSpan(p.makeKey(kindOutcome, nil))
	span.Start = p.makeKey(kindOutcome, cursor)
	iterator := p.store.newIterator(span)
	defer iterator.Close()
	for count := 0; iterator.Next(); count++ {
		id := iterator.Key()[len(iterator.Key())-api.TransactionIDBytes:]
		if count == incompletePageCount {
			page.Cursor = bytes.Clone(id)
			break
		}
		switch outcome := api.MustUnmarshal(iterator.Value(), &api.Outcome{}); {
		case outcome.IsCommitted():
			addIfAffected(id, outcome.Participants, "committed", func(partitionID uint64) bool {
				clock, found := getLoss(partitionID)
				return partitionID != p.id && found && outcome.Timestamp > clock
			})
		case outcome.IsLost():
			addIfAffected(id, outcome.Participants, "discarded", hasLoss)
		}
	}
	return page
}
