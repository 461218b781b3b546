package membership

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
	"github.com/handoffdb/handoffdb/internal/router"
)

func TestProbedFollowerNamesAddressOfLeader(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		response, err := s.CallNode(3, router.NewLocateRequest(1))
		s.RequireSuccess("probe a follower", err)
		nodes := response.GetRoutes().GetNodes()
		s.Require(len(nodes) == 1 && nodes[0].Address == sim.FormatAddress(1), "the answer has nodes %v, expected node 1", nodes)
	})
}
