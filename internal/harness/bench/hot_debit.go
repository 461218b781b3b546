package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
)

const (
	// rundownDivisor relates the amount that the measured debits spent to that of the rundown.
	rundownDivisor = 10
	// rundownSwitchInterval is short, so that a switch is close to the moment at which the floor is reached.
	rundownSwitchInterval = 100 * time.Millisecond
)

// debitStore debits the payer with AddWithFloor instead of reading it.
type debitStore struct {
	store
	floor int64
}

func (s debitStore) ExecutePayment(ctx context.Context, request workload.Request) error {
	database := s.getClient(request)
	return forceOutcome(ctx, database, database.Run(ctx, func(txn *client.Txn) error {
		err := txn.Apply(ctx, client.Insert(request.Ledger.Key, request.Ledger.Value), client.AddWithFloor(request.PayerKey, -request.Amount, s.floor))
		if err != nil {
			return err
		}
		if s.isOneShot {
			return txn.Add(ctx, request.PayeeKey, request.Amount)
		}
		value, _, err := txn.GetForUpdate(ctx, request.PayeeKey)
		if err != nil {
			return err
		}
		if value, err = workload.AdjustBalance(value, request.Amount); err != nil {
			return fmt.Errorf("key %q: %w", request.PayeeKey, err)
		}
		return txn.Put(ctx, request.PayeeKey, value)
	}))
}

// RundownFigures describes the debits that empty an account down to its floor.
type RundownFigures struct {
	Floor        int64 `json:"floor"`
	FinalBalance int64 `json:"final_balance"`
	Committed    int   `json:"committed"`
	// Refused counts the debits whose floor failed, and Failed those with any other error.
	Refused int `json:"refused"`
	Failed  int `json:"failed"`
	// WrongRefusals counts the refused debits that the balance covered until they returned.
	WrongRefusals int `json:"wrong_refusals"`
	// Latency covers the committed and the refused debits.
	Latency workload.LatencySummary `json:"latency"`
}

func (f *RundownFigures) checkResult() error {
	if f.FinalBalance != f.Floor || f.WrongRefusals > 0 {
		return fmt.Errorf("%w: the rundown ended at balance %d after %d wrong refusals, expected the floor %d and none",
			workload.ErrDiscrepancy, f.FinalBalance, f.WrongRefusals, f.Floor)
	}
	return nil
}

func isRefusal(sample workload.Sample) bool {
	_, isRefused := errors.AsType[*client.ConditionError](sample.Err)
	return isRefused
}

// summarizeRundown judges samples, which are all debits of an account that began with budget
// above its floor. The balance only falls, so it was at least that budget less the debits that had
// begun when a refusal returned.
func summarizeRundown(samples []workload.Sample, budget int64) *RundownFigures {
	slices.SortFunc(samples, func(a, b workload.Sample) int { return a.ArrivalTime.Compare(b.ArrivalTime) })
	// budgets[count] is what remains after the first count samples.
	budgets := []int64{budget}
	for _, sample := range samples {
		if sample.Err == nil || errors.Is(sample.Err, workload.ErrOutcomeUnknown) {
			budget -= sample.Amount
		}
		budgets = append(budgets, budget)
	}
	figures, latency := &RundownFigures{}, workload.NewHistogram()
	for _, sample := range samples {
		switch {
		case sample.Err == nil:
			figures.Committed++
		case isRefusal(sample):
			figures.Refused++
			startedCount, _ := slices.BinarySearchFunc(samples, sample.ArrivalTime.Add(sample.Latency),
				func(other workload.Sample, endTime time.Time) int { return other.ArrivalTime.Compare(endTime) })
			if sample.Amount <= budgets[startedCount] {
				figures.WrongRefusals++
			}
		default:
			figures.Failed++
			continue
		}
		latency.RecordDuration(sample.Latency)
	}
	figures.Latency = latency.GetSummary()
	return figures
}

func (h *Harness) readHotBalance(ctx context.Context, data *dataSet) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	value, _, err := h.maintenanceClient.Get(ctx, data.layout.FormatAccountKey(workload.HotAccount))
	if err != nil {
		return 0, fmt.Errorf("read the hot account: %w", err)
	}
	balance, _, _ := api.ParseInteger(value)
	return balance, nil
}

// runDownHotAccount raises the floor to just below the balance, and debits the account until
// it is there. The amounts are random, so one that fits the remainder comes soon.
func (h *Harness) runDownHotAccount(ctx context.Context, data *dataSet, payments store, options HotAccountOptions) (*RundownFigures, error) {
	balance, err := h.readHotBalance(ctx, data)
	if err != nil {
		return nil, err
	}
	budget := max((workload.InitialBalance-balance)/rundownDivisor, 1)
	debits, stream := debitStore{payments, balance - budget}, data.addStream(workload.NewSpecification(workload.PatternHotPayer, 1))
	h.logProgress("running the account down to the floor %d", debits.floor)

	runCtx, stop := context.WithTimeout(ctx, options.Duration+operationTimeout)
	defer stop()
	var (
		mutex       sync.Mutex
		samples     []workload.Sample
		spentAmount int64
	)
	recordSample := func(sample workload.Sample) {
		mutex.Lock()
		defer mutex.Unlock()
		if samples = append(samples, sample); sample.Err == nil {
			spentAmount += sample.Amount
		}
		if spentAmount >= budget {
			stop()
		}
	}
	waitForDebits := h.startTask(runCtx, func(ctx context.Context) {
		h.runWorkload(ctx, debits, stream, workload.RunOptions{Rate: options.Rate, Concurrency: options.Concurrency, RecordSample: recordSample})
	})
	for err == nil && runCtx.Err() == nil {
		err = h.switchHotPartition(ctx, data, min(options.SwitchInterval, rundownSwitchInterval), 2*rundownSwitchInterval)
	}
	if waitForDebits(); err != nil {
		return nil, err
	}
	figures := summarizeRundown(samples, budget)
	figures.Floor = debits.floor
	figures.FinalBalance, err = h.readHotBalance(ctx, data)
	return figures, err
}
