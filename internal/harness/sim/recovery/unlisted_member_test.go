package recovery

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestOverviewListsMemberOfInterruptedJoin(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		_, err := s.Admin.Join(s.NewContext(), &api.NodeInfo{Id: 4, Address: sim.FormatAddress(4)}, s.Machines[0].Config.GetFormats())
		s.RequireSuccess("register node 4", err)
		overview, err := s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
		s.RequireSuccess("get the overview", err)
		s.Require(len(overview.Nodes) == 4 && overview.Nodes[3].State == "unreachable", "the overview has %d nodes, expected a fourth, unreachable one", len(overview.Nodes))

		s.StartControllers(placement.DefaultSettings())
		s.RequireSuccess("start the decommission", placement.StartDecommission(s.NewContext(), s.Admin, 4))
		s.RequireSuccess("wait for the decommission", placement.WaitForDecommission(s.NewContext(), s.Admin, 4))
		overview, err = s.Admin.GetOverview(s.NewContext(), &api.GetNodeStatus{})
		s.RequireSuccess("get the overview", err)
		s.Require(len(overview.Nodes) == 3, "the overview has %d nodes, expected 3", len(overview.Nodes))
	})
}
