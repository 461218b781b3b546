package sim

import (
	"testing"
	"time"
)

// The client must again commit every payment at the rate that it sustained before the overload.
func TestDistantClientRecoversFromOverload(t *testing.T) {
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		const roundTripTime, timeout, rate = 200 * time.Millisecond, time.Second, 2000
		setSlowdown := func(slowdown int) {
			for _, m := range s.machines {
				m.cpuSlowdown = slowdown
			}
		}
		s.network.getDelay = func(route link) time.Duration {
			if clientID := s.clientHosts[0].id; route.from == clientID || route.to == clientID {
				return roundTripTime / 2
			}
			return 0
		}
		setSlowdown(1)
		for _, divisor := range []float64{32, 16, 8, 4, 2} {
			s.offerLoad(rate/divisor, 2*roundTripTime, timeout)
		}
		startTime := s.now
		s.offerLoad(rate, time.Second, timeout)
		s.requireCommits(startTime, timeout)

		setSlowdown(overloadSlowdown)
		s.offerLoad(rate, time.Second, timeout)
		setSlowdown(1)
		s.offerLoad(rate, 2*time.Second, timeout)
		s.require(s.clients[0].GetStatistics().Overloads > 0, "no payment was refused, expected an overload")

		startTime = s.now
		s.offerLoad(rate, time.Second, timeout)
		s.waitForPayments()
		s.requireCommits(startTime, timeout)
	})
}
