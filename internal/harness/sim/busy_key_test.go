package sim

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
)

// payment is one read-modify-write of two keys.
type payment struct {
	startTime, endTime time.Duration
	attemptCount       int
	err                error
}

// paymentStream starts payments on the script's client, and collects their results.
type paymentStream struct {
	*script
	// selectKeys returns the keys of the payment with the given index.
	selectKeys func(index int) [][]byte
	timeout    time.Duration
	// isRerun selects Client.Run instead of a single attempt.
	isRerun bool
	// usesSharedLocks reads the keys without "for update".
	usesSharedLocks bool

	payments []*payment
	tasks    []*future
}

// newHotKeyStream returns payments to firstKey from different payers of the other partition.
func (s *script) newHotKeyStream(timeout time.Duration, isRerun bool) *paymentStream {
	selectKeys := func(index int) [][]byte { return [][]byte{fmt.Appendf(nil, "x%d", index), firstKey} }
	return &paymentStream{script: s, selectKeys: selectKeys, timeout: timeout, isRerun: isRerun}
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
	started, keys, ctx := &payment{startTime: p.now}, p.selectKeys(len(p.payments)), p.control.newTimeoutContext(p.timeout)
	attempt := func(txn *client.Txn) error {
		started.attemptCount++
		return p.incrementValues(ctx, txn, keys)
	}
	p.payments = append(p.payments, started)
	p.tasks = append(p.tasks, p.control.startTask(func() error {
		if p.isRerun {
			started.err = p.store.Run(ctx, attempt)
		} else {
			started.err = attempt(p.store.Begin())
		}
		started.endTime = p.now
		return nil
	}))
}

// runBurst starts count payments at once, and waits for all payments.
func (p *paymentStream) runBurst(count int) *paymentStream {
	for range count {
		p.startPayment()
	}
	for _, task := range p.tasks {
		p.requireSuccess("run a payment", p.waitForTask("a payment", task))
	}
	return p
}

// runOpenLoop starts Poisson arrivals for duration, and waits for all payments.
func (p *paymentStream) runOpenLoop(rate float64, duration time.Duration) *paymentStream {
	for arrivalTime, endTime := p.now, p.now+duration; arrivalTime < endTime; arrivalTime += time.Duration(p.random.ExpFloat64() / rate * float64(time.Second)) {
		p.sleepFor(max(arrivalTime-p.now, 0))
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
		p.requireSuccess("commit a payment", ended.err)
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
	p.require(float64(attemptCount) <= limit*float64(len(p.payments)), "%d payments made %d attempts, expected at most %v each", len(p.payments), attemptCount, limit)
}

func (s *script) requireBusyKey(err error, key []byte) {
	busy, isBusy := errors.AsType[*client.BusyKeyError](err)
	s.require(isBusy && bytes.Equal(busy.Key, key) && client.IsRetryable(err), "the error is %v, expected an abort that names the busy key %q", err, key)
}

// measureBestRate returns the payments per second of firstKey behind a short queue, and their number.
func (s *script) measureBestRate() (rate float64, commitCount int) {
	const count = 10
	var total time.Duration
	for range count {
		latencies := s.newHotKeyStream(livenessTimeout, true).runBurst(count).requireAllCommitted()
		total += latencies[count-1] - latencies[0]
	}
	return count * (count - 1) / total.Seconds(), count * count
}

func TestOverloadedKeyKeepsItsRateAndSparesOtherPayments(t *testing.T) {
	const duration, otherRate, maxRefusalTime = 1500 * time.Millisecond, 200, 100 * time.Millisecond
	for _, isRerun := range []bool{false, true} {
		t.Run(fmt.Sprintf("rerun=%t", isRerun), func(t *testing.T) {
			config := newScriptConfig()
			config.cpuSlowdown = 1
			runScript(t, config, func(s *script) {
				runOthers := func() *paymentStream {
					selectKeys := func(index int) [][]byte {
						return [][]byte{fmt.Appendf(nil, "b%d", index), fmt.Appendf(nil, "c%d", index)}
					}
					return (&paymentStream{script: s, selectKeys: selectKeys, timeout: livenessTimeout, isRerun: true}).runOpenLoop(otherRate, duration)
				}
				bestRate, commitCount := s.measureBestRate()
				controlP99 := runOthers().measureP99()

				hot := s.newHotKeyStream(time.Second, isRerun)
				arrivals := s.control.startTask(func() error {
					hot.runOpenLoop(10*bestRate, duration)
					return nil
				})
				otherP99 := runOthers().measureP99()
				s.requireSuccess("overload the key", s.waitForTask("the arrivals", arrivals))

				rate := hot.measureCommitRate(duration)
				t.Logf("the key served %.0f/s of its best %.0f/s; the other payments' p99 rose from %v to %v", rate, bestRate, controlP99, otherP99)
				s.require(rate >= 0.9*bestRate, "the key served %.0f payments/s, expected about its best rate of %.0f", rate, bestRate)
				s.require(otherP99 <= 2*controlP99, "the other payments have a p99 of %v, expected at most twice the control's %v", otherP99, controlP99)
				for _, ended := range hot.payments {
					if latency := ended.endTime - ended.startTime; ended.err == nil {
						commitCount++
					} else {
						s.requireBusyKey(ended.err, firstKey)
						s.require(latency <= maxRefusalTime, "a refusal took %v, expected at most %v: %v", latency, maxRefusalTime, ended.err)
					}
				}
				hot.requireMaxMeanAttempts(1.2)
				s.requireValue(s.store, firstKey, strconv.Itoa(commitCount))
				s.require(s.store.GetStatistics().Overloads == 0, "the client saw %d overload errors, expected none", s.store.GetStatistics().Overloads)
			})
		})
	}
}

func TestOverloadedKeyThatIsReadUnderSharedLocksCausesNoRetryStorm(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		hot := s.newHotKeyStream(time.Second, true)
		hot.usesSharedLocks = true
		hot.runOpenLoop(1000, time.Second).requireMaxMeanAttempts(1.5)
		s.require(s.store.GetStatistics().UnknownOutcomes == 0, "%d outcomes are unknown, expected none", s.store.GetStatistics().UnknownOutcomes)
	})
}

func TestBurstOnOneKeyCompletesWithFewReruns(t *testing.T) {
	const count = 400
	for _, hasSwitch := range []bool{false, true} {
		t.Run(fmt.Sprintf("switch=%t", hasSwitch), func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				hot := s.newHotKeyStream(10*time.Second, true)
				if hasSwitch {
					s.control.Go(func() {
						s.sleepFor(time.Second)
						s.transferLeader(1, 3)
					})
				}
				slowest := slices.Max(hot.runBurst(count).requireAllCommitted())
				hot.requireMaxMeanAttempts(2.5)
				s.requireValue(s.store, firstKey, strconv.Itoa(count))
				bestRate, _ := s.measureBestRate()
				s.require(count/slowest.Seconds() >= 0.8*bestRate, "%d payments took %v, expected at least 80%% of the best rate of %.0f/s", count, slowest, bestRate)
			})
		})
	}
}

func TestBurstIsNotPacedByTurnsThatItsArrivalDelayed(t *testing.T) {
	const count, timeout = 300, 10 * time.Second
	runScript(t, newScriptConfig(), func(s *script) {
		// At the turn time of the first 300 ms, the burst would exceed its timeout.
		latency := s.network.latency
		s.network.latency = 10 * latency
		s.control.Go(func() {
			s.sleepFor(300 * time.Millisecond)
			s.network.latency = latency
		})
		s.newHotKeyStream(timeout, true).runBurst(count).requireAllCommitted()
	})
}

func TestCommitThatWaitsForLockIsRefusedBeforeItsDeadline(t *testing.T) {
	const timeout = 2 * time.Second
	commits := map[string]func(ctx context.Context, s *script, operations ...client.Operation) error{
		"Apply": func(ctx context.Context, s *script, operations ...client.Operation) error {
			return s.store.Apply(ctx, operations...)
		},
		"gateway": func(ctx context.Context, s *script, operations ...client.Operation) error {
			_, token, err := s.store.BeginDetached(ctx, secondKey, nil)
			s.requireSuccess("begin", err)
			return s.store.CommitDetached(ctx, token, operations...)
		},
	}
	for name, commit := range commits {
		t.Run(name, func(t *testing.T) {
			runScript(t, newScriptConfig(), func(s *script) {
				holder := s.store.Begin()
				_, _, err := holder.GetForUpdate(s.newContext(), firstKey)
				s.requireSuccess("lock the key", err)
				operations := []client.Operation{client.Put(firstKey, []byte("new")), client.Put(secondKey, []byte("new"))}
				for count := range len(operations) {
					s.sleepFor(time.Millisecond)
					startTime := s.now
					err := commit(s.control.newTimeoutContext(timeout), s, operations[:count+1]...)
					s.requireBusyKey(err, firstKey)
					s.require(s.now-startTime > timeout*3/4 && s.now-startTime < timeout, "the refusal took %v, expected a little less than %v", s.now-startTime, timeout)
					code, trailer := gateway.ClassifyError(err)
					s.require(code == codes.Aborted && slices.Equal(trailer.Get(gateway.FailedKeyTrailer), []string{string(firstKey)}),
						"the gateway would answer %s with %v, expected Aborted with the key", code, trailer)
				}
				s.requireSuccess("commit the holder", holder.Commit(s.newContext()))
				s.requireValue(s.store, firstKey, "")
				s.requireValue(s.store, secondKey, "")
			})
		})
	}
}

func TestRunRepeatsStatementWhoseOwnDeadlinePassed(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		holder := s.store.Begin()
		_, _, err := holder.GetForUpdate(s.newContext(), firstKey)
		s.requireSuccess("lock the key", err)
		s.sleepFor(time.Millisecond)
		attemptCount := 0
		s.requireSuccess("run", s.store.Run(s.newContext(), func(txn *client.Txn) error {
			if attemptCount++; attemptCount == 3 {
				holder.Rollback()
			}
			_, _, err := txn.GetForUpdate(s.control.newTimeoutContext(100*time.Millisecond), firstKey)
			s.require(err == nil || errors.Is(err, context.DeadlineExceeded), "the error is %v, expected one that matches context.DeadlineExceeded", err)
			return err
		}))
	})
}

func TestPaymentsInOppositeKeyOrderDoNotDeadlock(t *testing.T) {
	runScript(t, newScriptConfig(), func(s *script) {
		orders := [][][]byte{{[]byte("a"), []byte("b")}, {[]byte("b"), []byte("a")}}
		stream := &paymentStream{script: s, selectKeys: func(index int) [][]byte { return orders[index%2] }, timeout: livenessTimeout}
		for range 20 {
			for range 6 {
				stream.startPayment()
				s.sleepFor(time.Millisecond)
			}
			stream.runBurst(0)
		}
		stream.requireAllCommitted()
	})
}
