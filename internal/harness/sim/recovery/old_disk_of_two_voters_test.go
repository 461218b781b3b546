package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/admin/unsaferecovery"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// demoteFirstNode stops node 1, which leaves nodes 2 and 3 as the voters.
func demoteFirstNode(s *sim.Script) {
	s.GetMachine(1).CrashProcess(sim.CrashKill)
	s.SleepFor(2 * sim.SettleDuration)
	partition := s.GetReplicaStatus(1, 2).GetRoute().GetPartition()
	s.Require(len(partition.GetVoters()) == 2, "the descriptor is %v, expected two voters", partition)
}

func requireWaitForFirstNode(s *sim.Script) {
	s.SleepFor(sim.SettleDuration)
	const expected = "waiting for nodes [1]"
	value, _, err := s.Control.ConnectClient(s.GetClientConfig()).Get(s.Control.NewTimeoutContext(3*time.Second), sim.FirstKey)
	s.Require(err != nil, "get returned %q, expected an error", value)
	status := s.GetReplicaStatus(1, 2).String()
	s.Require(strings.Contains(status, expected), "the status is %s, expected it to contain %q", status, expected)
}

func TestOldDiskWithTwoVotersBesideEmptyDiskWaitsForLearner(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.PutValue(sim.FirstKey, "old")
		demoteFirstNode(s)
		image := s.CopyDisk(2)
		s.GetMachine(1).StartProcess()
		s.WaitUntilHealthy()
		s.PutValue(sim.FirstKey, "acknowledged")
		s.SleepFor(2 * time.Second)
		for _, m := range s.Machines {
			m.CrashProcess(sim.CrashKill)
		}
		original := s.WipeDisks(3)[0]
		s.GetMachine(2).RestartFrom(image)
		requireWaitForFirstNode(s)
		s.GetMachine(1).StartProcess()
		s.RequireLossReported(sim.FirstKey)
		s.GetMachine(3).RestartFrom(original)
		s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
	})
}

func TestEmptyDiskOfTwoVotersRecoversWithoutLearner(t *testing.T) {
	t.Parallel()
	for name, isRestarted := range map[string]bool{"beside a running voter": false, "after the learner is declared lost": true} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				demoteFirstNode(s)
				s.PutValue(sim.FirstKey, "acknowledged")
				s.WipeDisks(3)
				if isRestarted {
					s.GetMachine(2).CrashProcess(sim.CrashKill)
					s.GetMachine(2).StartProcess()
					requireWaitForFirstNode(s)
					plan, err := unsaferecovery.NewRunner(s.Admin).PlanRecovery(s.NewContext(), []uint64{1})
					s.RequireSuccess("plan", err)
					s.Require(!plan.HasLoss(), "the plan has a loss, expected none")
					s.RequireSuccess("recover", unsaferecovery.NewRunner(s.Admin).RecoverPartitions(s.NewContext(), plan))
				}
				s.RequireValue(s.Store, sim.FirstKey, "acknowledged")
			})
		})
	}
}
