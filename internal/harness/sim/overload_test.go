package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
)

const (
	// A payment is goodput if it commits within goodputLatency.
	goodputLatency = time.Second
	paymentTimeout = 30 * time.Second
	// warmUpDuration fills the pipeline before a rate is measured.
	warmUpDuration = 500 * time.Millisecond
	// overloadSlowdown is the cpuSlowdown of the nodes. A flush of the write buffer then takes about 350 ms.
	overloadSlowdown = 150
)

type paymentKind struct {
	name                        string
	isOneShot, isCrossPartition bool
}

var paymentKinds = []paymentKind{
	{name: "interactive"},
	{name: "one-shot", isOneShot: true},
	{name: "cross-partition", isCrossPartition: true},
	{name: "one-shot cross-partition", isOneShot: true, isCrossPartition: true},
}

// overloadScript runs conflict-free payments on nodes that commit a few hundred per second.
type overloadScript struct {
	*script
	kind                   paymentKind
	clientHosts            []*host
	clients                []*client.Client
	issuedCount, openCount int
	samples                []paymentSample
}

type paymentSample struct {
	arrivalTime, endTime time.Duration
	err                  error
}

// runOverloadScript uses one seed, since a run has thousands of payments.
func runOverloadScript(t *testing.T, kind paymentKind, clientCount int, body func(*overloadScript)) {
	runConfiguredOverloadScript(t, newScriptConfig(), kind, clientCount, body)
}

func runConfiguredOverloadScript(t *testing.T, config clusterConfig, kind paymentKind, clientCount int, body func(*overloadScript)) {
	t.Parallel()
	config.settings.MinPermitCount = 16
	actual := runScenario(*firstSeed, getTraceWriter(), func(c *cluster) {
		c.startNodes(config)
		s := &overloadScript{script: &script{c, c.control.connectClient(c.getClientConfig()), c.control.connectAdmin()}, kind: kind}
		s.transferLeader(1, 1)
		s.transferLeader(2, 2)
		for range clientCount {
			h := c.addHost()
			s.clientHosts = append(s.clientHosts, h)
			s.requireSuccess("connect a client", s.waitForTask("a connection", h.startTask(func() error {
				connected, err := client.Connect(h.ctx, c.getClientConfig())
				if s.clients = append(s.clients, connected); err != nil {
					return err
				}
				return connected.Preload(h.ctx)
			})))
		}
		for _, m := range c.machines {
			m.cpuSlowdown = overloadSlowdown
		}
		body(s)
	})
	if actual.failure != nil {
		t.Fatalf("seed %d failed %v", *firstSeed, actual.failure)
	}
}

// startPayment calls done, unless it is nil, after the payment has ended.
func (s *overloadScript) startPayment(timeout time.Duration, done func()) {
	number, arrivalTime := s.issuedCount, s.now
	s.issuedCount++
	s.openCount++
	index := s.random.IntN(len(s.clients))
	prefixes := [][]byte{firstKey, secondKey}
	payer, payee := fmt.Appendf(nil, "%s%d-payer", prefixes[number%2], number), fmt.Appendf(nil, "%s%d-payee", prefixes[number%2], number)
	if s.kind.isCrossPartition {
		payee[0] = prefixes[1-number%2][0]
	}
	s.clientHosts[index].Go(func() {
		err := s.executePayment(s.clientHosts[index].newTimeoutContext(timeout), s.clients[index], payer, payee)
		s.samples = append(s.samples, paymentSample{arrivalTime, s.now, err})
		if s.openCount--; done != nil {
			done()
		}
	})
}

func (s *overloadScript) executePayment(ctx context.Context, store *client.Client, payer, payee []byte) error {
	return store.Run(ctx, func(txn *client.Txn) error {
		if !s.kind.isOneShot {
			if _, err := txn.GetManyForUpdate(ctx, payer, payee); err != nil {
				return err
			}
		}
		return txn.Commit(ctx, client.Put(payer, []byte("debited")), client.Put(payee, []byte("credited")))
	})
}

// measureCapacity returns the payments per second of a closed loop.
func (s *overloadScript) measureCapacity() float64 {
	const workerCount, duration = 48, time.Second
	startTime := s.now + warmUpDuration
	var startNext func()
	startNext = func() {
		if s.now < startTime+duration {
			s.startPayment(paymentTimeout, startNext)
		}
	}
	for range workerCount {
		startNext()
	}
	s.waitForPayments()
	return s.getGoodput(startTime, duration)
}

// offerLoad starts payments in an open loop.
func (s *overloadScript) offerLoad(rate float64, duration, timeout time.Duration) {
	for offset := time.Duration(0); offset < duration; offset += time.Duration(s.random.ExpFloat64() / rate * float64(time.Second)) {
		s.schedule(offset, func() { s.startPayment(timeout, nil) })
	}
	s.sleepFor(duration)
}

// startSwitches moves the two leaders to the idle node in turn.
func (s *overloadScript) startSwitches(count uint64, interval time.Duration) {
	s.control.startTask(func() error {
		for index := range count {
			s.sleepFor(interval)
			s.transferLeader(1+index%2, 1+(index+2)%3)
		}
		return nil
	})
}

func (s *overloadScript) waitForPayments() {
	for s.openCount > 0 {
		s.sleepFor(10 * time.Millisecond)
	}
}

func (s *overloadScript) getGoodput(startTime, duration time.Duration) float64 {
	count := 0
	for _, sample := range s.samples {
		if sample.err == nil && sample.endTime >= startTime && sample.endTime < startTime+duration && sample.endTime-sample.arrivalTime <= goodputLatency {
			count++
		}
	}
	return float64(count) / duration.Seconds()
}

// requireCommits checks the payments that arrived since startTime.
func (s *overloadScript) requireCommits(startTime, maxLatency time.Duration) {
	for _, sample := range s.samples {
		if latency := sample.endTime - sample.arrivalTime; sample.arrivalTime >= startTime {
			s.require(sample.err == nil && latency <= maxLatency, "a payment that arrived after %v ended after %v with error %v, expected a commit within %v",
				sample.arrivalTime-startTime, latency, sample.err, maxLatency)
		}
	}
}

// requireOnlyRefusals checks that every payment committed or was refused as overloaded.
func (s *overloadScript) requireOnlyRefusals() {
	for _, sample := range s.samples {
		_, isOverloaded := errors.AsType[*client.OverloadedError](sample.err)
		s.require(sample.err == nil || isOverloaded, "a payment failed with: %v", sample.err)
	}
}

func TestOverloadKeepsGoodputAndRecovers(t *testing.T) {
	const duration, recoveryTime, recoveredLatency = 3 * time.Second, time.Second, 250 * time.Millisecond
	for _, kind := range paymentKinds {
		for _, clientCount := range []int{1, 10} {
			for _, factor := range []float64{2, 10} {
				if factor > 2 && kind.isOneShot && !kind.isCrossPartition {
					// The simulator's cost is quadratic in the waiting payments, of which this kind has the most.
					factor = 4
				}
				t.Run(fmt.Sprintf("%s, %d clients, factor %g", kind.name, clientCount, factor), func(t *testing.T) {
					config := newScriptConfig()
					if kind.isOneShot && !kind.isCrossPartition {
						// Only this kind fills the write buffer, whose flush alone exceeds recoveredLatency.
						config.settings.WriteBufferBytes *= overloadSlowdown
					}
					runConfiguredOverloadScript(t, config, kind, clientCount, func(s *overloadScript) {
						capacity := s.measureCapacity()
						startTime := s.now
						s.offerLoad(factor*capacity, duration, paymentTimeout)
						goodput := s.getGoodput(startTime+warmUpDuration, duration-warmUpDuration)
						t.Logf("capacity %.0f/s, goodput ratio %.2f", capacity, goodput/capacity)
						s.offerLoad(capacity/2, 2*recoveryTime, paymentTimeout)
						s.waitForPayments()
						s.require(goodput >= 0.9*capacity, "goodput is %.0f/s, expected at least 90%% of the capacity of %.0f/s", goodput, capacity)
						s.requireCommits(startTime+duration+recoveryTime, recoveredLatency)
						s.requireOnlyRefusals()
					})
				})
			}
		}
	}
}

func TestOverloadLeavesNoOutcomeUnknownAtShortDeadline(t *testing.T) {
	runOverloadScript(t, paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
		s.offerLoad(4*s.measureCapacity(), 3*time.Second, time.Second)
		s.waitForPayments()
		s.requireOnlyRefusals()
	})
}

func TestBurstCommitsCompletelyBesideOtherPayments(t *testing.T) {
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.now
		// The burst is four seconds of work.
		for range int(4 * capacity) {
			s.startPayment(paymentTimeout, nil)
		}
		s.offerLoad(capacity/4, 4*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, 8*time.Second)
		s.requireCommits(startTime+time.Second, goodputLatency/2)
	})
}

func TestBacklogOfFailedLeaderDrainsWithoutRefusal(t *testing.T) {
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.now
		s.getMachine(1).process.isPaused = true
		s.offerLoad(0.6*capacity, 3*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, 1500*time.Millisecond)
		overloadCount := s.clients[0].GetStatistics().Overloads
		s.require(overloadCount == 0, "%d requests were refused, expected 0", overloadCount)
	})
}

func TestSwitchesNearCapacityDelayNoPaymentForLong(t *testing.T) {
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.now
		const switchCount, switchInterval = 12, 300 * time.Millisecond
		s.startSwitches(switchCount, switchInterval)
		s.offerLoad(0.9*capacity, (switchCount+1)*switchInterval, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, goodputLatency)
	})
}
