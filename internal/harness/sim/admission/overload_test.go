package admission

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const (
	// A payment is goodput if it commits within goodputLatency.
	goodputLatency = time.Second
	paymentTimeout = 30 * time.Second
	// warmUpDuration fills the pipeline before a rate is measured.
	warmUpDuration = 500 * time.Millisecond
	// overloadSlowdown is the CPUSlowdown of the nodes.
	overloadSlowdown = 150
)

type paymentKind struct {
	name                        string
	isOneShot, isCrossPartition bool
	// isAddition replaces the payment by an Add to the payee.
	isAddition bool
}

var paymentKinds = []paymentKind{
	{name: "interactive"},
	{name: "one-shot", isOneShot: true},
	{name: "cross-partition", isCrossPartition: true},
	{name: "one-shot cross-partition", isOneShot: true, isCrossPartition: true},
}

// overloadScript runs conflict-free payments on nodes that commit a few hundred per second.
type overloadScript struct {
	*sim.Script
	kind                   paymentKind
	clientHosts            []*sim.Host
	clients                []*client.Client
	issuedCount, openCount int
	samples                []paymentSample
	// drawKeys, if not nil, replaces the keys of kind.
	drawKeys keyPattern
}

type paymentSample struct {
	arrivalTime, endTime time.Duration
	err                  error
}

// runOverloadScript uses one seed, since a run has thousands of payments.
func runOverloadScript(t *testing.T, kind paymentKind, clientCount int, body func(*overloadScript)) {
	runConfiguredOverloadScript(t, sim.NewScriptConfig(), kind, clientCount, body)
}

func runConfiguredOverloadScript(t *testing.T, config sim.ClusterConfig, kind paymentKind, clientCount int, body func(*overloadScript)) {
	runOverloadSeed(t, *sim.FirstSeed, config, kind, clientCount, body)
}

func runOverloadSeed(t *testing.T, seed uint64, config sim.ClusterConfig, kind paymentKind, clientCount int, body func(*overloadScript)) {
	config.Settings.MinPermitCount = 16
	actual := sim.RunScenario(seed, sim.GetTraceWriter(), func(c *sim.Cluster) {
		c.StartNodes(config)
		s := &overloadScript{Script: &sim.Script{Cluster: c, Store: c.Control.ConnectClient(c.GetClientConfig()), Admin: c.Control.ConnectAdmin()}, kind: kind}
		s.TransferLeader(1, 1)
		s.TransferLeader(2, 2)
		for range clientCount {
			h := c.AddHost()
			s.clientHosts = append(s.clientHosts, h)
			s.RequireSuccess("connect a client", s.WaitForTask("a connection", h.StartTask(func() error {
				connected, err := client.Connect(h.Ctx, c.GetClientConfig())
				if s.clients = append(s.clients, connected); err != nil {
					return err
				}
				return connected.Preload(h.Ctx)
			})))
		}
		for _, m := range c.Machines {
			m.CPUSlowdown = overloadSlowdown
		}
		body(s)
	})
	if actual.Failure != nil {
		t.Fatalf("seed %d failed %v", seed, actual.Failure)
	}
}

// startPayment calls done, unless it is nil, after the payment has ended.
func (s *overloadScript) startPayment(timeout time.Duration, done func()) {
	number, arrivalTime := s.issuedCount, s.Now
	s.issuedCount++
	s.openCount++
	index := s.Random.IntN(len(s.clients))
	prefixes := [][]byte{sim.FirstKey, sim.SecondKey}
	payer, payee := fmt.Appendf(nil, "%s%d-payer", prefixes[number%2], number), fmt.Appendf(nil, "%s%d-payee", prefixes[number%2], number)
	if s.kind.isCrossPartition {
		payee[0] = prefixes[1-number%2][0]
	}
	if s.drawKeys != nil {
		payer, payee = s.drawKeys(s.Random, number)
	}
	s.clientHosts[index].Go(func() {
		err := s.executePayment(s.clientHosts[index].NewTimeoutContext(timeout), s.clients[index], payer, payee)
		s.samples = append(s.samples, paymentSample{arrivalTime, s.Now, err})
		if s.openCount--; done != nil {
			done()
		}
	})
}

func (s *overloadScript) executePayment(ctx context.Context, store *client.Client, payer, payee []byte) error {
	if s.kind.isAddition {
		return store.Apply(ctx, client.Add(payee, 1))
	}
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
	startTime := s.Now + warmUpDuration
	var startNext func()
	startNext = func() {
		if s.Now < startTime+duration {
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
	for offset := time.Duration(0); offset < duration; offset += time.Duration(s.Random.ExpFloat64() / rate * float64(time.Second)) {
		s.Schedule(offset, func() { s.startPayment(timeout, nil) })
	}
	s.SleepFor(duration)
}

// startSwitches moves the two leaders to the idle node in turn.
func (s *overloadScript) startSwitches(count uint64, interval time.Duration) {
	s.Control.StartTask(func() error {
		for index := range count {
			s.SleepFor(interval)
			s.TransferLeader(1+index%2, 1+(index+2)%3)
		}
		return nil
	})
}

func (s *overloadScript) waitForPayments() {
	for s.openCount > 0 {
		s.SleepFor(10 * time.Millisecond)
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

// measureMaxLatency waits for all payments, and covers those that arrived since startTime.
func (s *overloadScript) measureMaxLatency(startTime time.Duration) (maxLatency time.Duration) {
	s.waitForPayments()
	for _, sample := range s.samples {
		if sample.arrivalTime >= startTime {
			maxLatency = max(maxLatency, sample.endTime-sample.arrivalTime)
		}
	}
	return maxLatency
}

// requireCommits checks the payments that arrived since StartTime.
func (s *overloadScript) requireCommits(startTime, maxLatency time.Duration) {
	for _, sample := range s.samples {
		if latency := sample.endTime - sample.arrivalTime; sample.arrivalTime >= startTime {
			s.Require(sample.err == nil && latency <= maxLatency, "a payment that arrived after %v ended after %v with error %v, expected a commit within %v",
				sample.arrivalTime-startTime, latency, sample.err, maxLatency)
		}
	}
}

// requireOnlyRefusals checks that every payment committed or was refused as overloaded.
func (s *overloadScript) requireOnlyRefusals() {
	for _, sample := range s.samples {
		_, isOverloaded := errors.AsType[*client.OverloadedError](sample.err)
		s.Require(sample.err == nil || isOverloaded, "a payment failed with: %v", sample.err)
	}
}

func TestOverloadKeepsGoodputAndRecovers(t *testing.T) {
	t.Parallel()
	const duration, recoveryTime, recoveredLatency = 3 * time.Second, time.Second, 250 * time.Millisecond
	for _, kind := range paymentKinds {
		for _, clientCount := range []int{1, 10} {
			for _, factor := range []float64{2, 10} {
				if factor > 2 && kind.isOneShot && !kind.isCrossPartition {
					// The simulator's cost is quadratic in the waiting payments, of which this kind has the most.
					factor = 4
				}
				t.Run(fmt.Sprintf("%s, %d clients, factor %g", kind.name, clientCount, factor), func(t *testing.T) {
					t.Parallel()
					runOverloadScript(t, kind, clientCount, func(s *overloadScript) {
						capacity := s.measureCapacity()
						startTime := s.Now
						s.offerLoad(factor*capacity, duration, paymentTimeout)
						goodput := s.getGoodput(startTime+warmUpDuration, duration-warmUpDuration)
						t.Logf("capacity %.0f/s, goodput ratio %.2f", capacity, goodput/capacity)
						s.offerLoad(capacity/2, 2*recoveryTime, paymentTimeout)
						s.waitForPayments()
						s.Require(goodput >= 0.9*capacity, "goodput is %.0f/s, expected at least 90%% of the capacity of %.0f/s", goodput, capacity)
						s.requireCommits(startTime+duration+recoveryTime, recoveredLatency)
						s.requireOnlyRefusals()
					})
				})
			}
		}
	}
}

// A flush of the whole write buffer would take these loops 350 ms.
func TestFlushDelaysNoPaymentAfterOverload(t *testing.T) {
	t.Parallel()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+30; seed++ {
		runOverloadSeed(t, seed, sim.NewScriptConfig(), paymentKind{isOneShot: true}, 10, func(s *overloadScript) {
			capacity := s.measureCapacity()
			s.offerLoad(2*capacity, 3*time.Second, paymentTimeout)
			recoveredTime := s.Now + time.Second
			s.offerLoad(capacity/2, 2*time.Second, paymentTimeout)
			s.waitForPayments()
			s.requireCommits(recoveredTime, 250*time.Millisecond)
		})
	}
}

func TestOverloadLeavesNoOutcomeUnknownAtShortDeadline(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isOneShot: true, isCrossPartition: true}, 1, func(s *overloadScript) {
		s.offerLoad(4*s.measureCapacity(), 3*time.Second, time.Second)
		s.waitForPayments()
		s.requireOnlyRefusals()
	})
}

func TestBurstCommitsCompletelyBesideOtherPayments(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.Now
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
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.Now
		s.GetMachine(1).Process.IsPaused = true
		s.offerLoad(0.6*capacity, 3*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, 1500*time.Millisecond)
		overloadCount := s.clients[0].GetStatistics().Overloads
		s.Require(overloadCount == 0, "%d requests were refused, expected 0", overloadCount)
	})
}

func TestSwitchesNearCapacityDelayNoPaymentForLong(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		capacity := s.measureCapacity()
		startTime := s.Now
		const switchCount, switchInterval = 12, 300 * time.Millisecond
		s.startSwitches(switchCount, switchInterval)
		s.offerLoad(0.9*capacity, (switchCount+1)*switchInterval, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, goodputLatency)
	})
}
