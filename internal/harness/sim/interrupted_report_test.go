package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
)

func TestInterruptedRecoveryNamesRangeWhoseReportIsIncomplete(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		_, commit, holder := s.loseVote(0)
		plan := s.planRecovery()
		s.requireSuccess("read the records", s.admin.ListIncompleteTransactions(s.newContext(), plan))
		holder.Rollback()
		s.requireSuccess("commit", s.waitForTask("commit", commit))
		reads := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetListIncomplete().GetPartitionId() == 1
		})
		err := s.admin.RecoverPartitions(s.control.newTimeoutContext(3*time.Second), plan)
		s.network.removeFilter(reads)
		s.require(err != nil, "the recovery succeeded, expected an interruption")
		s.requireValue(s.store, secondKey, "")
		spans := plan.ListUnlistedSpans()
		isInterrupted := func(span admin.UnlistedSpan) bool { return span.Partition.Id == 2 && span.Reason == "interrupted" }
		s.require(slices.ContainsFunc(spans, isInterrupted), "the report has the spans %v, expected one for partition 2", spans)
		s.recoverPartitions()
	})
}
