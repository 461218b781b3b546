package txn

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// tentativeRead is the result of a waiting read without the writes of the prepared transactions
// that hold its keys. It is linearizable at readTime if none of them had committed by then,
// which a later resolution round proves by finding a participant without a prepare record.
type tentativeRead struct {
	result    *api.ReadResult
	byteCount int
	readTime  time.Duration
	// holders have yet to be found undecided.
	holders []*transaction
}

// startTentativeRead returns nil if a holder has its outcome, or the loop lacks memory.
func (r *reader) startTentativeRead(c *transaction) *tentativeRead {
	if r.leader.IsMemoryFull() || !c.IsWaiting() {
		return nil
	}
	read := c.call.GetRequest().GetRead()
	tentative := &tentativeRead{result: r.readCurrentView(c, read), readTime: r.leader.Loop.Now()}
	isListed := map[*transaction]bool{}
	for _, requested := range listReadLocks(read, tentative.result) {
		for holder := range r.locks.ListReadBlockers(&c.Owner, requested) {
			if holder.Value.state != statePrepared || r.records.MayHaveLostOutcome(holder.ID) {
				return nil
			}
			if !isListed[holder.Value] {
				tentative.holders, isListed[holder.Value] = append(tentative.holders, holder.Value), true
			}
		}
	}
	tentative.byteCount = tentative.result.SizeVT()
	r.calls.addOwnBytes(tentative.byteCount)
	return tentative
}

// verifyTentativeRead answers the read of c once tentative is proven. It returns tentative
// while that can still happen, and otherwise nil.
func (r *reader) verifyTentativeRead(c *transaction, tentative *tentativeRead) *tentativeRead {
	tentative.holders = slices.DeleteFunc(tentative.holders, func(holder *transaction) bool { return holder.record.WasUndecidedAfter(tentative.readTime) })
	if len(tentative.holders) == 0 {
		r.respondToRead(c, tentative.result)
	}
	if len(tentative.holders) == 0 || slices.ContainsFunc(tentative.holders, func(holder *transaction) bool { return holder.state != statePrepared }) {
		r.discardTentativeRead(tentative)
		return nil
	}
	for _, holder := range tentative.holders {
		// An earlier holder's resolution may have ended this one.
		if holder.state == statePrepared {
			r.resolver.RefreshPrepared(&holder.record, false)
		}
	}
	return tentative
}

// discardTentativeRead accepts nil.
func (r *reader) discardTentativeRead(tentative *tentativeRead) {
	if tentative != nil {
		r.calls.addOwnBytes(-tentative.byteCount)
	}
}
