package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestDrainIsRefusedWhileRemainingVotersAreDisconnected(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		for _, id := range []uint64{api.MetadataPartitionID, 1, 2} {
			s.transferLeader(id, 2)
		}
		cut := s.network.addFilter(false, func(p *packet) bool { return p.from == 1 && p.to == 3 || p.from == 3 && p.to == 1 })
		s.sleepFor(settleDuration)
		s.requireDrainRefusal(2)
		s.network.removeFilter(cut)
		s.sleepFor(settleDuration)
		s.drainAndUndrain(2)
	})
}
