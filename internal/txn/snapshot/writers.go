package snapshot

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/txn/service"
)

// waitForWriters reports whether scope has prepared writers. If so, it calls resume after
// they have all ended, or refuses call.
func (s *Service) waitForWriters(call service.Call, scope storage.Scope, resume func()) (hasWriters bool) {
	writers := s.leader.Partition.ListPreparedWriters(scope)
	switch {
	case len(writers) == 0:
		return false
	case s.refuseIfAnyBlocked(call, writers):
	case s.WaitingReads.IsFull():
		s.WaitingReads.ShedCall(call)
	default:
		s.WaitingReads.AddRead()
		// The last one is likely to end last, so few searches are repeated.
		s.Prepared.WaitForOutcome(api.TransactionID(writers[len(writers)-1].Id), func() {
			if s.WaitingReads.RemoveRead(); !s.waitForWriters(call, scope, resume) {
				resume()
			}
		})
	}
	return true
}

func (s *Service) refuseIfAnyBlocked(call service.Call, writers []*logpb.TransactionRecord) (isRefused bool) {
	return slices.ContainsFunc(writers, func(writer *logpb.TransactionRecord) bool {
		return s.Prepared.RefuseIfBlocked(call, api.TransactionID(writer.Id))
	})
}
