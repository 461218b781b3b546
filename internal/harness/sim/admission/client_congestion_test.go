package admission

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// clientLink queues the packets of one or more clients.
type clientLink struct {
	bytesPerSecond               time.Duration
	latency                      time.Duration
	queueEndTime, maxQueueLength time.Duration
}

func (s *overloadScript) addClientLink(bytesPerSecond time.Duration) *clientLink {
	return s.addSharedLink(bytesPerSecond, s.clientHosts[:1])
}

func (s *overloadScript) addSharedLink(bytesPerSecond time.Duration, senders []*sim.Host) *clientLink {
	link := &clientLink{bytesPerSecond: bytesPerSecond, latency: s.Network.Latency}
	s.setSlowdown(1)
	s.Network.AddFilter(false, func(p *sim.Packet) bool {
		if !slices.ContainsFunc(senders, func(h *sim.Host) bool { return h.ID == p.From }) {
			return false
		}
		link.queueEndTime = max(link.queueEndTime, s.Now) + time.Duration(proto.Size(p.Message))*time.Second/link.bytesPerSecond
		link.maxQueueLength = max(link.maxQueueLength, link.queueEndTime-s.Now)
		s.Schedule(link.queueEndTime+link.latency-s.Now, p.Deliver)
		return true
	})
	return link
}

func TestSaturatedClientLinkKeepsShortQueueAndRecovers(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		const duration, maxQueueLength = 4 * time.Second, 250 * time.Millisecond
		link := s.addClientLink(250_000)
		capacity := s.measureCapacity()
		s.offerLoad(3*capacity, 2*time.Second, paymentTimeout)
		startTime := s.Now
		link.maxQueueLength = 0
		s.offerLoad(3*capacity, duration, paymentTimeout)
		goodput := s.getGoodput(startTime, duration)
		t.Logf("capacity %.0f/s, goodput %.0f/s, queue of up to %v", capacity, goodput, link.maxQueueLength)
		s.Require(link.maxQueueLength <= maxQueueLength, "the link's queue reached %v, expected at most %v", link.maxQueueLength, maxQueueLength)
		s.Require(goodput >= 0.9*capacity, "goodput is %.0f/s, expected at least 90%% of the capacity of %.0f/s", goodput, capacity)
		link.bytesPerSecond *= 100
		s.offerLoad(3*capacity, 2*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime+duration+time.Second, 100*time.Millisecond)
		s.requireOnlyRefusals()
	})
}

func TestBurstOnSlowClientLinkCommitsCompletely(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		s.addClientLink(250_000)
		capacity := s.measureCapacity()
		startTime := s.Now
		for range int(5 * capacity) {
			s.startPayment(paymentTimeout, nil)
		}
		s.offerLoad(capacity/4, 6*time.Second, paymentTimeout)
		s.waitForPayments()
		s.requireCommits(startTime, 8*time.Second)
	})
}

func TestLongerRoundTripOfClientDoesNotLimitItsRate(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
		const rate, latency = 500, 200 * time.Millisecond
		link := s.addClientLink(1 << 30)
		s.offerLoad(rate, time.Second, paymentTimeout)
		startTime := s.Now
		link.latency = latency
		s.offerLoad(rate, 7*time.Second, paymentTimeout)
		t.Logf("the slowest payments took %v, and %v from 4 s on", s.measureMaxLatency(startTime), s.measureMaxLatency(startTime+4*time.Second))
		s.requireCommits(startTime, 3*time.Second)
		s.requireCommits(startTime+4*time.Second, 4*latency)
	})
}

func TestVaryingRoundTripOfClientDoesNotLimitItsRate(t *testing.T) {
	t.Parallel()
	for _, bounds := range [][2]time.Duration{{100 * time.Millisecond, 300 * time.Millisecond}, {120 * time.Millisecond, 180 * time.Millisecond}} {
		runOverloadScript(t, paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
			const rate, settleDuration, duration = 120, 5 * time.Second, 5 * time.Second
			link := s.addClientLink(1 << 30)
			s.offerLoad(rate, time.Second, paymentTimeout)
			for offset := time.Duration(0); offset < settleDuration+duration; offset += 50 * time.Millisecond {
				s.Schedule(offset, func() { link.latency = s.DrawDuration(bounds[0], bounds[1]) })
			}
			startTime := s.Now + settleDuration
			s.offerLoad(rate, settleDuration+duration, paymentTimeout)
			endedCount := 0
			for _, sample := range s.samples {
				if sample.endTime >= startTime {
					endedCount++
				}
			}
			actual := float64(endedCount) / duration.Seconds()
			t.Logf("%.0f payments/s", actual)
			s.Require(actual >= 0.85*rate, "%.0f payments/s ended, expected at least 85%% of %v/s", actual, rate)
			s.waitForPayments()
			s.requireCommits(0, paymentTimeout)
		})
	}
}

// Another process's upload fills the buffer of the link, and falls to 70% of it after each loss. A retransmission delays all later packets.
func TestUploadOfAnotherProcessRefusesNoPayment(t *testing.T) {
	t.Parallel()
	const rate, duration, timeout, seedCount = 150, 12 * time.Second, 5 * time.Second, 4
	const bufferDelay, fillDuration, lossInterval, retransmissionInterval = 600 * time.Millisecond, time.Second, 4 * time.Second, 3 * time.Second
	for seed := range uint64(seedCount) {
		runOverloadSeed(t, *sim.FirstSeed+seed, sim.NewScriptConfig(), paymentKind{isCrossPartition: true}, 1, func(s *overloadScript) {
			s.setSlowdown(1)
			s.offerLoad(rate, time.Second, timeout)
			startTime, retransmissionTime, deliveryTime := s.Now, s.Now+s.DrawDuration(0, retransmissionInterval), s.Now
			s.Network.AddFilter(false, func(p *sim.Packet) bool {
				if p.From != s.clientHosts[0].ID {
					return false
				}
				elapsed := s.Now - startTime
				delay := min(bufferDelay*min(elapsed, fillDuration)/fillDuration, bufferDelay*7/10+bufferDelay*3/10*(elapsed%lossInterval)/lossInterval)
				if s.Now >= retransmissionTime {
					delay, retransmissionTime = 2*delay, s.Now+s.DrawDuration(0, 2*retransmissionInterval)
				}
				deliveryTime = max(deliveryTime+time.Microsecond, s.Now+delay)
				s.Schedule(deliveryTime-s.Now, p.Deliver)
				return true
			})
			s.offerLoad(rate, duration, timeout)
			t.Logf("the slowest payment took %v", s.measureMaxLatency(0))
			s.requireCommits(0, timeout)
		})
	}
}

func TestLongerRoundTripOfClientLimitsNoLaterBurst(t *testing.T) {
	t.Parallel()
	const burstRate, burstDuration, pauseDuration, latency, timeout = 150, 2 * time.Second, 13 * time.Second, 150 * time.Millisecond, 500 * time.Millisecond
	for _, pauseRate := range []float64{0, 10} {
		runOverloadScript(t, paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
			link := s.addClientLink(1 << 30)
			s.offerLoad(burstRate, time.Second, timeout)
			link.latency = latency
			s.offerLoad(burstRate, burstDuration, timeout)
			s.waitForPayments()
			startTime := s.Now
			for range 2 {
				if pauseRate == 0 {
					s.SleepFor(pauseDuration)
				} else {
					s.offerLoad(pauseRate, pauseDuration, timeout)
				}
				s.offerLoad(burstRate, burstDuration, timeout)
			}
			t.Logf("the slowest payment took %v", s.measureMaxLatency(startTime))
			s.requireCommits(startTime, 2*latency)
		})
	}
}

// The client attributes a temporary delay to its path, and its own queue then replaces that delay. That queue grows
// beyond timeout, so that no response arrives in time.
func TestSaturatedClientLinkIsLimitedAgainAfterTemporaryDelay(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, latency, timeout, recoveryDuration, seedCount = 50_000, 150 * time.Millisecond, 500 * time.Millisecond, 18 * time.Second, 2
	for seed := range uint64(seedCount) {
		runOverloadSeed(t, *sim.FirstSeed+seed, sim.NewScriptConfig(), paymentKind{isOneShot: true}, 1, func(s *overloadScript) {
			link := s.addClientLink(bytesPerSecond)
			rate, usualLatency := 1.4*s.measureCapacity(), link.latency
			link.latency, link.bytesPerSecond = latency, 100*bytesPerSecond
			s.offerLoad(rate, 3*time.Second, timeout)
			link.latency, link.bytesPerSecond = usualLatency, bytesPerSecond
			s.offerLoad(rate, recoveryDuration, timeout)
			s.samples = nil
			s.offerLoad(rate, 5*time.Second, timeout)
			s.waitForPayments()
			s.requireOnlyRefusals()
		})
	}
}

// One client's halving does not shorten the queue of the others, so each tolerates it.
func TestKnownIssueClientsOnOneSaturatedLinkLeaveOutcomesUnknown(t *testing.T) {
	t.Parallel()
	const clientCount, bytesPerSecond, timeout, settleDuration = 3, 50_000, 500 * time.Millisecond, 15 * time.Second
	sim.SearchSeedsForKnownIssue(t, 10, func(seed uint64) (isShown bool, actual any) {
		runOverloadSeed(t, seed, sim.NewScriptConfig(), paymentKind{isOneShot: true}, clientCount, func(s *overloadScript) {
			s.addSharedLink(bytesPerSecond, s.clientHosts)
			rate := 1.4 * s.measureCapacity()
			s.offerLoad(rate, settleDuration, timeout)
			s.samples = nil
			s.offerLoad(rate, 5*time.Second, timeout)
			s.waitForPayments()
			unknownCount := 0
			for _, sample := range s.samples {
				if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](sample.err); isUnknown {
					unknownCount++
				}
			}
			isShown, actual = 10*unknownCount > len(s.samples), unknownCount
		})
		return isShown, actual
	})
}
