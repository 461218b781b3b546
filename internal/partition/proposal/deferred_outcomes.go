package proposal

import (
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxDeferringBatchInterval is the mean time between a node's batches up to which its loops defer
// outcomes. On a quieter node, few would find a batch to join.
const maxDeferringBatchInterval = 25 * time.Millisecond

// outcomeDeferral holds back the entries that finish committed transactions, until any
// leader of the node sends a batch, or until the next tick. They then share that batch's
// syncs and packets. Such a transaction is durable and acknowledged already, and its
// leader calls ExpediteBatch as soon as anything waits for it.
type outcomeDeferral struct {
	// queues may have only such entries unsubmitted.
	queues []*Queue
	// isAwaitingBatch is set while other loops must report their next batch.
	isAwaitingBatch atomic.Bool
	// tickBatchCount is the group's batchCount at tickTime.
	tickBatchCount uint64
	tickTime       time.Duration
	// areBatchesFrequent describes the period before tickTime.
	areBatchesFrequent bool
}

// recordProposal follows the proposal of command, which is nil for a configuration change.
func (d *outcomeDeferral) recordProposal(q *Queue, command *logpb.Command) {
	if q.batcher.isBusy() {
		// A busy loop batches anyway, and deferred entries would occupy its window of permits.
		d.resumeQueues()
	} else if !command.GetFinish().GetOutcome().IsCommitted() || !d.areBatchesFrequent {
		q.hasOnlyDeferredOutcomes = false
	} else if len(q.unsubmitted) == 1 {
		q.hasOnlyDeferredOutcomes = true
		d.queues = append(d.queues, q)
		d.isAwaitingBatch.Store(true)
	}
}

// recordBatch and tick take the batcher that has d.
func (d *outcomeDeferral) recordBatch(b *Batcher) {
	if d.resumeQueues(); b.isBusy() {
		return
	}
	b.group.batchCount.Add(1)
	for _, other := range b.group.members {
		if other.deferral.isAwaitingBatch.CompareAndSwap(true, false) {
			other.loop.Post(other.deferral.resumeQueues)
		}
	}
}

func (d *outcomeDeferral) tick(b *Batcher) {
	now, batchCount := b.loop.Now(), b.group.batchCount.Load()
	d.areBatchesFrequent = now-d.tickTime <= time.Duration(batchCount-d.tickBatchCount)*maxDeferringBatchInterval
	d.tickTime, d.tickBatchCount = now, batchCount
	d.resumeQueues()
}

func (d *outcomeDeferral) resumeQueues() {
	if len(d.queues) == 0 {
		return
	}
	d.isAwaitingBatch.Store(false)
	for _, q := range d.queues {
		if q.hasOnlyDeferredOutcomes {
			q.hasOnlyDeferredOutcomes = false
			q.wake()
		}
	}
	clear(d.queues)
	d.queues = d.queues[:0]
}
