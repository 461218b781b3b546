package admission

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/sim"
)

// Expected to fail: a small burst must not cause the refusal of steady payments that arrive well after a pause.
func TestKnownIssueSmallBurstBeforePauseRefusesSteadyPayments(t *testing.T) {
	t.Parallel()
	// The pause ends 500 ms after the burst's start.
	const recoveryTime = 800 * time.Millisecond
	sim.SearchSeedsForKnownIssue(t, 10, func(seed uint64) (isShown bool, actual any) {
		refusedCount := 0
		runOverloadSeed(t, seed, sim.NewScriptConfig(), paymentKind{isOneShot: true, isCrossPartition: true}, 2, func(s *overloadScript) {
			_, startTime := s.runBurstBeforePause(time.Second, pauseNodesBriefly)
			for _, sample := range s.samples {
				if sample.arrivalTime > startTime+recoveryTime && errors.As(sample.err, new(*client.OverloadedError)) {
					refusedCount++
				}
			}
		})
		return refusedCount > 0, refusedCount
	})
}

// Expected to fail: a range delete with the batch priority must keep the limit of TestBatchWorkSparesPayments.
func TestKnownIssueRangeDeleteDelaysPayments(t *testing.T) {
	t.Parallel()
	const rate, maxRatio, payrollCount = 1000, 1.5, 250
	runOverloadScript(t, paymentKind{}, 1, func(s *overloadScript) {
		s.setSlowdown(0)
		for index := range payrollCount {
			s.RequireSuccess("write a payroll", s.applyPayroll(putSalary)(s.NewContext(), index))
		}
		s.setSlowdown(2)
		control := s.measureP99(rate, func() bool { return true })
		deletion := s.Control.StartTask(func() error {
			ctx := client.WithPriority(s.NewContext(), api.PriorityBatch)
			return s.Store.Run(ctx, func(txn *client.Txn) error {
				return txn.DeleteRange(ctx, fmt.Appendf(nil, "%s/payroll/", sim.FirstKey), fmt.Appendf(nil, "%s/payroll0", sim.FirstKey))
			})
		})
		ratio := s.measureP99(rate, func() bool { return deletion.IsDone }).Seconds() / control.Seconds()
		s.RequireSuccess("delete the range", s.WaitForTask("the range delete", deletion))
		t.Logf("the p99 has risen from %v by a factor of %.1f", control, ratio)
		s.ExpectKnownIssue(ratio > maxRatio, ratio)
	})
}
