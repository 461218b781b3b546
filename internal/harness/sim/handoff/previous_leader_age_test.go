package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFailoverReportsAgeOfPreviousLeader(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		s.SleepFor(time.Second)
		startTime := s.Now
		s.TransferLeader(1, 2)
		endTime := s.Now
		s.SleepFor(time.Second)
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, "after the failover")
		takeover := s.GetReplicaStatus(1, s.LocatePartition(1).LeaderId).Takeover
		switchTime := s.Now - time.Duration(takeover.PreviousLeaderAgeUs)*time.Microsecond
		s.Require(switchTime > startTime && switchTime < endTime+10*time.Millisecond,
			"the takeover is %v, expected a previous leader from between %v and %v", takeover, startTime, endTime)
	})
}
