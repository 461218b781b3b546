package bench

import (
	"context"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// HotAccountOptions configures RunHotAccount.
type HotAccountOptions struct {
	BackgroundOptions
	// Rate is in credits per second. With 0, Concurrency workers saturate.
	Rate           float64
	Concurrency    int
	Duration       time.Duration
	SwitchInterval time.Duration
	IsOneShot      bool
}

// HotAccountReport is the result of RunHotAccount.
type HotAccountReport struct {
	Summary
	SwitchFigures
	CreditsPerSecond float64        `json:"credits_per_second"`
	Credits          PaymentFigures `json:"credits"`
	Background       PaymentFigures `json:"background"`
}

// RunHotAccount credits one account from the other partitions while the
// account's leader moves.
func RunHotAccount(ctx context.Context, h *Harness, options HotAccountOptions) (*HotAccountReport, error) {
	if err := h.requirePartitions(2); err != nil {
		return nil, err
	}
	data, err := h.loadDataSet(ctx, h.partitions, options.AccountCount)
	if err != nil {
		return nil, err
	}
	payments, err := h.connectStore(ctx, rebuildDisabled)
	if err != nil {
		return nil, err
	}
	payments.isOneShot = options.IsOneShot
	background, err := h.startBackground(ctx, h.partitions, options.BackgroundOptions, rebuildDisabled)
	if err != nil {
		return nil, err
	}

	h.logProgress("crediting one account for %v", options.Duration)
	credits := h.startPayments(ctx, data, payments, workload.NewSpecification(workload.PatternHotAccount, 1),
		workload.RunOptions{Rate: options.Rate, Concurrency: options.Concurrency})
	hotPartition := data.partitions[data.layout.GetPartition(workload.HotAccount)]
	if err := h.switchPeriodically(ctx, []partition{hotPartition}, workload.AllPartitions, options.SwitchInterval, time.Now().Add(options.Duration)); err != nil {
		return nil, err
	}
	report := &HotAccountReport{Credits: credits.stopPayments(), Background: background.stopPayments()}
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	// Background payments must not raise the headline rate.
	report.CreditsPerSecond, report.PaymentsPerSecond = report.Credits.PaymentsPerSecond, report.Credits.PaymentsPerSecond
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}
