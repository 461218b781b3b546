package sim

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/placement"
)

func TestBalancerGivesNoLeaderToNodeWithCutLink(t *testing.T) {
	config := newScriptConfig()
	config.splitKeys = []string{"m", "y", "z", "z1", "z2"}
	runScriptSeeds(t, config, 1, func(s *script) {
		cut := s.cutLink(1, 2)
		s.sleepFor(settleDuration + time.Second)
		transferCount := 0
		s.network.addFilter(false, func(p *packet) bool {
			if request, _ := p.message.(*api.Request); request.GetTransferLeader() != nil {
				transferCount++
			}
			return false
		})
		settings := placement.DefaultSettings()
		settings.BalanceAfter, settings.TransferCooldown = time.Second, time.Second
		s.startControllers(settings)
		s.sleepFor(10 * time.Second)
		s.require(transferCount == 0, "the controller sent %d transfers during the cut, expected 0", transferCount)
		s.network.removeFilter(cut)
		s.sleepFor(20 * time.Second)
		s.require(transferCount > 0, "the controller sent no transfer after the cut")
	})
}
