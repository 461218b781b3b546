package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestResumedDescriptorHasHistoryNoncesOfAllSurveyedReplicas(t *testing.T) {
	t.Parallel()
	sim.RunDisjointScript(t, func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		restartFirstThreeNodes(s)
		s.SleepFor(time.Second)
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.SleepFor(10 * time.Second)
		// Nine restarts drop the history point that the demoted replica on node 1 has.
		for range 9 {
			for _, m := range s.Machines[1:3] {
				m.CrashProcess(sim.CrashKill)
				m.StartProcess()
			}
			s.PutValue(sim.FirstKey, "new")
			s.SleepFor(time.Second)
		}
		s.TransferLeader(1, 3)
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.GetMachine(1).StartProcess()
		s.SleepFor(sim.SettleDuration)
		sourceNonces := s.GetReplicaStatus(1, 2).GetHistoryNonces()
		expected := slices.Compact(slices.Sorted(slices.Values(slices.Concat(sourceNonces, s.GetReplicaStatus(1, 1).GetHistoryNonces()))))
		s.Require(len(expected) > len(sourceNonces), "the source has all of the nonces %v, expected one only on node 1", expected)
		s.RecoverPartitions(3)
		s.GetMachine(3).RestartFrom(sim.NewDiskImage())
		s.WaitUntilHealthy()
		actual := s.LocatePartition(1).Partition.ResumedHistory.GetNonces()
		s.Require(slices.Equal(actual, expected), "the resumed descriptor has the nonces %v, expected %v", actual, expected)
		s.RequireValue(s.Store, sim.FirstKey, "new")
	})
}
