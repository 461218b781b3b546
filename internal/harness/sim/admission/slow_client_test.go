package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// remoteStream is a paymentStream of a client on its own host. Different payers pay keyCount keys of the other partition.
type remoteStream struct {
	paymentStream
	host     *sim.Host
	store    *client.Client
	keyCount int
}

func newRemoteStream(s *sim.Script, keyCount int) *remoteStream {
	r := &remoteStream{paymentStream: paymentStream{Script: s, timeout: 30 * time.Second}, host: s.AddHost(), keyCount: keyCount}
	s.RequireSuccess("connect", s.WaitForTask("the client", r.host.StartTask(func() error {
		r.store = r.host.ConnectClient(r.host.GetClientConfig())
		return nil
	})))
	return r
}

func (r *remoteStream) startRemotePayment() {
	started, ctx := &payment{startTime: r.Now}, r.host.NewTimeoutContext(r.timeout)
	keys := [][]byte{fmt.Appendf(nil, "x%d-%d", r.host.ID, len(r.payments)), fmt.Appendf(nil, "b%d", r.Random.IntN(r.keyCount))}
	r.payments = append(r.payments, started)
	r.tasks = append(r.tasks, r.host.StartTask(func() error {
		started.err = r.store.Run(ctx, func(txn *client.Txn) error {
			started.attemptCount++
			return r.incrementValues(ctx, txn, keys)
		})
		started.endTime = r.Now
		return nil
	}))
}

// startArrivals starts payments at Poisson arrivals for duration, in the background.
func (r *remoteStream) startArrivals(rate float64, duration time.Duration) {
	r.Control.Go(func() {
		for endTime := r.Now + duration; r.Now < endTime; r.SleepFor(time.Duration(r.Random.ExpFloat64() / rate * float64(time.Second))) {
			r.startRemotePayment()
		}
	})
}

// requireCommits waits for all payments. It returns the longest latency of those that
// started from startTime on, and when the last of the earlier ones ended.
func (r *remoteStream) requireCommits(startTime time.Duration) (maxLatency, earlierEndTime time.Duration) {
	r.runBurst(0).requireAllCommitted()
	for _, ended := range r.payments {
		if ended.startTime >= startTime {
			maxLatency = max(maxLatency, ended.endTime-ended.startTime)
		} else {
			earlierEndTime = max(earlierEndTime, ended.endTime)
		}
	}
	return maxLatency, earlierEndTime
}

// setRoundTrip adds roundTrip to the links of the host with hostID.
func setRoundTrip(s *sim.Script, hostID uint64, roundTrip time.Duration) {
	s.Network.GetDelay = func(link sim.Link) time.Duration {
		if link.InvolvesEndpoint(hostID) {
			return roundTrip / 2
		}
		return 0
	}
}

func TestSlowClientDelaysNoOtherClientAndCommitsAfterwards(t *testing.T) {
	t.Parallel()
	const faultDuration, detectionTime = 10 * time.Second, 3 * time.Second
	for roundTrip, keyCount := range map[time.Duration]int{2 * time.Second: 40, 200 * time.Millisecond: 3} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				healthy, slow := newRemoteStream(s, keyCount), newRemoteStream(s, keyCount)
				healthy.startArrivals(80, time.Second+faultDuration)
				slow.startArrivals(40, time.Second+faultDuration)
				s.SleepFor(time.Second)
				setRoundTrip(s, slow.host.ID, roundTrip)
				s.SleepFor(faultDuration)
				setRoundTrip(s, slow.host.ID, 0)
				recoveryTime := s.Now
				maxLatency, _ := healthy.requireCommits(recoveryTime - faultDuration + detectionTime)
				_, endTime := slow.requireCommits(recoveryTime)
				t.Logf("the healthy client's slowest payment took %v, and the slow client's ended %v after the recovery", maxLatency, endTime-recoveryTime)
				s.Require(maxLatency < time.Second, "a payment of the healthy client took %v, expected less than 1s", maxLatency)
				s.Require(endTime-recoveryTime < roundTrip+2*time.Second, "the slow client's payments ended %v after the recovery, expected 2s after its last slow message", endTime-recoveryTime)
			})
		})
	}
}

// Expected to fail: a payment that is waiting when another client recovers from a slow link must not wait for that client's backlog.
func TestKnownIssueRecoveredSlowClientOvertakesWaiter(t *testing.T) {
	t.Parallel()
	const faultDuration, holdDuration = 6 * time.Second, 400 * time.Millisecond
	sim.SearchKnownIssue(t, 5, sim.NewScriptConfig(), func(s *sim.Script) (isShown bool, actual any) {
		healthy, slow := newRemoteStream(s, 1), newRemoteStream(s, 1)
		// The holder is the oldest transaction, so no rerun wounds it.
		holder := s.BeginWithLocks(sim.FirstKey)
		healthy.startArrivals(30, time.Second+faultDuration)
		slow.startArrivals(40, time.Second+faultDuration)
		s.SleepFor(time.Second)
		setRoundTrip(s, slow.host.ID, 200*time.Millisecond)
		s.SleepFor(faultDuration)
		_, _, err := holder.GetForUpdate(s.NewContext(), []byte("b0"))
		s.RequireSuccess("lock the payee", err)
		startTime := s.Now
		healthy.startRemotePayment()
		s.SleepFor(10 * time.Millisecond)
		setRoundTrip(s, slow.host.ID, 0)
		s.SleepFor(holdDuration)
		s.RequireSuccess("commit the holder", holder.Commit(s.NewContext()))
		holdTime := s.Now - startTime
		latency, _ := healthy.requireCommits(startTime)
		slow.requireCommits(startTime)
		return latency-holdTime >= time.Second, latency - holdTime
	})
}

func TestSlowClientIsDetectedBeforeItsSecondRequestsArrive(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		healthy, slow := newRemoteStream(s, 1), newRemoteStream(s, 1)
		slow.startRemotePayment()
		slow.requireCommits(0)
		setRoundTrip(s, slow.host.ID, 8*time.Second)
		slow.startArrivals(100, 500*time.Millisecond)
		s.SleepFor(5 * time.Second)
		healthy.startRemotePayment()
		maxLatency, _ := healthy.requireCommits(0)
		s.Require(maxLatency < 400*time.Millisecond, "the healthy client's payment took %v, expected less than 400ms", maxLatency)
	})
}

func TestDistantClientGetsTurnsOnKeyThatIsAlwaysAwaited(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		near, distant := newRemoteStream(s, 1), newRemoteStream(s, 1)
		setRoundTrip(s, distant.host.ID, 200*time.Millisecond)
		near.startArrivals(50, 20*time.Second)
		distant.startArrivals(0.5, 12*time.Second)
		s.SleepFor(20 * time.Second)
		near.requireCommits(0)
		maxLatency, _ := distant.requireCommits(0)
		s.Require(maxLatency < 6*time.Second, "a payment of the distant client took %v, expected less than 6s", maxLatency)
	})
}

func TestClientThatPausesBetweenStatementsKeepsItsLocks(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		waiters := newRemoteStream(s, 1)
		for range 10 {
			holder := s.BeginWithLocks([]byte("b0"))
			s.SleepFor(time.Millisecond)
			waiters.startRemotePayment()
			s.SleepFor(time.Second)
			s.RequireSuccess("commit the holder", holder.Commit(s.NewContext()))
			waiters.requireCommits(0)
		}
	})
}

func TestNoDelayOutlastsLatencySpike(t *testing.T) {
	t.Parallel()
	const spikeDuration, maxDrainTime = 4 * time.Second, 2 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stream := newRemoteStream(s, 1)
		stream.startArrivals(30, time.Second+spikeDuration+2*maxDrainTime)
		s.SleepFor(time.Second)
		setRoundTrip(s, stream.host.ID, 200*time.Millisecond)
		s.SleepFor(spikeDuration)
		setRoundTrip(s, stream.host.ID, 0)
		recoveryTime := s.Now
		s.SleepFor(2 * maxDrainTime)
		_, endTime := stream.requireCommits(recoveryTime)
		maxLatency, _ := stream.requireCommits(recoveryTime + maxDrainTime)
		s.Require(endTime-recoveryTime < maxDrainTime, "the delayed payments ended %v after the spike, expected less than %v", endTime-recoveryTime, maxDrainTime)
		s.Require(maxLatency < 100*time.Millisecond, "a later payment took %v, expected less than 100ms", maxLatency)
	})
}

func TestLastingSlowTurnsRefuseNewCallsEarly(t *testing.T) {
	t.Parallel()
	const timeout = 6 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		stream := newRemoteStream(s, 1)
		stream.timeout = timeout
		stream.startArrivals(30, 3*timeout)
		s.SleepFor(time.Second)
		setRoundTrip(s, stream.host.ID, 100*time.Millisecond)
		s.SleepFor(3 * timeout)
		lastPayments, lateCount := stream.runBurst(0).payments[len(stream.payments)/2:], 0
		for _, ended := range lastPayments {
			if ended.err != nil && ended.endTime-ended.startTime > timeout/2 {
				lateCount++
			}
		}
		s.Require(lateCount < len(lastPayments)/4, "%d of %d payments failed after more than %v, expected less than a quarter", lateCount, len(lastPayments), timeout/2)
	})
}

func TestConflictsAreFairBetweenClientsWithWrongClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{time.Minute, -time.Minute} {
		t.Run(offset.String(), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				correct, wrong := newRemoteStream(s, 1), newRemoteStream(s, 1)
				wrong.host.ClockOffset = offset
				wrong.startRemotePayment()
				wrong.requireCommits(0)
				for _, order := range [][]*remoteStream{{correct, wrong}, {wrong, correct}} {
					holder := s.BeginWithLocks([]byte("b0"))
					for _, stream := range order {
						s.SleepFor(50 * time.Millisecond)
						stream.startRemotePayment()
					}
					s.SleepFor(50 * time.Millisecond)
					s.RequireSuccess("commit the oldest transaction", holder.Commit(s.NewContext()))
					_, firstEndTime := order[0].requireCommits(s.Now)
					_, secondEndTime := order[1].requireCommits(s.Now)
					s.Require(firstEndTime < secondEndTime, "the earlier payment ended at %v, expected it before the later one at %v", firstEndTime, secondEndTime)
				}
			})
		})
	}
}

// The slow client's load is on partition 2, so the leader of partition 1 sees only one of its transactions.
func TestSlowClientWithOneTransactionOnNodeYields(t *testing.T) {
	t.Parallel()
	const roundTrip, loadDuration = 2 * time.Second, 16 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		healthy, slow := newRemoteStream(s, 1), newRemoteStream(s, 1)
		s.Control.Go(func() {
			for endTime := s.Now + loadDuration; s.Now < endTime; s.SleepFor(25 * time.Millisecond) {
				put := client.Put(fmt.Appendf(nil, "x%d", s.Now), nil)
				slow.tasks = append(slow.tasks, slow.host.StartTask(func() error { return slow.store.Apply(slow.host.NewTimeoutContext(slow.timeout), put) }))
			}
		})
		s.SleepFor(time.Second)
		setRoundTrip(s, slow.host.ID, roundTrip)
		s.SleepFor(loadDuration / 2)
		slow.startRemotePayment()
		for s.CountContexts() == 0 {
			s.SleepFor(10 * time.Millisecond)
		}
		healthy.startRemotePayment()
		maxLatency, _ := healthy.requireCommits(0)
		s.Require(maxLatency < 400*time.Millisecond, "the healthy client's payment took %v, expected less than 400ms", maxLatency)
		slow.requireCommits(0)
	})
}

func TestClientThatWasSlowBeforeIdlePeriodKeepsItsLocks(t *testing.T) {
	t.Parallel()
	const roundTrip, loadDuration, idleDuration, pause = 600 * time.Millisecond, 6 * time.Second, 4 * time.Second, 50 * time.Millisecond
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		recovered, younger := newRemoteStream(s, 1), newRemoteStream(s, 1)
		for startTime := s.Now; s.Now < startTime+loadDuration; s.SleepFor(25 * time.Millisecond) {
			if s.Now >= startTime+time.Second {
				setRoundTrip(s, recovered.host.ID, roundTrip)
			}
			put := client.Put(fmt.Appendf(nil, "x%d", s.Now), nil)
			recovered.tasks = append(recovered.tasks, recovered.host.StartTask(func() error { return recovered.store.Apply(recovered.host.Ctx, put) }))
		}
		for _, task := range recovered.tasks {
			s.RequireSuccess("put a key", s.WaitForTask("a put", task))
		}
		s.SleepFor(2 * roundTrip)
		setRoundTrip(s, recovered.host.ID, 0)
		s.SleepFor(idleDuration)
		oldest, ctx := recovered.store.Begin(), recovered.host.Ctx
		s.RequireSuccess("lock the key", s.WaitForTask("the lock", recovered.host.StartTask(func() error {
			_, _, err := oldest.GetForUpdate(ctx, []byte("b0"))
			return err
		})))
		s.SleepFor(pause)
		put := younger.host.StartTask(func() error { return younger.store.Put(younger.host.Ctx, []byte("b0"), nil) })
		s.SleepFor(pause)
		s.RequireSuccess("commit the oldest transaction", s.WaitForTask("the commit", recovered.host.StartTask(func() error {
			return oldest.Commit(ctx, client.Put([]byte("b0"), nil))
		})))
		s.RequireSuccess("put the key", s.WaitForTask("the younger put", put))
	})
}
