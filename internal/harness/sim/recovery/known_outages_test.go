package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The three learners cannot know that they, or the remaining voter, have every commit.
func TestKnownIssueFourOfFiveWaitForOneOfLastTwoVoters(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewFiveVoterConfig(), func(s *sim.Script) {
		for _, id := range []uint64{5, 4, 3, 1} {
			s.GetMachine(id).CrashProcess(sim.CrashKill)
			s.SleepFor(sim.SettleDuration)
		}
		for _, m := range s.Machines[2:] {
			m.StartProcess()
		}
		err := s.Store.Put(s.Control.NewTimeoutContext(2*sim.SettleDuration), sim.FirstKey, []byte("paid"))
		s.ExpectKnownIssue(err != nil, err)
	})
}

// Expected to fail: three of five replicas run, so the partition must serve.
func TestKnownIssueRestartAfterTwoFailuresStopsFiveReplicas(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, sim.NewFiveVoterConfig(), 1, func(s *sim.Script) {
		for _, id := range []uint64{5, 4, 3} {
			s.SleepFor(time.Second)
			s.GetMachine(id).CrashProcess(sim.CrashKill)
		}
		s.GetMachine(3).StartProcess()
		err := s.Store.Put(s.Control.NewTimeoutContext(2*sim.SettleDuration), sim.FirstKey, []byte("paid"))
		detail := s.GetReplicaStatus(1, 3).GetDetail()
		s.ExpectKnownIssue(err != nil && strings.Contains(detail, "waiting for"), detail)
	})
}

// Expected to fail: four of five metadata replicas run, so that partition must serve.
func TestKnownIssueTwoRestartsAfterFailureStopMetadata(t *testing.T) {
	t.Parallel()
	sim.RunScriptSeeds(t, newDefaultFiveNodeConfig(), 1, func(s *sim.Script) {
		for _, id := range []uint64{5, 4, 3} {
			s.SleepFor(time.Second)
			if s.GetMachine(id).CrashProcess(sim.CrashKill); id != 5 {
				s.GetMachine(id).StartProcess()
			}
		}
		_, err := s.Admin.AllocatePartitionID(s.Control.NewTimeoutContext(2 * sim.SettleDuration))
		detail := s.GetReplicaStatus(api.MetadataPartitionID, 3).GetDetail()
		s.ExpectKnownIssue(err != nil && strings.Contains(detail, "waiting for nodes [5]"), detail)
	})
}
