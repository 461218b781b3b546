package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

// HotAccountOptions configures RunHotAccount.
type HotAccountOptions struct {
	BackgroundOptions
	// Rate is in payments per second. With 0, Concurrency workers saturate.
	Rate           float64
	Concurrency    int
	Duration       time.Duration
	SwitchInterval time.Duration
	IsOneShot      bool
	// IsDebit makes the account the payer.
	IsDebit bool
}

// HotAccountReport is the result of RunHotAccount.
type HotAccountReport struct {
	Summary
	SwitchFigures
	// Either the credits are set, or the debits and the rundown.
	CreditsPerSecond *float64        `json:"credits_per_second,omitempty"`
	Credits          *PaymentFigures `json:"credits,omitempty"`
	DebitsPerSecond  *float64        `json:"debits_per_second,omitempty"`
	Debits           *PaymentFigures `json:"debits,omitempty"`
	Rundown          *RundownFigures `json:"rundown,omitempty"`
	Background       PaymentFigures  `json:"background"`
}

// RunHotAccount credits one account from the other partitions, or pays them from
// it, while the account's leader moves.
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

	hotStore, pattern, verb := workload.Store(payments), workload.PatternHotAccount, "crediting"
	if options.IsDebit {
		hotStore, pattern, verb = debitStore{store: payments}, workload.PatternHotPayer, "debiting"
	}
	h.logProgress("%s one account for %v", verb, options.Duration)
	var refusalCount atomic.Int64
	countRefusal := func(sample workload.Sample) {
		if isRefusal(sample) {
			refusalCount.Add(1)
		}
	}
	load := h.startPayments(ctx, data, hotStore, workload.NewSpecification(pattern, 1),
		workload.RunOptions{Rate: options.Rate, Concurrency: options.Concurrency, RecordSample: countRefusal})
	if err := h.switchHotPartition(ctx, data, options.SwitchInterval, options.Duration); err != nil {
		return nil, err
	}
	figures, report := load.stopPayments(), &HotAccountReport{Background: background.stopPayments()}
	report.Summary, report.SwitchFigures = h.finishMeasurement()
	// Background payments must not raise the headline rate.
	report.PaymentsPerSecond = figures.PaymentsPerSecond
	if options.IsDebit {
		report.Debits, report.DebitsPerSecond = &figures, &figures.PaymentsPerSecond
		if report.Rundown, err = h.runDownHotAccount(ctx, data, payments, options); err != nil {
			return nil, err
		}
		// The measured debits are far above their floor.
		report.Rundown.WrongRefusals += int(refusalCount.Load())
		report.recordVerification(report.Rundown.checkResult())
	} else {
		report.Credits, report.CreditsPerSecond = &figures, &figures.PaymentsPerSecond
	}
	h.verifyDataSets(ctx, &report.Summary)
	return report, nil
}

// switchHotPartition moves the hot account's leader every interval, for duration.
func (h *Harness) switchHotPartition(ctx context.Context, data *dataSet, interval, duration time.Duration) error {
	hotPartition := data.partitions[data.layout.GetPartition(workload.HotAccount)]
	return h.switchPeriodically(ctx, []partition{hotPartition}, workload.AllPartitions, interval, time.Now().Add(duration))
}
