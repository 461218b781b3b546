package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSuccessfulCancellationKeepsMember(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		nodeID, sent := s.JoinNode().ID, &sim.Future{}
		s.GetMachine(nodeID).MayBeRemoved = true
		leaves := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			sent.IsDone = sent.IsDone || request.GetLeave() != nil
			return request.GetLeave() != nil
		})
		s.RequireSuccess("start the decommission", placement.StartDecommission(s.NewContext(), s.Admin, nodeID))
		s.StartControllers(placement.DefaultSettings())
		s.RequireSuccess("send Leave", s.WaitForTask("the controller's last round", sent))
		cancelErr := placement.CancelDecommission(s.NewContext(), s.Admin, nodeID)
		s.Network.RemoveFilter(leaves)
		s.SleepFor(20 * time.Second)
		membership, err := s.Admin.GetMembership(s.NewContext())
		s.RequireSuccess("get the membership", err)
		member := membership.GetMember(nodeID)
		s.GetMachine(nodeID).IsDecommissioned = member.IsRemoved()
		s.Require(member.IsRemoved() == (cancelErr != nil), "the cancellation returned %v, but the member has state %s", cancelErr, member.State)
	})
}
