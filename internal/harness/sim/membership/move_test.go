package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestDrainedNodeGetsNoReplicaUntilUndrained(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount = 4
	sim.RunScript(t, config, func(s *sim.Script) {
		voters := s.LocatePartition(1).Partition.Voters
		source := voters[len(voters)-1]
		destination := slices.DeleteFunc(s.ListOtherNodes(0), func(id uint64) bool { return slices.Contains(voters, id) })[0]
		s.RequireSuccess("drain", s.Admin.Drain(s.NewContext(), destination))
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, source, destination)
		s.Require(strings.Contains(fmt.Sprint(err), "is drained"), "the move to drained node %d returned %v, expected a refusal", destination, err)

		s.RequireSuccess("undrain", s.Admin.Undrain(s.NewContext(), destination))
		_, err = s.Admin.MoveReplica(s.NewContext(), 1, source, destination)
		s.RequireSuccess("move", err)
		_, err = s.Admin.WaitForMove(s.NewContext(), 1, source, destination)
		s.RequireSuccess("complete the move", err)
	})
}

func TestRollbackWithStaleRouteReleasesLocks(t *testing.T) {
	t.Parallel()
	changes := map[string]func(s *sim.Script){
		"split": func(s *sim.Script) {
			_, err := s.Admin.SplitPartition(s.NewContext(), sim.FirstKey)
			s.RequireSuccess("split", err)
		},
		"move of the leader's replica": func(s *sim.Script) {
			partition := s.LocatePartition(1).Partition
			destination := slices.DeleteFunc(s.ListOtherNodes(0), partition.HasReplica)[0]
			_, err := s.Admin.MoveReplica(s.NewContext(), 1, 1, destination)
			s.RequireSuccess("move", err)
			_, err = s.Admin.WaitForMove(s.NewContext(), 1, 1, destination)
			s.RequireSuccess("complete the move", err)
			s.WaitForMetric("replicas_removed")
		},
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			config := sim.NewScriptConfig()
			config.NodeCount = 4
			sim.RunScript(t, config, func(s *sim.Script) {
				txn := s.Store.Begin()
				s.RequireSuccess("put", txn.Put(s.NewContext(), sim.FirstKey, []byte("rolled back")))
				s.RequireSuccess("flush", txn.Flush(s.NewContext()))
				change(s)
				txn.Rollback()
				s.RequireMaxDuration("a write of the key", 200*time.Millisecond, func() { s.PutValue(sim.FirstKey, "next") })
			})
		})
	}
}
