package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

func TestSecondReadFollowsMoveAndListsOnlyHalfPaymentOfFastClient(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		id, commit, holder := s.loseVote(time.Hour)
		plan := s.planRecovery()
		s.requireSuccess("read the records", s.admin.ListIncompleteTransactions(s.newContext(), plan))
		holder.Rollback()
		s.requireSuccess("commit", s.waitForTask("commit", commit))
		leaderID := s.locatePartition(1).LeaderId
		reads := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetListIncomplete().GetPartitionId() == 1
		})
		operator := s.control.connectAdmin()
		recovery := s.control.startTask(func() error { return operator.RecoverPartitions(s.newContext(), plan) })
		s.sleepFor(2 * time.Second)
		laterID := s.commitPair([]byte("b"), []byte("y"), "whole")
		s.completeMove(1, leaderID, 4)
		s.sleepFor(time.Second)
		s.network.removeFilter(reads)
		s.requireSuccess("recover", s.waitForTask("recover", recovery))
		s.requireReportedStates(plan, id, map[uint64]string{1: "committed"})
		s.requireReportedStates(plan, laterID, nil)
	})
}
