package snapshot

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestLimitedScanWithDeletedRowOmitsPartitionsAfterLastRow(t *testing.T) {
	t.Parallel()
	config := sim.NewScriptConfig()
	config.SplitKeys = []string{"g", "m", "z"}
	sim.RunScript(t, config, func(s *sim.Script) {
		for _, key := range []string{"a", "h", "n"} {
			s.PutValue([]byte(key), "value")
		}
		cut := s.Network.AddFilter(false, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPartitionId() == 4
		})
		pinDelay := s.Network.AddFilter(true, func(p *sim.Packet) bool {
			request, _ := p.Message.(*api.Request)
			return request.GetPin() != nil
		})
		s.Control.StartTask(func() error {
			s.SleepFor(sim.StatementTimeout)
			defer s.Network.RemoveFilter(pinDelay)
			return s.Store.Delete(s.NewContext(), []byte("a"))
		})
		requireLimitedScan(s, 2, "h", "n")
		s.Network.RemoveFilter(cut)
	})
}
