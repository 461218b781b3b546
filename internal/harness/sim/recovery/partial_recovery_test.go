package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func isIncompleteQueryOfPartition1(p *sim.Packet) bool {
	request, _ := p.Message.(*api.Request)
	return request.GetListIncomplete().GetPartitionId() == 1
}

func TestInterruptedRecoveryReportsThatItMayHaveResumed(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.SecondKey, "lost")
		s.WipeDisks(5, 6)
		s.RequireLossReported(sim.SecondKey)
		plan := planRecovery(s)
		s.Require(!plan.MayHaveResumed(), "MayHaveResumed() = true before the recovery, expected false")
		reads := s.Network.AddFilter(false, isIncompleteQueryOfPartition1)
		err := unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.Control.NewTimeoutContext(3*time.Second), plan)
		s.Network.RemoveFilter(reads)
		s.Require(err != nil && plan.MayHaveResumed(), "the recovery returned %v with MayHaveResumed() = %t, expected an error and true", err, plan.MayHaveResumed())
	})
}
