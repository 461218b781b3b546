package membership

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The transport dials a node for as long as messages are sent to it.
func TestNodesSendNothingToStoppedDecommissionedNode(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.JoinNode()
		s.StartControllers(placement.DefaultSettings())
		removed := s.GetMachine(3)
		s.RequireSuccess("decommission", removed.Decommission(s.NewContext(), s.Admin))
		removed.CrashProcess(sim.CrashKill)
		s.SleepFor(3 * sim.SettleDuration)
		var sent *sim.Packet
		observer := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if p.To == removed.ID {
				sent = p
			}
			return false
		})
		s.SleepFor(3 * sim.SettleDuration)
		s.Network.RemoveFilter(observer)
		s.Require(sent == nil, "the removed node was sent %+v, expected nothing", sent)
	})
}
