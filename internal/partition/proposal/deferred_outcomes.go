package proposal

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxDeferringBatchInterval is the mean time between a node's batches up to which its loops defer
// outcomes. On a quieter node, few would find a batch to join.
const maxDeferringBatchInterval = 25 * time.Millisecond

// voterSets is a set of sets of voters, with one bit for each. Two sets may share a bit, which only
// ends a deferral early.
type voterSets uint64

const allVoterSets = ^voterSets(0)

// hashVoters returns the bit of voterIDs, whatever their order.
func hashVoters(voterIDs []uint64) voterSets {
	const multiplier, bitIndexShift = 0x9e3779b97f4a7c15, 64 - 6
	var sum uint64
	for _, id := range voterIDs {
		product := id * multiplier
		sum += (product ^ product>>32) * multiplier
	}
	return 1 << (sum >> bitIndexShift)
}

// outcomeDeferral holds back the entries that finish committed transactions, until a leader of
// the node sends a batch to the same voters, or until the next tick. They then share that batch's
// packets, and its syncs on all replicas. Such a transaction is durable and acknowledged already, and its
// leader calls ExpediteBatch as soon as anything waits for it. Queue.DeferProposal adds other entries.
type outcomeDeferral struct {
	// queues may have only such entries unsubmitted.
	queues []*Queue
	// awaitedSets holds the voterSets for which other loops must report their next batch.
	awaitedSets atomic.Uint64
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
		d.resumeQueues(allVoterSets)
	} else if !command.GetFinish().GetOutcome().IsCommitted() || !d.areBatchesFrequent {
		q.hasOnlyDeferredOutcomes = false
	} else {
		q.DeferProposal()
	}
}

// DeferProposal holds back the latest proposal like an outcome, if it is the only unsubmitted one and
// a batch is likely to follow. It reports whether it does.
func (q *Queue) DeferProposal() (isDeferred bool) {
	d := &q.batcher.deferral
	if len(q.unsubmitted) != 1 || q.batcher.isBusy() || !d.areBatchesFrequent {
		return false
	}
	q.hasOnlyDeferredOutcomes = true
	d.queues = append(d.queues, q)
	d.awaitedSets.Or(uint64(q.voters))
	return true
}

// recordBatch follows a batch of q.
func (d *outcomeDeferral) recordBatch(q *Queue) {
	b, voters := q.batcher, q.voters
	if d.resumeQueues(voters); b.isBusy() {
		return
	}
	b.group.batchCount.Add(1)
	for _, other := range b.group.members {
		if voterSets(other.deferral.awaitedSets.And(^uint64(voters)))&voters != 0 {
			other.loop.Post(func() { other.deferral.resumeQueues(voters) })
		}
	}
}

// tick takes the batcher that has d.
func (d *outcomeDeferral) tick(b *Batcher) {
	now, batchCount := b.loop.Now(), b.group.batchCount.Load()
	d.areBatchesFrequent = now-d.tickTime <= time.Duration(batchCount-d.tickBatchCount)*maxDeferringBatchInterval
	d.tickTime, d.tickBatchCount = now, batchCount
	d.resumeQueues(allVoterSets)
}

// resumeQueues ends the deferral of the queues whose voters are among sets.
func (d *outcomeDeferral) resumeQueues(sets voterSets) {
	if len(d.queues) == 0 {
		return
	}
	d.awaitedSets.And(^uint64(sets))
	d.queues = slices.DeleteFunc(d.queues, func(q *Queue) bool {
		if q.hasOnlyDeferredOutcomes && q.voters&sets != 0 {
			q.hasOnlyDeferredOutcomes = false
			q.wake()
		}
		return !q.hasOnlyDeferredOutcomes
	})
}
