package resolver

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// Invariant: a prepared participant aborts only on an abort that another partition has logged.
// The coordinator may have counted its vote already, so a sender that is wrong would otherwise abort
// one part of a committed transaction. An aborted Finish or a Release without that partition's
// receipt therefore only starts a forcing round, whoever has sent or forwarded it.

// RecordAbortReport handles a reported abort of r, whose record is proposed or applied.
func (s *Service) RecordAbortReport(r *Record, reported *api.Outcome) {
	if s.hasAbortReceipt(r, reported) {
		s.abortOnReceipt(r, reported)
	} else if !r.hasAbortReport {
		r.hasAbortReport = true
		s.verifyAbortReport(r)
	} else if r.Owner.IsPrepared() {
		s.RefreshPrepared(r, true)
	}
}

// verifyAbortReport starts the first round after a report, once r is prepared. Unlike
// ResolvePrepared, it does so during an outage too, since one abort record decides.
func (s *Service) verifyAbortReport(r *Record) {
	if r.hasAbortReport && r.Owner.IsPrepared() {
		s.startRound(r, true, false)
	}
}

// queryAbortRecord lets a participant other than the coordinator verify a reported abort while the
// coordinator is unavailable. Each round asks the next of the remaining participants, since asking
// all would make the calls quadratic in their number.
func (s *Service) queryAbortRecord(r *Record, round *queryRound) {
	if !r.hasAbortReport || len(r.Participants) <= 2 {
		return
	}
	peerIDs := slices.DeleteFunc(slices.Clone(r.Participants), func(partitionID uint64) bool {
		return partitionID == s.leader.PartitionID || partitionID == r.ID.HomePartitionID()
	})
	peerID := peerIDs[int(r.recordQueryCount)%len(peerIDs)]
	r.recordQueryCount++
	request := &api.Request{Body: &api.Request_Status{Status: &api.Status{TransactionId: r.ID[:], OwnRecord: true}}}
	s.peers.CallPartition(peerID, request, func(response *api.Response) {
		if !s.leader.IsFrozen() && r.Owner.IsPrepared() && response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_ABORTED {
			s.logResolvedOutcome(r, round, response.Outcome)
			s.leader.RunWoken()
		}
	})
}
