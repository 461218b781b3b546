package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/internal/router"
)

func TestProbedFollowerNamesAddressOfLeader(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		response, err := s.callNode(3, router.NewLocateRequest(1))
		s.requireSuccess("probe a follower", err)
		nodes := response.GetRoutes().GetNodes()
		s.require(len(nodes) == 1 && nodes[0].Address == formatAddress(1), "the answer has nodes %v, expected node 1", nodes)
	})
}
