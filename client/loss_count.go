package client

import (
	"context"
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// Each request states the loss count of its partition (api.Descriptor.GetLossCount). A partition
// whose count is higher may have lost a record of the transaction, and refuses its commit.
//
// Invariant: a participant's count is fixed before the partition can have a record of the transaction.

// listLossCounts returns the loss counts for p.commitParticipants, which is a prefix of t.participants.
func (t *Txn) listLossCounts(p *participant) []uint64 {
	return api.CollectLossCounts(len(p.commitParticipants), func(index int) uint64 { return t.participants[index].lossCount })
}

// refreshLossCount takes the count from the answer to the first statement of p, so that a stale
// route aborts nothing. A status query may have left a record on the home if the ID was exposed.
func (t *Txn) refreshLossCount(p *participant, response *api.Response) {
	mayHaveRecord := p == t.participants[0] && (t.isIDRequested || p.needsAbortRecord)
	if partition := response.Route.GetPartition(); partition != nil && p.isFirstCall && !mayHaveRecord && partition.ContainsRange(p.span) {
		p.lossCount = partition.GetLossCount()
	}
}

// hasStaleRoute reports whether one of participants has a loss count below the router's, although
// that loss has neither expired the transaction nor followed the participant's vote.
func (t *Txn) hasStaleRoute(participants []*participant) bool {
	return slices.ContainsFunc(participants, func(p *participant) bool {
		partition := t.client.router.GetRoute(p.span.Id).Partition
		return partition.GetLossCount() > p.lossCount && t.startTime >= partition.LostBefore && (p.vote == nil || p.vote.IsLost())
	})
}

// commitAsNewAttempt repeats the aborted one-shot commit of participants with a new ID and current loss counts.
func (t *Txn) commitAsNewAttempt(ctx context.Context, participants []*participant) error {
	next := t.client.Begin()
	next.priority, next.deadline, next.expiresWhenIdle, next.rerunState = t.priority, t.deadline, t.expiresWhenIdle, t.rerunState
	next.callerTimeout = t.callerTimeout
	*t = *next
	var operations []Operation
	for _, p := range participants {
		for _, mutation := range p.buffer {
			if err := t.bufferMutation(ctx, mutation.Kind, mutation.Key, mutation.Value); err != nil {
				return err
			}
		}
		operations = append(operations, p.operations...)
	}
	return t.Commit(ctx, operations...)
}

// mayHaveOtherLossCount reports whether another copy of a detached commit may state a lower count
// for p. Each copy looks up the counts of the participants that its token omits.
func (t *Txn) mayHaveOtherLossCount(p *participant) bool {
	return t.isDetached() && p.epoch == 0 && p.lossCount != 0
}

// deferUnfixedParticipants returns the participants that receive the commit at once. The others
// follow the vote of the home, whose prepare record fixes their counts for all copies.
func (t *Txn) deferUnfixedParticipants() []*participant {
	if len(t.participants) < 2 || !slices.ContainsFunc(t.participants[1:], t.mayHaveOtherLossCount) {
		return t.participants
	}
	home := t.participants[0]
	recipients := []*participant{home}
	for _, p := range t.participants[1:] {
		if t.mayHaveOtherLossCount(p) {
			home.dependents = append(home.dependents, p)
		} else {
			recipients = append(recipients, p)
		}
	}
	return recipients
}
