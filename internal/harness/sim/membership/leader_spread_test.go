package membership

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// The voters suspect a silent node at different times, since its last pings differ.
func TestLeadersOfFailedNodeSpreadEvenly(t *testing.T) {
	t.Parallel()
	const partitionCount = 8
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "n", "o", "p", "q", "r", "s"}
	for _, lateID := range []uint64{2, 3} {
		t.Run(fmt.Sprint("late voter ", lateID), func(t *testing.T) {
			sim.RunScript(t, config, func(s *sim.Script) {
				for id := range uint64(partitionCount) {
					s.TransferLeader(id+1, 1)
				}
				s.SleepFor(time.Second)
				cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.Link == sim.Link{From: 1, To: 5 - lateID, Class: env.ClassControl} })
				s.SleepFor(s.DrawDuration(0, 200*time.Millisecond))
				s.GetMachine(1).CrashProcess(sim.CrashPowerLoss)
				s.Network.RemoveFilter(cut)
				s.SleepFor(time.Second)
				leaderCounts := map[uint64]int{}
				for id := range uint64(partitionCount) {
					leaderCounts[s.LocatePartition(id+1).LeaderId]++
				}
				// Either voter can win if their pre-votes cross.
				s.Require(max(leaderCounts[2], leaderCounts[3]) <= partitionCount/2+1, "the leader counts by node are %v, expected 3 to 5 each", leaderCounts)
			})
		})
	}
}
