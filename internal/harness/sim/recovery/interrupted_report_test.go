package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestInterruptedRecoveryNamesRangeWhoseReportIsIncomplete(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		_, commit, holder := loseVote(s, 0)
		plan := planRecovery(s)
		s.RequireSuccess("read the records", unsaferecovery.NewRunner(s.Admin).ListIncompleteTransactions(s.NewContext(), plan))
		holder.Rollback()
		s.RequireSuccess("commit", s.WaitForTask("commit", commit))
		reads := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetListIncomplete().GetPartitionId() == 1
		})
		err := unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.Control.NewTimeoutContext(3*time.Second), plan)
		s.Network.RemoveFilter(reads)
		s.Require(err != nil, "the recovery succeeded, expected an interruption")
		s.RequireValue(s.Store, sim.SecondKey, "")
		spans := plan.ListUnlistedSpans()
		isInterrupted := func(span unsaferecovery.UnlistedSpan) bool {
			return span.Partition.Id == 2 && span.Reason == "interrupted"
		}
		s.Require(slices.ContainsFunc(spans, isInterrupted), "the report has the spans %v, expected one for partition 2", spans)
		s.RecoverPartitions()
	})
}
