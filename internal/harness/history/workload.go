package history

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	gatewayapi "github.com/handoffdb/handoffdb/api/gateway"
	"github.com/handoffdb/handoffdb/client"
	"github.com/handoffdb/handoffdb/internal/base/platform"
)

const (
	// addsPerCounter gives each add two bits of the sum below creditUnit.
	addsPerCounter = 12
	// attemptsPerTicket is how many operations use a ticket before the next.
	attemptsPerTicket = 4
	// finishTimeout bounds Finish, which waits for the locks of abandoned transactions.
	finishTimeout = 2 * time.Minute
	// retryInterval separates the attempts of one step of Finish.
	retryInterval = 50 * time.Millisecond
)

// Workload runs random transactions and records them. RunStep may be called
// concurrently for different workers.
type Workload struct {
	config      Config
	workers     []*worker
	tick        atomic.Int64
	commitCount atomic.Int64

	mutex   sync.Mutex
	history History
	// queryable holds the transactions whose ID is known.
	queryable []queryTarget
	// refusal is the first error with which a gateway blamed a caller that kept the rules.
	refusal error
	// addCounts and ticketCounts are keyed by prefix.
	addCounts, ticketCounts map[string]int
}

// NewWorkload returns a workload with an empty history.
func NewWorkload(config Config) *Workload {
	w := &Workload{config: config, addCounts: map[string]int{}, ticketCounts: map[string]int{}}
	for index := range config.WorkerCount {
		w.workers = append(w.workers, &worker{Workload: w, index: index, random: rand.New(rand.NewPCG(config.Seed, uint64(index)))})
	}
	return w
}

// RunStep runs one random transaction, read or status query as the given worker.
// Errors are part of the history. It returns within Config.TransactionTimeout.
func (w *Workload) RunStep(ctx context.Context, workerIndex int, database *client.Client) {
	ctx, cancel := withTimeout(ctx, w.config.TransactionTimeout)
	defer cancel()
	worker := w.workers[workerIndex]
	worker.client, worker.store = database, clientStore{database}
	if worker.gateways != nil {
		worker.store, worker.gateways.stepContext = worker.gateways, ctx
	}
	worker.runStep(ctx)
}

// UseGateways makes a worker send every call that a gateway offers to the one that
// selectGateway returns. Its steps may take half a second longer, for a rollback.
func (w *Workload) UseGateways(workerIndex int, selectGateway func() gatewayapi.GatewayClient) {
	worker := w.workers[workerIndex]
	worker.gateways = &gatewayStore{worker: worker, selectGateway: selectGateway}
}

// GetCommitCount returns the number of acknowledged commits with writes so far.
func (w *Workload) GetCommitCount() int64 { return w.commitCount.Load() }

// Finish settles all unknown outcomes and reads all keys, once without locks and
// once with them. Call it after the last RunStep, on a cluster without faults. An
// error means that the cluster is unavailable or still holds a lock, or that a
// gateway has refused a valid call.
func (w *Workload) Finish(ctx context.Context, database *client.Client) error {
	ctx, cancel := withTimeout(ctx, finishTimeout)
	defer cancel()
	for _, worker := range w.workers {
		worker.store = clientStore{database}
		for len(worker.unsettled) > 0 {
			if err := retryStep(ctx, func() error { return worker.settleOldest(ctx) }); err != nil {
				return fmt.Errorf("settle %s: %w", worker.unsettled[0].record, err)
			}
		}
	}
	worker := w.workers[0]
	for _, prefix := range w.config.Prefixes {
		if err := retryStep(ctx, func() error { return worker.runScan(ctx, prefix, prefix+rangeEnd, noRowLimit) }); err != nil {
			return fmt.Errorf("final scan of %q: %w", prefix, err)
		}
	}
	if err := retryStep(ctx, func() error { return worker.scanAllWithLocks(ctx) }); err != nil {
		return fmt.Errorf("final transaction: %w", err)
	}
	return w.refusal
}

func (w *Workload) recordRefusal(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.refusal = cmp.Or(w.refusal, err)
}

// GetHistory returns the record. No other method may be running.
func (w *Workload) GetHistory() *History { return &w.history }

func (w *Workload) getTick() Tick { return Tick(w.tick.Add(1)) }

// allocateIndex returns the next number of prefix in counts.
func (w *Workload) allocateIndex(counts map[string]int, prefix string) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	counts[prefix]++
	return counts[prefix] - 1
}

// getAllocatedCount returns how often allocateIndex was called with the same arguments.
func (w *Workload) getAllocatedCount(counts map[string]int, prefix string) int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return counts[prefix]
}

// withTimeout is context.WithTimeout on the platform's clock.
func withTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	return platform.FromContext(parent).WithTimeout(parent, timeout)
}

// retryStep repeats step until it succeeds or ctx ends, and returns its last result.
func retryStep(ctx context.Context, step func() error) error {
	for {
		if err := step(); err == nil || platform.FromContext(ctx).Sleep(ctx, retryInterval) != nil {
			return err
		}
	}
}
