package partition

import (
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// minDeferringBatchCount is the number of batches per tick from which a loop defers
// outcomes. On a quieter loop, few would find a batch to join.
const minDeferringBatchCount = 4

// outcomeDeferral holds back the entries that finish committed transactions, until any
// leader of the loop sends a batch, or until the next tick. They then share that batch's
// syncs and packets. Such a transaction is durable and acknowledged already, and its
// leader calls ExpediteProposals as soon as anything waits for it.
type outcomeDeferral struct {
	// leaders may have only such entries unsubmitted.
	leaders []*leader
	// batchCount counts the batches since the last tick, and previousBatchCount those before it.
	batchCount, previousBatchCount int
}

// recordProposal follows the proposal of command, which is nil for a configuration change.
func (d *outcomeDeferral) recordProposal(l *leader, command *logpb.Command) {
	if l.worker.permits.GetProposalCount() >= l.worker.replicaStore.Settings.BusyProposalCount {
		// A busy loop batches anyway, and deferred entries would occupy its window of permits.
		d.resumeLeaders()
	} else if !command.GetFinish().GetOutcome().IsCommitted() || d.previousBatchCount < minDeferringBatchCount {
		l.hasOnlyDeferredOutcomes = false
	} else if len(l.unsubmitted) == 1 {
		l.hasOnlyDeferredOutcomes = true
		d.leaders = append(d.leaders, l)
	}
}

func (d *outcomeDeferral) recordBatch() {
	d.batchCount++
	d.resumeLeaders()
}

func (d *outcomeDeferral) tick() {
	d.previousBatchCount, d.batchCount = d.batchCount, 0
	d.resumeLeaders()
}

func (d *outcomeDeferral) resumeLeaders() {
	for _, l := range d.leaders {
		if l.hasOnlyDeferredOutcomes {
			l.hasOnlyDeferredOutcomes = false
			l.replica.markDirty()
		}
	}
	clear(d.leaders)
	d.leaders = d.leaders[:0]
}
