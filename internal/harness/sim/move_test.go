package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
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

func TestRollbackWithStaleRouteReleasesLocks(t *testing.T) {
	changes := map[string]func(s *script){
		"split": func(s *script) {
			_, err := s.admin.SplitPartition(s.newContext(), firstKey)
			s.requireSuccess("split", err)
		},
		"move of the leader's replica": func(s *script) {
			partition := s.locatePartition(1).Partition
			destination := slices.DeleteFunc(s.listOtherNodes(0), partition.HasReplica)[0]
			_, err := s.admin.MoveReplica(s.newContext(), 1, 1, destination)
			s.requireSuccess("move", err)
			_, err = s.admin.WaitForMove(s.newContext(), 1, 1, destination)
			s.requireSuccess("complete the move", err)
			s.waitForMetric("replicas_removed")
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			config := newScriptConfig()
			config.nodeCount = 4
			runScript(t, config, func(s *script) {
				txn := s.store.Begin()
				s.requireSuccess("put", txn.Put(s.newContext(), firstKey, []byte("rolled back")))
				s.requireSuccess("flush", txn.Flush(s.newContext()))
				change(s)
				txn.Rollback()
				s.requireMaxDuration("a write of the key", 200*time.Millisecond, func() { s.putValue(firstKey, "next") })
			})
		})
	}
}
