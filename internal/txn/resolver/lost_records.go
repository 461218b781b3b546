package resolver

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// countLostRecord handles the answer of a partition that may have lost its record. The
// coordinator still awaits the other participants, one of which may know the outcome.
func (s *Service) countLostRecord(r *Record, round *queryRound) {
	if r.ID.HomePartitionID() != s.leader.PartitionID {
		s.transactions.LogOutcome(r, api.NewLostOutcome(r.Participants))
		return
	}
	round.hasLostRecord = true
	s.countPrepared(r, round, &api.Outcome{})
}

// handleResolveAbsent lets the next rounds count the records of absent partitions as lost.
// A missing route alone proves nothing to a partition that has lost no data.
func (s *Service) handleResolveAbsent(call service.Call) {
	s.absentIDs = call.GetRequest().GetResolveAbsent().GetPartitionIds()
	var unknownIDs []uint64
	for _, r := range s.transactions.ListPrepared() {
		awaitedIDs := append([]uint64{r.ID.HomePartitionID()}, r.Participants...)
		if r.lastRound != nil {
			awaitedIDs = append(awaitedIDs, r.lastRound.participants...)
		}
		unknownIDs = append(unknownIDs, s.ListUnknownPartitions(awaitedIDs)...)
	}
	slices.Sort(unknownIDs)
	call.Respond(&api.Response{UnknownPartitionIds: slices.Compact(unknownIDs)})
}
