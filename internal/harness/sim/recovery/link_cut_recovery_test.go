package recovery

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestMajorityServesAfterRestartDuringLinkCut(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		cut := s.CutLink(1, 2)
		s.SleepFor(sim.SettleDuration)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.GetMachine(2).StartProcess()
		s.SleepFor(sim.SettleDuration)
		s.RequireWritable(sim.FirstKey)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.Network.RemoveFilter(cut)
		s.SleepFor(sim.SettleDuration)
		err := s.Store.Put(s.Control.NewTimeoutContext(sim.FailoverTimeout), sim.FirstKey, []byte("without node 1"))
		s.RequireSuccess("put without node 1", err)
		s.GetMachine(1).StartProcess()
	})
}

func TestMoveCompletesDuringLinkCutBetweenSourceAndDestination(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewScriptConfig(), 1, func(s *sim.Script) {
		destinationID := s.JoinNode().ID
		s.SleepFor(time.Second)
		cut := s.CutLink(2, destinationID)
		_, err := s.Admin.MoveReplica(s.NewContext(), 1, 2, destinationID)
		s.RequireSuccess("move", err)
		s.SleepFor(sim.LivenessTimeout)
		s.RequireWritable(sim.FirstKey)
		partition := s.LocatePartition(1).Partition
		s.Require(!partition.HasReplica(2), "the descriptor is %v during the cut, expected a completed move", partition)
		s.Network.RemoveFilter(cut)
	})
}
