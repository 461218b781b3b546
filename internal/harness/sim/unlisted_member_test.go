package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

func TestOverviewListsMemberOfInterruptedJoin(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		_, err := s.admin.Join(s.newContext(), &api.NodeInfo{Id: 4, Address: formatAddress(4)}, s.machines[0].config.GetFormats())
		s.requireSuccess("register node 4", err)
		overview, err := s.admin.GetOverview(s.newContext(), &api.GetNodeStatus{})
		s.requireSuccess("get the overview", err)
		s.require(len(overview.Nodes) == 4 && overview.Nodes[3].State == "unreachable", "the overview has %d nodes, expected a fourth, unreachable one", len(overview.Nodes))

		s.startControllers(placement.DefaultSettings())
		s.requireSuccess("start the decommission", placement.StartDecommission(s.newContext(), s.admin, 4))
		s.requireSuccess("wait for the decommission", placement.WaitForDecommission(s.newContext(), s.admin, 4))
		overview, err = s.admin.GetOverview(s.newContext(), &api.GetNodeStatus{})
		s.requireSuccess("get the overview", err)
		s.require(len(overview.Nodes) == 3, "the overview has %d nodes, expected 3", len(overview.Nodes))
	})
}
