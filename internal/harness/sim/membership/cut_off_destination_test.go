package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestBalancerGivesNoReplicaToCutOffNode(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.NodeCount, config.SplitKeys = 5, []string{"m", "y", "z", "z1", "z2", "z3", "z4", "z5", "z6"}
	sim.RunScriptSeeds(t, config, 2, func(s *sim.Script) {
		controllerID := s.LocatePartition(api.MetadataPartitionID).LeaderId
		cutID := controllerID%5 + 1
		var cuts []*sim.Filter
		for id := uint64(1); id <= 5; id++ {
			if id != controllerID && id != cutID {
				cuts = append(cuts, s.CutLink(id, cutID))
			}
		}
		s.SleepFor(sim.SettleDuration + time.Second)
		moveCount := 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetMoveReplica().GetToNodeId() == cutID {
				moveCount++
			}
			return false
		})
		settings := placement.DefaultSettings()
		settings.BalanceAfter, settings.ReplaceAfter = 4*time.Second, 4*time.Second
		s.StartControllers(settings)
		s.SleepFor(time.Minute)
		s.Require(moveCount == 0, "the controller requested %d moves to node %d during its cut, expected 0", moveCount, cutID)
		for _, cut := range cuts {
			s.Network.RemoveFilter(cut)
		}
		s.SleepFor(20 * time.Second)
		s.Require(moveCount > 0, "the controller requested no move to node %d after its cut", cutID)
	})
}
