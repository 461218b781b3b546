package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestFiveReplicasSurviveTwoFailuresDuringCatchUp(t *testing.T) {
	t.Parallel()
	config := sim.NewCatchUpConfig()
	config.NodeCount, config.Policy = sim.NewFiveVoterConfig().NodeCount, sim.NewFiveVoterConfig().Policy
	for _, testCase := range []struct{ returningIDs, crashedIDs []uint64 }{{[]uint64{5}, []uint64{3, 4}}, {[]uint64{4, 5}, []uint64{1, 3}}} {
		t.Run(fmt.Sprint(testCase), func(t *testing.T) {
			sim.RunScript(t, config, func(s *sim.Script) {
				for _, id := range testCase.returningIDs {
					s.GetMachine(id).CrashProcess(sim.CrashKill)
				}
				s.RunCatchUpLoad(sim.SettleDuration)
				var limits []*sim.Filter
				for _, id := range testCase.returningIDs {
					limits = append(limits, s.LimitEntryRate(id, int(sim.CatchUpLogRate*sim.SettleDuration/backlogDuration)))
					s.GetMachine(id).StartProcess()
				}
				s.SleepFor(2 * time.Second)
				for _, id := range testCase.crashedIDs {
					s.GetMachine(id).CrashProcess(sim.CrashKill)
				}
				s.RequireSuccess("write", s.Store.Put(s.Control.NewTimeoutContext(2*backlogDuration), []byte("b"), nil))
				for _, limit := range limits {
					s.Network.RemoveFilter(limit)
				}
			})
		})
	}
}
