package sim

import (
	"strings"
	"testing"
	"time"
)

// demoteFirstNode stops node 1, which leaves nodes 2 and 3 as the voters.
func (s *script) demoteFirstNode() {
	s.getMachine(1).crashProcess(crashKill)
	s.sleepFor(2 * settleDuration)
	partition := s.getReplicaStatus(1, 2).GetRoute().GetPartition()
	s.require(len(partition.GetVoters()) == 2, "the descriptor is %v, expected two voters", partition)
}

func (s *script) requireWaitForFirstNode() {
	s.sleepFor(settleDuration)
	const expected = "waiting for nodes [1]"
	value, _, err := s.control.connectClient(s.getClientConfig()).Get(s.control.newTimeoutContext(3*time.Second), firstKey)
	s.require(err != nil, "get returned %q, expected an error", value)
	status := s.getReplicaStatus(1, 2).String()
	s.require(strings.Contains(status, expected), "the status is %s, expected it to contain %q", status, expected)
}

func TestOldDiskWithTwoVotersBesideEmptyDiskWaitsForLearner(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		s.putValue(firstKey, "old")
		s.demoteFirstNode()
		image := s.copyDisk(2)
		s.getMachine(1).startProcess()
		s.waitUntilHealthy()
		s.putValue(firstKey, "acknowledged")
		s.sleepFor(2 * time.Second)
		for _, m := range s.machines {
			m.crashProcess(crashKill)
		}
		original := s.wipeDisks(3)[0]
		s.getMachine(2).restartFrom(image)
		s.requireWaitForFirstNode()
		s.getMachine(1).startProcess()
		s.requireLossReported(firstKey)
		s.getMachine(3).restartFrom(original)
		s.requireValue(s.store, firstKey, "acknowledged")
	})
}

func TestEmptyDiskOfTwoVotersRecoversWithoutLearner(t *testing.T) {
	for name, isRestarted := range map[string]bool{"beside a running voter": false, "after the learner is declared lost": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				s.demoteFirstNode()
				s.putValue(firstKey, "acknowledged")
				s.wipeDisks(3)
				if isRestarted {
					s.getMachine(2).crashProcess(crashKill)
					s.getMachine(2).startProcess()
					s.requireWaitForFirstNode()
					plan, err := s.admin.PlanRecovery(s.newContext(), []uint64{1})
					s.requireSuccess("plan", err)
					s.require(!plan.HasLoss(), "the plan has a loss, expected none")
					s.requireSuccess("recover", s.admin.RecoverPartitions(s.newContext(), plan))
				}
				s.requireValue(s.store, firstKey, "acknowledged")
			})
		})
	}
}
