package sim

import (
	"testing"

	"github.com/handoffdb/handoffdb/api"
)

func TestLimitedScanWithDeletedRowOmitsPartitionsAfterLastRow(t *testing.T) {
	config := newScriptConfig()
	config.splitKeys = []string{"g", "m", "z"}
	runScript(t, config, func(s *script) {
		for _, key := range []string{"a", "h", "n"} {
			s.putValue([]byte(key), "value")
		}
		cut := s.network.addFilter(false, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPartitionId() == 4
		})
		pinDelay := s.network.addFilter(true, func(p *packet) bool {
			request, _ := p.message.(*api.Request)
			return request.GetPin() != nil
		})
		s.control.startTask(func() error {
			s.sleepFor(statementTimeout)
			defer s.network.removeFilter(pinDelay)
			return s.store.Delete(s.newContext(), []byte("a"))
		})
		s.requireLimitedScan(2, "h", "n")
		s.network.removeFilter(cut)
	})
}
