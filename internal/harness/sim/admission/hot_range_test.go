package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/cluster/placement"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// hotRangeScript offers 1.5 times the capacity of one partition to the keys of a pattern.
type hotRangeScript struct {
	*overloadScript
	rate float64
}

// keyPattern returns the keys of the payment with number.
type keyPattern func(random *rand.Rand, number int) (payer, payee []byte)

// newRangePattern returns conflict-free keys that are uniform under prefix. The share distantFraction
// of the payees is independent of the payer.
func newRangePattern(prefix []byte, distantFraction float64) keyPattern {
	return func(random *rand.Rand, number int) (payer, payee []byte) {
		payerAccount := random.IntN(1_000_000)
		payeeAccount := payerAccount
		if random.Float64() < distantFraction {
			payeeAccount = random.IntN(1_000_000)
		}
		return fmt.Appendf(nil, "%s%06d/payer-%d", prefix, payerAccount, number), fmt.Appendf(nil, "%s%06d/payee-%d", prefix, payeeAccount, number)
	}
}

func runHotRangeScript(t *testing.T, seedCount uint64, loopCount int, pattern keyPattern, body func(*hotRangeScript)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("loops ", loopCount, " seed ", *sim.FirstSeed+seed), func(t *testing.T) {
			t.Parallel()
			runHotRangeSeed(t, *sim.FirstSeed+seed, loopCount, pattern, body)
		})
	}
}

func runHotRangeSeed(t *testing.T, seed uint64, loopCount int, pattern keyPattern, body func(*hotRangeScript)) {
	config := sim.NewScriptConfig()
	// With overloadSlowdown, the flush of a default write buffer would count as a stall.
	config.LoopCount, config.Settings.WriteBufferBytes = loopCount, 32<<10
	runOverloadSeed(t, seed, config, paymentKind{}, 4, func(s *overloadScript) {
		s.drawKeys = pattern
		script := &hotRangeScript{s, 1.5 * s.measureCapacity()}
		s.StartControllers(placement.DefaultSettings())
		// The controller of an idle cluster pauses its observations.
		s.SleepFor(s.DrawDuration(5*time.Second, 15*time.Second))
		body(script)
		s.waitForPayments()
		s.requireOnlyRefusals()
		for _, store := range s.clients {
			for cause, count := range store.GetStatistics().Aborts {
				s.Require(count == 0, "%d attempts aborted with the cause %v, expected none", count, cause)
			}
		}
	})
}

func (s *hotRangeScript) countSplits() uint64 { return s.SumNodeMetric("splits") / 3 }

func (s *hotRangeScript) requireRecovery() {
	const maxRecoveryTime, measuredDuration, maxSplitCount = 20 * time.Second, 5 * time.Second, 8
	startTime := s.Now
	s.offerLoad(s.rate, maxRecoveryTime+measuredDuration, paymentTimeout)
	s.waitForPayments()
	arrivalCount, goodputCount := 0, 0
	for _, sample := range s.samples {
		if sample.arrivalTime < startTime+maxRecoveryTime {
			continue
		}
		if arrivalCount++; sample.err == nil && sample.endTime-sample.arrivalTime <= goodputLatency {
			goodputCount++
		}
	}
	s.Require(100*goodputCount >= 95*arrivalCount, "%d of %d arrivals after %v were goodput, expected 95%%", goodputCount, arrivalCount, maxRecoveryTime)
	s.Require(s.countSplits() <= maxSplitCount, "the load caused %d splits, expected at most %d", s.countSplits(), maxSplitCount)
}

func TestHotRangeReachesGoodputBySplitsAndTransfers(t *testing.T) {
	t.Parallel()
	for _, loopCount := range []int{2, 4} {
		runHotRangeScript(t, 2, loopCount, newRangePattern(sim.FirstKey, 0.2), (*hotRangeScript).requireRecovery)
	}
}

// Expected to fail: a range with twice the capacity of one partition must be split before payments are refused, or wait for over 10 s.
func TestKnownIssueHotRangeRefusesAndDelaysPayments(t *testing.T) {
	t.Parallel()
	sim.SearchSeedsForKnownIssue(t, 15, func(seed uint64) (isShown bool, actual any) {
		refusalCount, maxLatency := 0, time.Duration(0)
		runHotRangeSeed(t, seed, 2, newRangePattern(sim.FirstKey, 0.2), func(s *hotRangeScript) {
			startTime := s.Now
			s.offerLoad(s.rate*4/3, 12*time.Second, paymentTimeout)
			maxLatency = s.measureMaxLatency(startTime)
			for _, sample := range s.samples {
				if sample.err != nil {
					refusalCount++
				}
			}
		})
		return refusalCount > 0 && maxLatency > 10*time.Second, fmt.Sprintf("%d refusals and a latency of %v", refusalCount, maxLatency)
	})
}

func TestIncreasingKeysCauseNoSplit(t *testing.T) {
	t.Parallel()
	pattern := func(_ *rand.Rand, number int) (payer, payee []byte) {
		return fmt.Appendf(nil, "a%08d/payer", number), fmt.Appendf(nil, "a%08d/payee", number)
	}
	runHotRangeScript(t, 2, 1, pattern, func(s *hotRangeScript) {
		s.offerLoad(s.rate, 20*time.Second, paymentTimeout)
		s.Require(s.countSplits() == 0, "increasing keys caused %d splits, expected none", s.countSplits())
	})
}

func TestHotKeyCausesNoSplit(t *testing.T) {
	t.Parallel()
	runHotRangeScript(t, 2, 1, newRangePattern(sim.FirstKey, 0), func(s *hotRangeScript) {
		s.drawKeys = func(*rand.Rand, int) (payer, payee []byte) { return sim.FirstKey, sim.FirstKey }
		s.kind = paymentKind{isAddition: true}
		s.offerLoad(3*s.rate, 10*time.Second, time.Second)
		saturatedTime := time.Duration(s.SumNodeMetric("saturated_microseconds")) * time.Microsecond
		s.Require(saturatedTime > 8*time.Second && s.countSplits() == 0, "one key caused %d splits in %v of saturation, expected none in over 8s", s.countSplits(), saturatedTime)
		s.waitForPayments()
		s.samples = nil
	})
}

func TestAlternatingLoadMovesEachLeaderAtMostOnce(t *testing.T) {
	t.Parallel()
	const period, cycleCount, maxSplitCount = 5 * time.Second, 6, 10
	runHotRangeScript(t, 1, 2, newRangePattern(sim.FirstKey, 0), func(s *hotRangeScript) {
		initialCount := s.SumNodeMetric("takeovers_planned")
		for range cycleCount {
			for _, prefix := range [][]byte{sim.FirstKey, sim.SecondKey} {
				s.drawKeys = newRangePattern(prefix, 0)
				s.offerLoad(s.rate, period, paymentTimeout)
			}
		}
		// The script has pinned the two initial leaders.
		splitCount, transferCount := s.countSplits(), s.SumNodeMetric("takeovers_planned")-initialCount
		s.Require(splitCount > 0 && splitCount <= maxSplitCount && transferCount <= splitCount,
			"the load caused %d splits and %d transfers, expected 1 to %d splits and at most one transfer for each", splitCount, transferCount, maxSplitCount)
	})
}

// A split needs a moment without prepared transactions, which this load never leaves by itself.
func TestHotRangeSplitsUnderCrossPartitionPayments(t *testing.T) {
	t.Parallel()
	payers, payees := newRangePattern(sim.FirstKey, 0), newRangePattern(sim.SecondKey, 0)
	pattern := func(random *rand.Rand, number int) (payer, payee []byte) {
		payer, _ = payers(random, number)
		_, payee = payees(random, number)
		return payer, payee
	}
	runHotRangeScript(t, 2, 4, pattern, (*hotRangeScript).requireRecovery)
}
