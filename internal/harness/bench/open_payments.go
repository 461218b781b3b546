package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/harness/workload"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// openConcurrency is the number of payments being opened at once. It is low
// enough that a node does not shed them.
const openConcurrency = 128

// openPayment is a payment whose locks and writes are on the servers, and whose
// commit has not been sent.
type openPayment struct {
	store   store
	request workload.Request
	// isCommitting ends the statements of runStatements.
	isCommitting atomic.Bool

	// mutex is held during a statement or commit, and guards the remaining fields.
	mutex          sync.Mutex
	txn            *client.Txn
	statementCount int
	// commitErr is the result of txn, and not of a rerun.
	commitErr error
}

// openPayments opens count payments of stream, using the clients of paymentStore in turn.
func openPayments(ctx context.Context, stream *workload.Stream, paymentStore store, count int) ([]openPayment, error) {
	payments := make([]openPayment, count)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(openConcurrency)
	for index := range payments {
		payment := &payments[index]
		payment.store, payment.request = paymentStore, stream.IssueRequest(0)
		payment.request.ClientIndex = index % len(paymentStore.clients)
		group.Go(func() error {
			return retryWhileRetryable(groupCtx, payment.openTransaction)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("open %d payments: %w", count, err)
	}
	return payments, nil
}

func (p *openPayment) openTransaction(ctx context.Context) error {
	p.txn = p.store.getClient(p.request).Begin()
	if err := ExecuteStatements(ctx, p.txn, p.request); err != nil {
		return err
	}
	return p.txn.Flush(ctx)
}

// OpenFigures describes the payments that were open during an event.
type OpenFigures struct {
	OpenTransactions int64 `json:"open_transactions"`
	// Survived counts those that committed in their first attempt.
	Survived int64 `json:"survived"`
}

func (f *OpenFigures) addFigures(other OpenFigures) {
	f.OpenTransactions += other.OpenTransactions
	f.Survived += other.Survived
}

// commitSchedule spreads commits evenly over a period.
type commitSchedule struct {
	startTime time.Time
	duration  time.Duration
}

func newCommitSchedule(count int, rate float64) commitSchedule {
	return commitSchedule{startTime: time.Now(), duration: time.Duration(float64(count) / rate * float64(time.Second))}
}

// commitPayments commits the payments of data's stream in an open loop, and
// reruns those that aborted. The caller must treat an ended ctx as a failure.
func (h *Harness) commitPayments(ctx context.Context, data *dataSet, stream *workload.Stream, payments []openPayment, schedule commitSchedule, commits *recorder) OpenFigures {
	var survivedCount atomic.Int64
	var group sync.WaitGroup
	for index := range payments {
		payment := &payments[index]
		arrivalTime := schedule.startTime.Add(schedule.duration / time.Duration(len(payments)) * time.Duration(index))
		if wait.SleepUntil(ctx, arrivalTime) != nil {
			break
		}
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, workload.DefaultTimeout)
			defer cancel()
			delay := time.Since(arrivalTime)
			payment.isCommitting.Store(true)
			payment.mutex.Lock()
			defer payment.mutex.Unlock()
			err := forceOutcome(ctx, payment.store.getClient(payment.request), payment.txn.Commit(ctx))
			if payment.commitErr = err; err == nil {
				survivedCount.Add(1)
			} else if client.IsRetryable(err) {
				err = payment.store.ExecutePayment(ctx, payment.request)
			}
			if err != nil {
				stream.RecordFailure(payment.request.Payment, err)
			}
			sample := workload.Sample{Payment: payment.request.Payment, ArrivalTime: arrivalTime, ArrivalDelay: delay, Latency: time.Since(arrivalTime), Err: err}
			h.recordSample(data, sample)
			commits.recordSample(sample)
		})
	}
	group.Wait()
	return OpenFigures{OpenTransactions: int64(len(payments)), Survived: survivedCount.Load()}
}
