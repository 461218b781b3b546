package admission

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

const payrollRowCount, payrollTransactionCount, payrollWorkerCount = 200, 96, 8

// measureP99 offers payments until isDone holds, and returns their 99th percentile.
func (s *overloadScript) measureP99(rate float64, isDone func() bool) time.Duration {
	s.samples = nil
	for startTime := s.Now; s.Now-startTime < time.Second || !isDone(); {
		s.Require(s.Now-startTime < time.Minute, "the work beside the payments has not ended within a minute")
		s.offerLoad(rate, 100*time.Millisecond, paymentTimeout)
	}
	s.waitForPayments()
	s.requireCommits(0, goodputLatency)
	var latencies []time.Duration
	for _, sample := range s.samples {
		latencies = append(latencies, sample.endTime-sample.arrivalTime)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// startWorkers divides the steps from 0 to stepCount among payrollWorkerCount tasks.
func (s *overloadScript) startWorkers(priority api.Priority, stepCount int, step func(ctx context.Context, index int) error) (isDone func() bool) {
	runningCount := payrollWorkerCount
	for first := range payrollWorkerCount {
		s.Control.Go(func() {
			for index := first; index < stepCount; index += payrollWorkerCount {
				s.RequireSuccess("run a step", step(client.WithPriority(s.NewContext(), priority), index))
			}
			runningCount--
		})
	}
	return func() bool { return runningCount == 0 }
}

func (s *overloadScript) applyPayroll(newOperation func(key []byte) client.Operation) func(context.Context, int) error {
	return func(ctx context.Context, index int) error {
		var operations []client.Operation
		for row := range payrollRowCount {
			operations = append(operations, newOperation(fmt.Appendf(nil, "%s/payroll/%04d/%04d", [][]byte{sim.FirstKey, sim.SecondKey}[row%2], index, row)))
		}
		return s.Store.Apply(ctx, operations...)
	}
}

func putSalary(key []byte) client.Operation { return client.Put(key, []byte("1000000")) }

func (s *overloadScript) scanPayroll(ctx context.Context, _ int) error {
	rowCount := 0
	for _, err := range s.Store.Scan(ctx, fmt.Appendf(nil, "%s/payroll/", sim.FirstKey), fmt.Appendf(nil, "%s/payroll0", sim.FirstKey)) {
		if rowCount++; err != nil {
			return err
		}
	}
	s.Require(rowCount == payrollTransactionCount*payrollRowCount/2, "the scan has %d rows, expected half of the payroll", rowCount)
	return nil
}

func (s *overloadScript) setSlowdown(slowdown int) {
	for _, m := range s.Machines {
		m.CPUSlowdown = slowdown
	}
}

// newShortFlushConfig excludes the flushes of the write buffer from the latency. No priority shortens them,
// and a control of a second has none.
func newShortFlushConfig() sim.ClusterConfig {
	config := sim.NewScriptConfig()
	config.Settings.WriteBufferBytes /= 16
	return config
}

func TestBatchWorkSparesPayments(t *testing.T) {
	t.Parallel()
	const rate, maxRatio = 1000, 1.5
	for _, priority := range []api.Priority{api.PriorityNormal, api.PriorityBatch} {
		runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
			s.setSlowdown(2)
			control, worst := s.measureP99(rate, func() bool { return true }), time.Duration(0)
			for _, work := range []struct {
				stepCount int
				step      func(context.Context, int) error
			}{{payrollTransactionCount, s.applyPayroll(putSalary)}, {2 * payrollWorkerCount, s.scanPayroll}, {payrollTransactionCount, s.applyPayroll(client.Delete)}} {
				p99 := s.measureP99(rate, s.startWorkers(priority, work.stepCount, work.step))
				t.Logf("priority %s: p99 is %v, and %v in the control", priority, p99, control)
				worst = max(worst, p99)
			}
			s.Require((worst.Seconds() <= maxRatio*control.Seconds()) == (priority == api.PriorityBatch),
				"p99 is %v with priority %s, expected at most %v times %v only for batch work", worst, priority, maxRatio, control)
		})
	}
}

func TestBatchWorkFinishesInLastingOverload(t *testing.T) {
	t.Parallel()
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		const duration, stepCount = 4 * time.Second, 3 * payrollWorkerCount
		capacity := s.measureCapacity()
		s.offerLoad(3*capacity, 3*time.Second, paymentTimeout)
		startTime := s.Now
		isDone := s.startWorkers(api.PriorityBatch, stepCount, func(ctx context.Context, index int) error {
			return s.Store.Put(ctx, fmt.Appendf(nil, "%s/payroll/%d", sim.FirstKey, index), nil)
		})
		s.offerLoad(3*capacity, duration, paymentTimeout)
		goodput := s.getGoodput(startTime, duration)
		s.Require(isDone() && goodput >= 0.9*capacity, "isDone is %t and goodput %.0f/s, expected true and 90%% of %.0f/s", isDone(), goodput, capacity)
		s.waitForPayments()
	})
}

func TestStatusQueriesSparePayments(t *testing.T) {
	t.Parallel()
	// The payments use about half of the capacity, and the queries would exceed the rest.
	const rate, queryFactor, maxRatio = 1500, 10, 2
	runConfiguredOverloadScript(t, newShortFlushConfig(), paymentKind{}, 1, func(s *overloadScript) {
		s.setSlowdown(10)
		control := s.measureP99(rate, func() bool { return true })
		answerCount := 0
		for index := range rate * queryFactor {
			s.Schedule(time.Duration(index)*time.Second/(rate*queryFactor), func() {
				s.Control.Go(func() {
					_, err := s.Store.GetStatus(s.NewContext(), api.NewTransactionID(s.Control.GetWallTime(), s.Random.Uint64(), uint64(1+index%2)))
					s.RequireSuccess("query a status", err)
					answerCount++
				})
			})
		}
		actual := s.measureP99(rate, func() bool { return answerCount == rate*queryFactor })
		t.Logf("p99 is %v, and %v in the control", actual, control)
		s.Require(actual <= maxRatio*control, "p99 is %v, expected at most %d times %v", actual, maxRatio, control)
	})
}
