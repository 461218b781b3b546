package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

// The command of format version 2 sets the state, whatever Member.IsLeaving says.
func TestMetadataLeaderRefusesCancellationOfLeavingMember(t *testing.T) {
	runScriptSeeds(t, newScriptConfig(), 1, func(s *script) {
		nodeID, sent := s.joinNode().id, &future{}
		s.getMachine(nodeID).mayBeRemoved = true
		cancel := func() error {
			return s.admin.UpdateMembership(s.newContext(), func(membership *api.Membership) error {
				membership.GetMember(nodeID).State = api.MemberState_MEMBER_STATE_ACTIVE
				return nil
			})
		}
		s.requireSuccess("start the decommission", placement.StartDecommission(s.newContext(), s.admin, nodeID))
		s.requireSuccess("cancel before the last step", cancel())

		leaves := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			sent.isDone = sent.isDone || request.GetLeave() != nil
			return request.GetLeave() != nil
		})
		s.requireSuccess("start the decommission", placement.StartDecommission(s.newContext(), s.admin, nodeID))
		s.startControllers(placement.DefaultSettings())
		s.requireSuccess("send Leave", s.waitForTask("the controller's last round", sent))
		err := cancel()
		s.require(err != nil && strings.Contains(err.Error(), "cannot be cancelled"), "the cancellation returned %v, expected a refusal", err)
		s.network.removeFilter(leaves)
		s.requireSuccess("complete the decommission", placement.WaitForDecommission(s.control.newTimeoutContext(20*time.Second), s.admin, nodeID))
		s.getMachine(nodeID).isDecommissioned = true
	})
}
