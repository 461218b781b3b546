package handoff

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestDrainIsRefusedWhileRemainingVotersAreDisconnected(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		for _, id := range []uint64{api.MetadataPartitionID, 1, 2} {
			s.TransferLeader(id, 2)
		}
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.From == 1 && p.To == 3 || p.From == 3 && p.To == 1 })
		s.SleepFor(sim.SettleDuration)
		requireDrainRefusal(s, 2)
		s.Network.RemoveFilter(cut)
		s.SleepFor(sim.SettleDuration)
		drainAndUndrain(s, 2)
	})
}
