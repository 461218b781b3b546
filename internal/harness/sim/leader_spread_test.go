package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// The voters suspect a silent node at different times, since its last pings differ.
func TestLeadersOfFailedNodeSpreadEvenly(t *testing.T) {
	const partitionCount = 8
	config := newScriptConfig()
	config.splitKeys = []string{"m", "n", "o", "p", "q", "r", "s"}
	for _, lateID := range []uint64{2, 3} {
		t.Run(fmt.Sprint("late voter ", lateID), func(t *testing.T) {
			runScript(t, config, func(s *script) {
				for id := range uint64(partitionCount) {
					s.transferLeader(id+1, 1)
				}
				s.sleepFor(time.Second)
				cut := s.network.addFilter(false, func(p *packet) bool { return p.link == link{1, 5 - lateID, env.ClassControl} })
				s.sleepFor(s.drawDuration(0, 200*time.Millisecond))
				s.getMachine(1).crashProcess(crashPowerLoss)
				s.network.removeFilter(cut)
				s.sleepFor(time.Second)
				leaderCounts := map[uint64]int{}
				for id := range uint64(partitionCount) {
					leaderCounts[s.locatePartition(id+1).LeaderId]++
				}
				// Either voter can win if their pre-votes cross.
				s.require(max(leaderCounts[2], leaderCounts[3]) <= partitionCount/2+1, "the leader counts by node are %v, expected 3 to 5 each", leaderCounts)
			})
		})
	}
}
