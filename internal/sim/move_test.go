package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestDrainedNodeGetsNoReplicaUntilUndrained(t *testing.T) {
	config := newScriptConfig()
	config.nodeCount = 4
	runScript(t, config, func(s *script) {
		voters := s.locatePartition(1).Partition.Voters
		source := voters[len(voters)-1]
		destination := slices.DeleteFunc(s.listOtherNodes(0), func(id uint64) bool { return slices.Contains(voters, id) })[0]
		s.requireSuccess("drain", s.admin.Drain(s.newContext(), destination))
		_, err := s.admin.MoveReplica(s.newContext(), 1, source, destination)
		s.require(strings.Contains(fmt.Sprint(err), "is drained"), "the move to drained node %d returned %v, expected a refusal", destination, err)

		s.requireSuccess("undrain", s.admin.Undrain(s.newContext(), destination))
		_, err = s.admin.MoveReplica(s.newContext(), 1, source, destination)
		s.requireSuccess("move", err)
		_, err = s.admin.WaitForMove(s.newContext(), 1, source, destination)
		s.requireSuccess("complete the move", err)
	})
}
