package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Only the delayed status of node 3 has the split parent. No status has the child, nor has the directory of node 1.
func TestSplitBetweenStatusesIsNoLoss(t *testing.T) {
	runDisjointScript(t, func(s *script) {
		gossip := s.dropPeerMessages(func(p *packet, message *peerpb.PeerMessage) bool { return message.PartitionId == 0 && p.to == 1 })
		isSurveying := true
		delay := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return isSurveying && p.to == 3 && request.GetGetNodeStatus() != nil
		})
		operator := s.control.connectAdmin()
		var plan *admin.RecoveryPlan
		planning := s.control.startTask(func() (err error) {
			plan, err = operator.PlanRecovery(s.newContext(), nil)
			return err
		})
		s.sleepFor(50 * time.Millisecond)
		isSurveying = false
		_, err := s.admin.SplitPartition(s.newContext(), []byte("y"))
		s.requireSuccess("split", err)
		s.completeMove(2, 6, 3)
		s.network.removeFilter(delay)
		s.requireSuccess("plan the recovery", s.waitForTask("PlanRecovery", planning))
		s.require(!plan.HasLoss(), "the plan has a loss, expected none")
		s.network.removeFilter(gossip)
	})
}
