package admission

import (
	"fmt"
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

// overloadAndRecover returns the goodput, as a fraction of the capacity, in the first and the second half of an
// overload. recoveredTime is 1 s after its end.
func (s *overloadScript) overloadAndRecover(t *testing.T, factor float64) (first, second float64, recoveredTime time.Duration) {
	const window, recoveryTime = 2 * time.Second, time.Second
	capacity := s.measureCapacity()
	s.offerLoad(capacity, warmUpDuration, paymentTimeout)
	startTime := s.Now
	s.offerLoad(factor*capacity, 2*window, paymentTimeout)
	s.offerLoad(capacity/2, 2*recoveryTime, paymentTimeout)
	s.waitForPayments()
	first, second = s.getGoodput(startTime, window)/capacity, s.getGoodput(startTime+window, window)/capacity
	t.Logf("capacity %.0f/s, goodput ratios %.2f and %.2f", capacity, first, second)
	return first, second, startTime + 2*window + recoveryTime
}

// A message costs these nodes about 100 times as much as a real one, so the clients stand for 3,000 and 10,000.
// Each of them sends a request before it learns of the overload, which lowers the goodput of the first window.
func TestManyClientsKeepGoodputInOverloadAndRecover(t *testing.T) {
	t.Parallel()
	const recoveredLatency = 250 * time.Millisecond
	for _, kind := range []paymentKind{paymentKinds[0], paymentKinds[3]} {
		for clientCount, minFirstRatio := range map[int]float64{30: 0.9, 100: 0.85} {
			for _, factor := range []float64{2, 4, 10} {
				t.Run(fmt.Sprintf("%s, %d clients, factor %g", kind.name, clientCount, factor), func(t *testing.T) {
					t.Parallel()
					runOverloadScript(t, kind, clientCount, func(s *overloadScript) {
						first, second, recoveredTime := s.overloadAndRecover(t, factor)
						s.Require(first >= minFirstRatio && second >= 0.9, "goodput ratios are %.2f and %.2f, expected at least %v and 0.9", first, second, minFirstRatio)
						s.requireCommits(recoveredTime, recoveredLatency)
						s.requireOnlyRefusals()
					})
				})
			}
		}
	}
}

// Expected to fail: the goodput must stay at 90% of the capacity in both windows, with any number of clients.
func TestKnownIssueManyClientsLoseGoodputInOverload(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		kind        paymentKind
		clientCount int
	}{{paymentKinds[0], 100}, {paymentKinds[0], manyClientCount}, {paymentKinds[3], manyClientCount}} {
		t.Run(fmt.Sprintf("%s, %d clients", testCase.kind.name, testCase.clientCount), func(t *testing.T) {
			t.Parallel()
			// With 100 clients, the ratio is close to its limit, and only some seeds miss it.
			sim.SearchSeedsForKnownIssue(t, 30, func(seed uint64) (isShown bool, actual any) {
				runOverloadSeed(t, seed, sim.NewScriptConfig(), testCase.kind, testCase.clientCount, func(s *overloadScript) {
					first, second, _ := s.overloadAndRecover(t, 10)
					isShown, actual = min(first, second) < 0.9, min(first, second)
				})
				return isShown, actual
			})
		})
	}
}

func TestManyClientsLeaveNoOutcomeUnknownAtShortDeadline(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true, isCrossPartition: true}, 30, func(s *overloadScript) {
		const duration = 4 * time.Second
		capacity := s.measureCapacity()
		startTime := s.Now
		s.offerLoad(10*capacity, duration, time.Second)
		s.waitForPayments()
		s.requireOnlyRefusals()
		goodput := s.getGoodput(startTime, duration)
		s.Require(goodput >= 0.9*capacity, "goodput is %.0f/s, expected at least 90%% of the capacity of %.0f/s", goodput, capacity)
	})
}

func TestBurstFromManyClientsAfterOverloadCommitsCompletely(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, manyClientCount/3, func(s *overloadScript) {
		capacity := s.measureCapacity()
		s.offerLoad(4*capacity, 4*time.Second, paymentTimeout)
		s.SleepFor(2500 * time.Millisecond)
		startTime := s.Now
		for range int(3 * capacity) {
			s.startPayment(paymentTimeout, nil)
		}
		s.waitForPayments()
		s.requireCommits(startTime, 8*time.Second)
	})
}
