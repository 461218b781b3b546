package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// selectSharedPayees returns payments from unique payers to one of payeeCount keys of the other partition.
func selectSharedPayees(payeeCount int) keyPattern {
	return func(random *rand.Rand, number int) (payer, payee []byte) {
		return fmt.Appendf(nil, "%c%d-payer", "ax"[number%2], number), fmt.Appendf(nil, "%c%d-payee", "xa"[number%2], random.IntN(payeeCount))
	}
}

// measureLatencyAfterPause returns the longest latency from 4 s after a node's pause, at 80% of the capacity.
func measureLatencyAfterPause(t *testing.T, seed uint64, clientCount int) (maxLatency time.Duration) {
	const pauseDuration, recoveryDuration = 2 * time.Second, 4 * time.Second
	runOverloadSeed(t, seed, sim.NewScriptConfig(), paymentKind{isCrossPartition: true}, clientCount, func(s *overloadScript) {
		s.drawKeys = selectSharedPayees(25)
		rate := 0.8 * s.measureCapacity()
		s.offerLoad(rate, 2*time.Second, paymentTimeout)
		s.GetMachine(1).Process.IsPaused = true
		s.Schedule(pauseDuration, s.GetMachine(1).Process.ResumeExecution)
		s.offerLoad(rate, pauseDuration+recoveryDuration, paymentTimeout)
		startTime := s.Now
		s.offerLoad(rate, 6*time.Second, paymentTimeout)
		maxLatency = s.measureMaxLatency(startTime)
	})
	return maxLatency
}

// Many clients must recover from a node's pause as one client does. That misses goodputLatency on one seed
// in 30, since 80% of the capacity is 100 payments per second, whose arrivals vary by a tenth.
func TestManyClientsRecoverFromPause(t *testing.T) {
	t.Parallel()
	const seedCount, maxSlowCount = 20, 4
	var slowLatencies []time.Duration
	for index := range uint64(seedCount) {
		if latency := measureLatencyAfterPause(t, *sim.FirstSeed+index, manyClientCount); latency > goodputLatency {
			slowLatencies = append(slowLatencies, latency)
		}
	}
	if len(slowLatencies) > maxSlowCount {
		t.Errorf("latencies of %d seeds exceed %v, expected at most %d seeds: %v", len(slowLatencies), goodputLatency, maxSlowCount, slowLatencies)
	}
}

// Expected to fail: many clients must recover from a node's pause on every seed on which one client does.
func TestKnownIssueManyClientsStayCongestedAfterPause(t *testing.T) {
	t.Parallel()
	sim.SearchSeedsForKnownIssue(t, 150, func(seed uint64) (isShown bool, actual any) {
		latency := measureLatencyAfterPause(t, seed, manyClientCount)
		return latency > goodputLatency && measureLatencyAfterPause(t, seed, 1) <= goodputLatency, latency
	})
}

// measureLatencyAfterCrash returns the longest latency after a leader's crash, at 60% of the capacity. Another node
// returns a second before it.
func measureLatencyAfterCrash(t *testing.T, seed uint64, absence time.Duration) (maxLatency time.Duration) {
	runOverloadSeed(t, seed, sim.NewScriptConfig(), paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
		rate := 0.6 * s.measureCapacity()
		s.GetMachine(3).CrashProcess(sim.CrashKill)
		s.offerLoad(rate, absence, paymentTimeout)
		s.GetMachine(3).StartProcess()
		s.offerLoad(rate, time.Second, paymentTimeout)
		startTime := s.Now
		s.GetMachine(2).CrashProcess(sim.CrashKill)
		s.offerLoad(rate, 10*time.Second, paymentTimeout)
		maxLatency = s.measureMaxLatency(startTime)
	})
	return maxLatency
}

func TestCrashDuringCatchUpDelaysPaymentsBriefly(t *testing.T) {
	t.Parallel()
	const maxLatency = 5 * time.Second
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+20; seed++ {
		if latency := measureLatencyAfterCrash(t, seed, 10*time.Second); latency > maxLatency {
			t.Errorf("seed %d: the slowest payment took %v, expected at most %v", seed, latency, maxLatency)
		}
	}
}

func TestSaturatedClientLinkLeavesNoOutcomeUnknown(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		// The link carries about 100 payments per second.
		const bytesPerSecond, rate, timeout = 50_000, 400, 5 * time.Second
		s.addClientLink(bytesPerSecond)
		s.offerLoad(rate, 2*timeout, timeout)
		s.waitForPayments()
		s.requireOnlyRefusals()
	})
}

func TestOverloadedNodeReleasesLocksOfSilentClient(t *testing.T) {
	t.Parallel()
	const maxDuration = 3 * time.Second
	for seed := range uint64(20) {
		runOverloadSeed(t, *sim.FirstSeed+seed, sim.NewScriptConfig(), paymentKinds[3], manyClientCount, func(s *overloadScript) {
			rate := 10 * s.measureCapacity()
			holderHost := s.AddHost()
			s.RequireSuccess("lock a key", s.WaitForTask("the lock", holderHost.StartTask(func() error {
				_, _, err := holderHost.ConnectClient(s.GetClientConfig()).Begin().GetForUpdate(holderHost.Ctx, sim.FirstKey)
				return err
			})))
			waiter := s.LockKeys([]byte("b"))
			s.Control.Go(func() { s.offerLoad(rate, 8*time.Second, paymentTimeout) })
			s.SleepFor(time.Second)
			s.Network.AddFilter(false, func(p *sim.Packet) bool { return p.InvolvesEndpoint(holderHost.ID) })
			startTime := s.Now
			_, _, err := waiter.GetForUpdate(s.NewContext(), sim.FirstKey)
			s.RequireSuccess("lock the key of the silent client", err)
			t.Logf("the lock was released after %v", s.Now-startTime)
			s.Require(s.Now-startTime <= maxDuration, "the lock was released after %v, expected at most %v", s.Now-startTime, maxDuration)
		})
	}
}
