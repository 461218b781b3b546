package recovery

import (
	"testing"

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
