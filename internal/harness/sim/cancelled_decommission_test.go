package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

func TestSuccessfulCancellationKeepsMember(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		nodeID, sent := s.joinNode().id, &future{}
		s.getMachine(nodeID).mayBeRemoved = true
		leaves := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			sent.isDone = sent.isDone || request.GetLeave() != nil
			return request.GetLeave() != nil
		})
		s.requireSuccess("start the decommission", placement.StartDecommission(s.newContext(), s.admin, nodeID))
		s.startControllers(placement.DefaultSettings())
		s.requireSuccess("send Leave", s.waitForTask("the controller's last round", sent))
		cancelErr := placement.CancelDecommission(s.newContext(), s.admin, nodeID)
		s.network.removeFilter(leaves)
		s.sleepFor(20 * time.Second)
		membership, err := s.admin.GetMembership(s.newContext())
		s.requireSuccess("get the membership", err)
		member := membership.GetMember(nodeID)
		s.getMachine(nodeID).isDecommissioned = member.IsRemoved()
		s.require(member.IsRemoved() == (cancelErr != nil), "the cancellation returned %v, but the member has state %s", cancelErr, member.State)
	})
}
