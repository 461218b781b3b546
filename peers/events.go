package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	// backgroundRate, in payments per second, is below every system's capacity.
	backgroundRate = 200
	// proberCount keeps one delayed payment from counting as a gap.
	proberCount = 4
	// probeAccountCount lets a delayed probe finish before its accounts are reused.
	probeAccountCount = 10_000
	// openPaymentCount is the number of transactions that are open in each switch.
	openPaymentCount = 100
	// eventDelay is the time under load before an event.
	eventDelay = time.Second
	// controlDuration is about that of the slowest planned switch.
	controlDuration = 200 * time.Millisecond
)

// eventResults holds one gap, in milliseconds, per event.
type eventResults struct {
	// ControlGap is measured without an event.
	ControlGap   float64   `json:"control_gap_ms"`
	SwitchPauses []float64 `json:"switch_pauses_ms"`
	KillGaps     []float64 `json:"kill_gaps_ms"`
	// OpenCount is 0 if the servers hold no open transactions.
	OpenCount    int `json:"open_transactions"`
	AbortedCount int `json:"aborted_transactions"`
	// CatchUpError explains why the kills ended early.
	CatchUpError string `json:"catch_up_error,omitempty"`
}

func (r *run) measureEvents(ctx context.Context, replicated replicatedSystem) (*eventResults, error) {
	probeAccounts, err := r.loadDataSet(ctx, 1, probeAccountCount)
	if err != nil {
		return nil, err
	}
	e := &eventRun{run: r, replicated: replicated, probes: probeAccounts.addStream(workload.PatternDisjoint)}
	if e.results.ControlGap, err = e.measureGap(ctx, "control", func(ctx context.Context) error { return wait.Sleep(ctx, controlDuration) }); err != nil {
		return nil, err
	}
	for range r.SwitchCount {
		if err := e.measureSwitch(ctx); err != nil {
			return nil, fmt.Errorf("planned switch: %w", err)
		}
	}
	for range r.KillCount {
		if err := e.measureKill(ctx); err != nil {
			return nil, fmt.Errorf("kill: %w", err)
		}
		// Another kill would remove the majority, but the data can still be verified.
		if err := e.waitForReplicas(ctx); err != nil {
			e.results.CatchUpError = err.Error()
			break
		}
	}
	return &e.results, ctx.Err()
}

type eventRun struct {
	*run
	replicated replicatedSystem
	probes     *workload.Stream
	results    eventResults
}

func (e *eventRun) waitForReplicas(ctx context.Context) error {
	return waitUntil(ctx, "all replicas have caught up", e.replicated.checkReplicas)
}

// measureGap runs event under load, and returns the longest time in milliseconds
// between two commits of the probers.
func (e *eventRun) measureGap(ctx context.Context, name string, event func(context.Context) error) (float64, error) {
	if err := e.waitForReplicas(ctx); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	var recorder gapRecorder
	defer e.startPayments(ctx, e.accounts.addStream(workload.PatternZipf), workload.RunOptions{Rate: backgroundRate})()
	defer e.startPayments(ctx, e.probes, workload.RunOptions{
		Concurrency:  proberCount,
		RecordSample: func(sample workload.Sample) { recorder.recordCommit(sample.ArrivalTime, time.Now()) },
	})()
	if err := wait.Sleep(ctx, eventDelay); err != nil {
		return 0, err
	}
	recorder.recordEventStart(time.Now())
	if err := event(ctx); err != nil {
		return 0, err
	}
	recorder.recordEventEnd(time.Now())
	var gap time.Duration
	err := waitUntil(ctx, "payments resume", func(context.Context) (err error) {
		gap, err = recorder.getLongestGap()
		return err
	})
	logProgress("%s: longest gap %v", name, gap.Round(100*time.Microsecond))
	return float64(gap.Microseconds()) / 1000, err
}

func (e *eventRun) measureKill(ctx context.Context) error {
	var restart func() error
	gap, err := e.measureGap(ctx, "SIGKILL", func(ctx context.Context) (err error) {
		restart, err = e.replicated.killLeader(ctx)
		return err
	})
	if err != nil {
		return err
	}
	e.results.KillGaps = append(e.results.KillGaps, gap)
	return restart()
}

// openedPayment is a payment whose commit has not been sent.
type openedPayment struct {
	stream  *workload.Stream
	request workload.Request
	commit  commitFunc
}

func (e *eventRun) measureSwitch(ctx context.Context) error {
	payments, err := e.openPayments(ctx)
	if err != nil {
		return err
	}
	pause, err := e.measureGap(ctx, "planned switch", e.replicated.switchLeader)
	if err != nil {
		return err
	}
	e.results.SwitchPauses = append(e.results.SwitchPauses, pause)
	e.results.OpenCount += len(payments)
	e.results.AbortedCount += e.commitPayments(ctx, payments)
	return nil
}

// openPayments returns no payment if the servers hold no open transactions.
func (e *eventRun) openPayments(ctx context.Context) ([]openedPayment, error) {
	interactive, ok := e.system.(interactiveSystem)
	if !ok {
		return nil, nil
	}
	data, err := e.loadDataSet(ctx, 1, 2*openPaymentCount)
	if err != nil {
		return nil, err
	}
	stream := data.addStream(workload.PatternDisjoint)
	payments := make([]openedPayment, openPaymentCount)
	for index := range payments {
		request := stream.IssueRequest(0)
		commit, err := interactive.openPayment(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("open payment %d: %w", index, err)
		}
		payments[index] = openedPayment{stream, request, commit}
	}
	return payments, nil
}

// commitPayments returns the number of commits that fail, and reruns those payments.
func (e *eventRun) commitPayments(ctx context.Context, payments []openedPayment) int {
	ctx, cancel := context.WithTimeout(ctx, workload.DefaultTimeout)
	defer cancel()
	var abortedCount atomic.Int64
	var group sync.WaitGroup
	for _, payment := range payments {
		group.Go(func() {
			if payment.commit(ctx) == nil {
				return
			}
			abortedCount.Add(1)
			if err := e.system.ExecutePayment(ctx, payment.request); err != nil {
				// The first commit may have taken effect despite its error.
				payment.stream.RecordFailure(payment.request.Payment, workload.ErrOutcomeUnknown)
				e.recordFailure(err)
			}
		})
	}
	group.Wait()
	return int(abortedCount.Load())
}
