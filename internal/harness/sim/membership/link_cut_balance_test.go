package membership

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestBalancerGivesNoLeaderToNodeWithCutLink(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"m", "y", "z", "z1", "z2"}
	sim.RunScriptSeeds(t, config, 1, func(s *sim.Script) {
		cut := s.CutLink(1, 2)
		s.SleepFor(sim.SettleDuration + time.Second)
		transferCount := 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetTransferLeader() != nil {
				transferCount++
			}
			return false
		})
		settings := placement.DefaultSettings()
		settings.BalanceAfter, settings.TransferCooldown = time.Second, time.Second
		s.StartControllers(settings)
		s.SleepFor(10 * time.Second)
		s.Require(transferCount == 0, "the controller sent %d transfers during the cut, expected 0", transferCount)
		s.Network.RemoveFilter(cut)
		s.SleepFor(20 * time.Second)
		s.Require(transferCount > 0, "the controller sent no transfer after the cut")
	})
}
