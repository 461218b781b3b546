package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

func TestBurstOfDistantClientRefusesNoLocalPayment(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 2, func(s *overloadScript) {
		const roundTrip, burstSeconds = 300 * time.Millisecond, 4
		s.setSlowdown(12)
		capacity := s.measureCapacity()
		distantID, hosts, clients := s.clientHosts[0].ID, s.clientHosts, s.clients
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if route.InvolvesEndpoint(distantID) {
				return roundTrip / 2
			}
			return 0
		}
		startTime := s.Now
		s.clientHosts, s.clients = hosts[:1], clients[:1]
		for range int(burstSeconds * capacity) {
			s.startPayment(time.Minute, nil)
		}
		s.SleepFor(time.Millisecond)
		s.clientHosts, s.clients = hosts[1:], clients[1:]
		s.offerLoad(0.5*capacity, 3*burstSeconds*time.Second, time.Second)
		s.requireCommits(startTime+time.Millisecond, time.Second)
		s.waitForPayments()
	})
}
