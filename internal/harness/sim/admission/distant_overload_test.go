package admission

import (
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// overloadDistantClient requires that the client sustains rate, and then slows the nodes for a second.
func (s *overloadScript) overloadDistantClient(rate float64, timeout time.Duration) {
	const roundTripTime = 200 * time.Millisecond
	s.Network.GetDelay = func(route sim.Link) time.Duration {
		if clientID := s.clientHosts[0].ID; route.From == clientID || route.To == clientID {
			return roundTripTime / 2
		}
		return 0
	}
	s.setSlowdown(1)
	for _, divisor := range []float64{32, 16, 8, 4, 2} {
		s.offerLoad(rate/divisor, 2*roundTripTime, timeout)
	}
	startTime := s.Now
	s.offerLoad(rate, time.Second, timeout)
	s.requireCommits(startTime, timeout)

	s.setSlowdown(overloadSlowdown)
	s.offerLoad(rate, time.Second, timeout)
	s.setSlowdown(1)
}

// The client must again commit every payment at the rate that it sustained before the overload.
func TestDistantClientRecoversFromOverload(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		const timeout, rate = time.Second, 2000
		s.overloadDistantClient(rate, timeout)
		s.offerLoad(rate, 2*time.Second, timeout)
		s.Require(s.clients[0].GetStatistics().Overloads > 0, "no payment was refused, expected an overload")

		startTime := s.Now
		s.offerLoad(rate, time.Second, timeout)
		s.waitForPayments()
		s.requireCommits(startTime, timeout)
	})
}

// Expected to fail: a second after the overload, the client must refuse no payment on two partitions.
func TestKnownIssueDistantClientRecoversSlowlyFromOverload(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
		const timeout, rate = time.Second, 4000
		s.overloadDistantClient(rate, timeout)
		s.offerLoad(rate, time.Second, timeout)
		refusalCount := s.clients[0].GetStatistics().Overloads
		s.offerLoad(rate, time.Second, timeout)
		s.waitForPayments()
		refusalCount = s.clients[0].GetStatistics().Overloads - refusalCount
		s.ExpectKnownIssue(refusalCount > 0, refusalCount)
	})
}

// The client must also recover if its round trip was shorter in an earlier overload.
func TestClientRecoversFromOverloadAfterRoundTripIncrease(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		const timeout, rate = time.Second, 4000
		s.offerLoad(rate, 500*time.Millisecond, timeout)
		s.waitForPayments()
		s.overloadDistantClient(rate, timeout)
		s.offerLoad(rate, 5*time.Second, timeout)

		startTime := s.Now
		s.offerLoad(rate, time.Second, timeout)
		s.waitForPayments()
		s.requireCommits(startTime, timeout)
	})
}

func TestClientRecoversFromOverloadWithVaryingRoundTrip(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
		const timeout, rate, cycleDuration = time.Second, 4000, 700 * time.Millisecond
		s.overloadDistantClient(rate, timeout)
		getMaxDelay := s.Network.GetDelay
		s.Network.GetDelay = func(route sim.Link) time.Duration {
			if s.Now%cycleDuration < cycleDuration/4 {
				return getMaxDelay(route) / 2
			}
			return getMaxDelay(route)
		}
		s.offerLoad(rate, 5*time.Second, timeout)
		refusalCount := s.clients[0].GetStatistics().Overloads
		s.offerLoad(rate, time.Second, timeout)
		s.waitForPayments()
		refusalCount = s.clients[0].GetStatistics().Overloads - refusalCount
		s.Require(refusalCount == 0, "refusalCount is %d, expected 0", refusalCount)
	})
}
