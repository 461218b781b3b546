package proposal

import (
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// minDeferringBatchCount is the number of batches per tick from which a loop defers
// outcomes. On a quieter loop, few would find a batch to join.
const minDeferringBatchCount = 4

// outcomeDeferral holds back the entries that finish committed transactions, until any
// leader of the loop sends a batch, or until the next tick. They then share that batch's
// syncs and packets. Such a transaction is durable and acknowledged already, and its
// leader calls ExpediteBatch as soon as anything waits for it.
type outcomeDeferral struct {
	// queues may have only such entries unsubmitted.
	queues []*Queue
	// batchCount counts the batches since the last tick, and previousBatchCount those before it.
	batchCount, previousBatchCount int
}

// recordProposal follows the proposal of command, which is nil for a configuration change.
func (d *outcomeDeferral) recordProposal(q *Queue, command *logpb.Command) {
	if q.batcher.isBusy() {
		// A busy loop batches anyway, and deferred entries would occupy its window of permits.
		d.resumeQueues()
	} else if !command.GetFinish().GetOutcome().IsCommitted() || d.previousBatchCount < minDeferringBatchCount {
		q.hasOnlyDeferredOutcomes = false
	} else if len(q.unsubmitted) == 1 {
		q.hasOnlyDeferredOutcomes = true
		d.queues = append(d.queues, q)
	}
}

func (d *outcomeDeferral) recordBatch() {
	d.batchCount++
	d.resumeQueues()
}

func (d *outcomeDeferral) tick() {
	d.previousBatchCount, d.batchCount = d.batchCount, 0
	d.resumeQueues()
}

func (d *outcomeDeferral) resumeQueues() {
	for _, q := range d.queues {
		if q.hasOnlyDeferredOutcomes {
			q.hasOnlyDeferredOutcomes = false
			q.wake()
		}
	}
	clear(d.queues)
	d.queues = d.queues[:0]
}
