package handoff

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestSwitchReportsAgeOfPrecedingFailover(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		crashTime := s.Now
		s.GetMachine(1).CrashProcess(sim.CrashKill)
		s.PutValue(sim.FirstKey, "after the failover")
		servingTime := s.Now
		targetID := 5 - s.LocatePartition(1).LeaderId
		s.SleepFor(time.Second)
		s.TransferLeader(1, targetID)
		takeover := s.GetReplicaStatus(1, targetID).Takeover
		failoverTime := s.Now - time.Duration(takeover.FailoverAgeUs)*time.Microsecond
		s.Require(!takeover.IsFailover && failoverTime > crashTime && failoverTime < servingTime+10*time.Millisecond,
			"the takeover is %v, expected a switch after a failover between %v and %v", takeover, crashTime, servingTime)
	})
}
