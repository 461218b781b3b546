package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const manyClientCount = 300

func TestManyClientsLearnOfFailoverWithoutProbes(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, manyClientCount, func(s *overloadScript) {
		for _, m := range s.Machines {
			m.CPUSlowdown = 1
		}
		startTime, probeCount := s.Now, 0
		s.Network.AddFilter(false, func(p *sim.Packet) bool {
			if request, _ := p.Message.(*api.Request); request.GetLocate() != nil {
				probeCount++
			}
			return false
		})
		s.GetMachine(1).Process.IsPaused = true
		s.offerLoad(2000, 2*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, time.Second)
		s.Require(probeCount == 0, "probeCount is %d, expected 0", probeCount)
	})
}
