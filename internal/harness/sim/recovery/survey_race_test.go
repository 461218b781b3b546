package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// Only the delayed status of node 3 has the split parent. No status has the child, nor has the directory of node 1.
func TestSplitBetweenStatusesIsNoLoss(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		gossip := s.DropPeerMessages(func(p *sim.Packet, message *peerpb.PeerMessage) bool { return message.PartitionId == 0 && p.To == 1 })
		isSurveying := true
		delay := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return isSurveying && p.To == 3 && request.GetGetNodeStatus() != nil
		})
		operator := s.Control.ConnectAdmin()
		var plan *unsaferecovery.Plan
		planning := s.Control.StartTask(func() (err error) {
			plan, err = unsaferecovery.NewRunner(operator).PlanRecovery(s.NewContext(), nil)
			return err
		})
		s.SleepFor(50 * time.Millisecond)
		isSurveying = false
		_, err := s.Admin.SplitPartition(s.NewContext(), []byte("y"))
		s.RequireSuccess("split", err)
		s.CompleteMove(2, 6, 3)
		s.Network.RemoveFilter(delay)
		s.RequireSuccess("plan the recovery", s.WaitForTask("PlanRecovery", planning))
		s.Require(!plan.HasLoss(), "the plan has a loss, expected none")
		s.Network.RemoveFilter(gossip)
	})
}
