package membership

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The command of format version 2 sets the state, whatever Member.IsLeaving says.
func TestMetadataLeaderRefusesCancellationOfLeavingMember(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		nodeID, sent := s.JoinNode().ID, &sim.Future{}
		s.GetMachine(nodeID).MayBeRemoved = true
		cancel := func() error {
			return s.Admin.UpdateMembership(s.NewContext(), func(membership *api.Membership) error {
				membership.GetMember(nodeID).State = api.MemberState_MEMBER_STATE_ACTIVE
				return nil
			})
		}
		s.RequireSuccess("start the decommission", placement.StartDecommission(s.NewContext(), s.Admin, nodeID))
		s.RequireSuccess("cancel before the last step", cancel())

		leaves := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			sent.IsDone = sent.IsDone || request.GetLeave() != nil
			return request.GetLeave() != nil
		})
		s.RequireSuccess("start the decommission", placement.StartDecommission(s.NewContext(), s.Admin, nodeID))
		s.StartControllers(placement.DefaultSettings())
		s.RequireSuccess("send Leave", s.WaitForTask("the controller's last round", sent))
		err := cancel()
		s.Require(err != nil && strings.Contains(err.Error(), "cannot be cancelled"), "the cancellation returned %v, expected a refusal", err)
		s.Network.RemoveFilter(leaves)
		s.RequireSuccess("complete the decommission", placement.WaitForDecommission(s.Control.NewTimeoutContext(20*time.Second), s.Admin, nodeID))
		s.GetMachine(nodeID).IsDecommissioned = true
	})
}
