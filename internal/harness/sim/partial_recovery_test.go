package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func isIncompleteQueryOfPartition1(p *packet) bool {
	request, _ := p.message.(*api.Request)
	return request.GetListIncomplete().GetPartitionId() == 1
}

func TestInterruptedRecoveryReportsThatItMayHaveResumed(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		s.putValue(secondKey, "lost")
		s.wipeDisks(5, 6)
		s.requireLossReported(secondKey)
		plan := s.planRecovery()
		s.require(!plan.MayHaveResumed(), "MayHaveResumed() = true before the recovery, expected false")
		reads := s.network.addFilter(false, isIncompleteQueryOfPartition1)
		err := s.admin.RecoverPartitions(s.control.newTimeoutContext(3*time.Second), plan)
		s.network.removeFilter(reads)
		s.require(err != nil && plan.MayHaveResumed(), "the recovery returned %v with MayHaveResumed() = %t, expected an error and true", err, plan.MayHaveResumed())
	})
}
