package admission

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/gateway"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// payment is one read-modify-write of two keys.
type payment struct {
	startTime, endTime time.Duration
	attemptCount       int
	err                error
}

// paymentStream starts payments on the script's client, and collects their results.
type paymentStream struct {
	*sim.Script
	// selectKeys returns the keys of the payment with the given index.
	selectKeys func(index int) [][]byte
	timeout    time.Duration
	// isRerun selects Client.Run instead of a single attempt.
	isRerun bool
	// usesSharedLocks reads the keys without "for update".
	usesSharedLocks bool

	payments []*payment
	tasks    []*sim.Future
}

// newHotKeyStream returns payments to FirstKey from different payers of the other partition.
func newHotKeyStream(s *sim.Script, timeout time.Duration, isRerun bool) *paymentStream {
	selectKeys := func(index int) [][]byte { return [][]byte{fmt.Appendf(nil, "x%d", index), sim.FirstKey} }
	return &paymentStream{Script: s, selectKeys: selectKeys, timeout: timeout, isRerun: isRerun}
}

func (p *paymentStream) incrementValues(ctx context.Context, txn *client.Txn, keys [][]byte) error {
	readKeys := txn.GetManyForUpdate
	if p.usesSharedLocks {
		readKeys = txn.GetMany
	}
	values, err := readKeys(ctx, keys...)
	for index, value := range values {
		count, _ := strconv.Atoi(string(value.Value)) // An absent key counts as 0.
		err = errors.Join(err, txn.Put(ctx, keys[index], []byte(strconv.Itoa(count+1))))
	}
	if err != nil {
		return err
	}
	return txn.Commit(ctx)
}

func (p *paymentStream) startPayment() {
	started, keys, ctx := &payment{startTime: p.Now}, p.selectKeys(len(p.payments)), p.Control.NewTimeoutContext(p.timeout)
	attempt := func(txn *client.Txn) error {
		started.attemptCount++
		return p.incrementValues(ctx, txn, keys)
	}
	p.payments = append(p.payments, started)
	p.tasks = append(p.tasks, p.Control.StartTask(func() error {
		if p.isRerun {
			started.err = p.Store.Run(ctx, attempt)
		} else {
			started.err = attempt(p.Store.Begin())
		}
		started.endTime = p.Now
		return nil
	}))
}

// runBurst starts count payments at once, and waits for all payments.
func (p *paymentStream) runBurst(count int) *paymentStream {
	for range count {
		p.startPayment()
	}
	for _, task := range p.tasks {
		p.RequireSuccess("run a payment", p.WaitForTask("a payment", task))
	}
	return p
}

// runOpenLoop starts Poisson arrivals for duration, and waits for all payments.
func (p *paymentStream) runOpenLoop(rate float64, duration time.Duration) *paymentStream {
	for arrivalTime, endTime := p.Now, p.Now+duration; arrivalTime < endTime; arrivalTime += time.Duration(p.Random.ExpFloat64() / rate * float64(time.Second)) {
		p.SleepFor(max(arrivalTime-p.Now, 0))
		p.startPayment()
	}
	return p.runBurst(0)
}

// measureCommitRate returns the commits per second in the given time after the first arrival.
func (p *paymentStream) measureCommitRate(duration time.Duration) float64 {
	count := 0
	for _, ended := range p.payments {
		if ended.err == nil && ended.endTime < p.payments[0].startTime+duration {
			count++
		}
	}
	return float64(count) / duration.Seconds()
}

// requireAllCommitted returns the sorted latencies.
func (p *paymentStream) requireAllCommitted() (latencies []time.Duration) {
	for _, ended := range p.payments {
		p.RequireSuccess("commit a payment", ended.err)
		latencies = append(latencies, ended.endTime-ended.startTime)
	}
	slices.Sort(latencies)
	return latencies
}

func (p *paymentStream) measureP99() time.Duration {
	latencies := p.requireAllCommitted()
	return latencies[len(latencies)*99/100]
}

func (p *paymentStream) requireMaxMeanAttempts(limit float64) {
	attemptCount := 0
	for _, ended := range p.payments {
		attemptCount += ended.attemptCount
	}
	p.Require(float64(attemptCount) <= limit*float64(len(p.payments)), "%d payments made %d attempts, expected at most %v each", len(p.payments), attemptCount, limit)
}

func requireBusyKey(s *sim.Script, err error, key []byte) {
	busy, isBusy := errors.AsType[*client.BusyKeyError](err)
	s.Require(isBusy && bytes.Equal(busy.Key, key) && client.IsRetryable(err), "the error is %v, expected an abort that names the busy key %q", err, key)
}

// measureBestRate returns the payments per second of FirstKey behind a short queue, and their number.
func measureBestRate(s *sim.Script) (rate float64, commitCount int) {
	const count = 10
	var total time.Duration
	for range count {
		latencies := newHotKeyStream(s, sim.LivenessTimeout, true).runBurst(count).requireAllCommitted()
		total += latencies[count-1] - latencies[0]
	}
	return count * (count - 1) / total.Seconds(), count * count
}

func TestOverloadedKeyKeepsItsRateAndSparesOtherPayments(t *testing.T) {
	t.Parallel()
	const duration, otherRate, maxRefusalTime = 1500 * time.Millisecond, 200, 100 * time.Millisecond
	for _, isRerun := range []bool{false, true} {
		t.Run(fmt.Sprintf("rerun=%t", isRerun), func(t *testing.T) {
			config := sim.NewScriptConfig()
			config.CPUSlowdown = 1
			sim.RunScript(t, config, func(s *sim.Script) {
				runOthers := func() *paymentStream {
					selectKeys := func(index int) [][]byte {
						return [][]byte{fmt.Appendf(nil, "b%d", index), fmt.Appendf(nil, "c%d", index)}
					}
					return (&paymentStream{Script: s, selectKeys: selectKeys, timeout: sim.LivenessTimeout, isRerun: true}).runOpenLoop(otherRate, duration)
				}
				bestRate, commitCount := measureBestRate(s)
				controlP99 := runOthers().measureP99()

				hot := newHotKeyStream(s, time.Second, isRerun)
				arrivals := s.Control.StartTask(func() error {
					hot.runOpenLoop(10*bestRate, duration)
					return nil
				})
				otherP99 := runOthers().measureP99()
				s.RequireSuccess("overload the key", s.WaitForTask("the arrivals", arrivals))

				rate := hot.measureCommitRate(duration)
				t.Logf("the key served %.0f/s of its best %.0f/s; the other payments' p99 rose from %v to %v", rate, bestRate, controlP99, otherP99)
				s.Require(rate >= 0.9*bestRate, "the key served %.0f payments/s, expected about its best rate of %.0f", rate, bestRate)
				s.Require(otherP99 <= 2*controlP99, "the other payments have a p99 of %v, expected at most twice the control's %v", otherP99, controlP99)
				for _, ended := range hot.payments {
					if latency := ended.endTime - ended.startTime; ended.err == nil {
						commitCount++
					} else {
						requireBusyKey(s, ended.err, sim.FirstKey)
						s.Require(latency <= maxRefusalTime, "a refusal took %v, expected at most %v: %v", latency, maxRefusalTime, ended.err)
					}
				}
				hot.requireMaxMeanAttempts(1.2)
				s.RequireValue(s.Store, sim.FirstKey, strconv.Itoa(commitCount))
				s.Require(s.Store.GetStatistics().Overloads == 0, "the client saw %d overload errors, expected none", s.Store.GetStatistics().Overloads)
			})
		})
	}
}

func TestOverloadedKeyThatIsReadUnderSharedLocksCausesNoRetryStorm(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		hot := newHotKeyStream(s, time.Second, true)
		hot.usesSharedLocks = true
		hot.runOpenLoop(1000, time.Second).requireMaxMeanAttempts(1.5)
		s.Require(s.Store.GetStatistics().UnknownOutcomes == 0, "%d outcomes are unknown, expected none", s.Store.GetStatistics().UnknownOutcomes)
	})
}

func TestBurstOnOneKeyCompletesWithFewReruns(t *testing.T) {
	t.Parallel()
	const count = 400
	for _, hasSwitch := range []bool{false, true} {
		t.Run(fmt.Sprintf("switch=%t", hasSwitch), func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				hot := newHotKeyStream(s, 10*time.Second, true)
				if hasSwitch {
					s.Control.Go(func() {
						s.SleepFor(time.Second)
						s.TransferLeader(1, 3)
					})
				}
				slowest := slices.Max(hot.runBurst(count).requireAllCommitted())
				hot.requireMaxMeanAttempts(2.5)
				s.RequireValue(s.Store, sim.FirstKey, strconv.Itoa(count))
				bestRate, _ := measureBestRate(s)
				s.Require(count/slowest.Seconds() >= 0.8*bestRate, "%d payments took %v, expected at least 80%% of the best rate of %.0f/s", count, slowest, bestRate)
			})
		})
	}
}

func TestBurstIsNotPacedByTurnsThatItsArrivalDelayed(t *testing.T) {
	t.Parallel()
	const count, timeout = 300, 10 * time.Second
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		// At the turn time of the first 300 ms, the burst would exceed its timeout.
		latency := s.Network.Latency
		s.Network.Latency = 10 * latency
		s.Control.Go(func() {
			s.SleepFor(300 * time.Millisecond)
			s.Network.Latency = latency
		})
		newHotKeyStream(s, timeout, true).runBurst(count).requireAllCommitted()
	})
}

func TestCommitThatWaitsForLockIsRefusedBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	const timeout = 2 * time.Second
	commits := map[string]func(ctx context.Context, s *sim.Script, operations ...client.Operation) error{
		"Apply": func(ctx context.Context, s *sim.Script, operations ...client.Operation) error {
			return s.Store.Apply(ctx, operations...)
		},
		"gateway": func(ctx context.Context, s *sim.Script, operations ...client.Operation) error {
			_, token, err := s.Store.BeginDetached(ctx, sim.SecondKey, nil)
			s.RequireSuccess("begin", err)
			return s.Store.CommitDetached(ctx, token, operations...)
		},
	}
	for name, commit := range commits {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
				holder := s.Store.Begin()
				_, _, err := holder.GetForUpdate(s.NewContext(), sim.FirstKey)
				s.RequireSuccess("lock the key", err)
				operations := []client.Operation{client.Put(sim.FirstKey, []byte("new")), client.Put(sim.SecondKey, []byte("new"))}
				for count := range len(operations) {
					s.SleepFor(time.Millisecond)
					startTime := s.Now
					err := commit(s.Control.NewTimeoutContext(timeout), s, operations[:count+1]...)
					requireBusyKey(s, err, sim.FirstKey)
					s.Require(s.Now-startTime > timeout*3/4 && s.Now-startTime < timeout, "the refusal took %v, expected a little less than %v", s.Now-startTime, timeout)
					code, trailer := gateway.ClassifyError(err)
					s.Require(code == codes.Aborted && slices.Equal(trailer.Get(gateway.FailedKeyTrailer), []string{string(sim.FirstKey)}),
						"the gateway would answer %s with %v, expected Aborted with the key", code, trailer)
				}
				s.RequireSuccess("commit the holder", holder.Commit(s.NewContext()))
				s.RequireValue(s.Store, sim.FirstKey, "")
				s.RequireValue(s.Store, sim.SecondKey, "")
			})
		})
	}
}

func TestRunRepeatsStatementWhoseOwnDeadlinePassed(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		holder := s.Store.Begin()
		_, _, err := holder.GetForUpdate(s.NewContext(), sim.FirstKey)
		s.RequireSuccess("lock the key", err)
		s.SleepFor(time.Millisecond)
		attemptCount := 0
		s.RequireSuccess("run", s.Store.Run(s.NewContext(), func(txn *client.Txn) error {
			if attemptCount++; attemptCount == 3 {
				holder.Rollback()
			}
			_, _, err := txn.GetForUpdate(s.Control.NewTimeoutContext(100*time.Millisecond), sim.FirstKey)
			s.Require(err == nil || errors.Is(err, context.DeadlineExceeded), "the error is %v, expected one that matches context.DeadlineExceeded", err)
			return err
		}))
	})
}

func TestPaymentsInOppositeKeyOrderDoNotDeadlock(t *testing.T) {
	t.Parallel()
	sim.RunScript(t, sim.NewScriptConfig(), func(s *sim.Script) {
		orders := [][][]byte{{[]byte("a"), []byte("b")}, {[]byte("b"), []byte("a")}}
		stream := &paymentStream{Script: s, selectKeys: func(index int) [][]byte { return orders[index%2] }, timeout: sim.LivenessTimeout}
		for range 20 {
			for range 6 {
				stream.startPayment()
				s.SleepFor(time.Millisecond)
			}
			stream.runBurst(0)
		}
		stream.requireAllCommitted()
	})
}
