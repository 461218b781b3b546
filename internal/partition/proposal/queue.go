package proposal

import (
	"errors"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// maxBatchDelay bounds how long proposals wait for the previous batch. It exceeds
	// a replication round on a busy node, and keeps slower rounds pipelined.
	maxBatchDelay = 5 * time.Millisecond
	// maxUnappliedBytes is the size of a leader's unapplied entries at which further
	// proposals wait. It bounds one record of the node's log, and the entries of one turn.
	maxUnappliedBytes = 32 << 20
	// maxRetainedCount bounds the capacity that an empty queue keeps.
	maxRetainedCount = 64
)

var errEntryTooLarge = errors.New("log entry exceeds api.MaxEntryBytes")

// Queue holds the unapplied proposals of one leader.
type Queue struct {
	batcher *Batcher
	wake    func()
	// proposals is in log order.
	proposals []pendingProposal
	// unsubmitted holds the latest proposals, which reach Raft as one batch.
	unsubmitted []raftlog.Entry
	// encoded holds their commands. Raft copies them, so it returns to Batcher.spareBuffers.
	encoded []byte
	// submitTime is when Raft received the previous batch.
	submitTime    time.Duration
	hasBatchTimer bool
	// hasOnlyDeferredOutcomes is set while outcomeDeferral holds back unsubmitted.
	hasOnlyDeferredOutcomes bool
	// voters has the bit of the partition's voters, or all bits before SetVoters.
	voters voterSets
}

type pendingProposal struct {
	command *logpb.Command
	applied func(storage.Effects)
	time    time.Duration
}

// SetVoters names the nodes that receive the queue's batches.
func (q *Queue) SetVoters(voterIDs []uint64) { q.voters = hashVoters(voterIDs) }

// AddCommand proposes command, and retains it. applied may be nil.
func (q *Queue) AddCommand(command *logpb.Command, applied func(storage.Effects)) {
	if q.encoded == nil {
		q.encoded = q.batcher.acquireBuffer()
	}
	start := len(q.encoded)
	q.encoded = api.MustAppend(q.encoded, command)
	q.addProposal(raftlog.Entry{Data: q.encoded[start:]}, command, applied)
}

// AddEntry proposes an entry that is encoded already.
func (q *Queue) AddEntry(entry raftlog.Entry, applied func(storage.Effects)) {
	q.addProposal(entry, nil, applied)
}

// AddHandoffChunk proposes chunk, and does not retain it.
func (q *Queue) AddHandoffChunk(chunk *logpb.HandoffChunk) {
	b := q.batcher
	if b.chunkQueues = slices.DeleteFunc(b.chunkQueues, func(other *Queue) bool { return len(other.unsubmitted) == 0 }); len(b.chunkQueues) == 0 {
		b.chunkBuffer = b.chunkBuffer[:0]
	}
	start := len(b.chunkBuffer)
	b.chunkBuffer = api.MustAppend(b.chunkBuffer, &logpb.Command{Body: &logpb.Command_Handoff{Handoff: chunk}})
	encoded := slices.Clip(b.chunkBuffer[start:])
	if b.chunkQueues = append(b.chunkQueues, q); cap(b.chunkBuffer) > maxChunkBufferBytes {
		b.chunkBuffer, b.chunkQueues = nil, nil
	}
	q.AddEntry(raftlog.Entry{Data: encoded}, nil)
}

func (q *Queue) addProposal(entry raftlog.Entry, command *logpb.Command, applied func(storage.Effects)) {
	q.unsubmitted = append(q.unsubmitted, entry)
	q.proposals = append(q.proposals, pendingProposal{command, applied, q.batcher.loop.Now()})
	q.batcher.window.RecordProposal()
	q.batcher.deferral.recordProposal(q, command)
	q.wake()
}

// ObserveLastApply runs observe before the callback of the latest proposal, which must be unapplied.
func (q *Queue) ObserveLastApply(observe func()) {
	last := &q.proposals[len(q.proposals)-1]
	applied := last.applied
	last.applied = func(effects storage.Effects) {
		if observe(); applied != nil {
			applied(effects)
		}
	}
}

// PopProposal removes the oldest proposal, whose entry is about to be applied. command is nil if
// it must be decoded from that entry. The caller runs applied, if any, afterwards.
func (q *Queue) PopProposal() (command *logpb.Command, applied func(storage.Effects)) {
	first := q.proposals[0]
	// The last one leaves its capacity to the next, which usually finds the queue empty.
	if q.proposals[0] = (pendingProposal{}); len(q.proposals) == 1 && cap(q.proposals) <= maxRetainedCount {
		q.proposals = q.proposals[:0]
	} else {
		q.proposals = q.proposals[1:]
	}
	q.batcher.window.RecordApply(first.time)
	return first.command, first.applied
}

// GetUnappliedCount returns the number of proposals in the queue.
func (q *Queue) GetUnappliedCount() int { return len(q.proposals) }

// GetSubmittedAge returns the age of the oldest unapplied proposal that Raft has received, or 0.
func (q *Queue) GetSubmittedAge() time.Duration {
	if len(q.proposals) == len(q.unsubmitted) {
		return 0
	}
	return q.batcher.loop.Now() - q.proposals[0].time
}

// GetUnsubmittedCount returns the number of proposals that Raft has yet to receive.
func (q *Queue) GetUnsubmittedCount() int { return len(q.unsubmitted) }

// IsBatchDue reports whether to call SubmitBatch. With isUrgent, no proposal waits.
func (q *Queue) IsBatchDue(isUrgent bool) bool {
	return len(q.unsubmitted) > 0 && (isUrgent || !q.deferBatch())
}

// deferBatch reports whether the unsubmitted proposals wait until the previous batch
// is applied, or for outcomeDeferral.
func (q *Queue) deferBatch() bool {
	if q.hasOnlyDeferredOutcomes {
		return true
	}
	delay := q.submitTime + maxBatchDelay - q.batcher.loop.Now()
	isBusy := len(q.proposals) > len(q.unsubmitted) && q.batcher.isBusy()
	if !isBusy || delay <= 0 {
		return false
	}
	if !q.hasBatchTimer {
		q.hasBatchTimer = true
		q.batcher.loop.After(delay, func() {
			q.hasBatchTimer = false
			q.wake()
		})
	}
	return true
}

// ExpediteBatch ends the current batch delay.
func (q *Queue) ExpediteBatch() {
	q.submitTime, q.hasOnlyDeferredOutcomes = q.batcher.loop.Now()-maxBatchDelay, false
	q.wake()
}

// SubmitBatch passes entries to propose, which must copy their data, until the log's
// unappliedBytes would reach maxUnappliedBytes.
//
// Invariant: every entry fits in a peer message, or nothing behind it could commit. The
// limits of package txn keep entries smaller. Should one not be, the batch is dropped with an
// error. The leader must then step down, which its transactions see as a failover.
func (q *Queue) SubmitBatch(unappliedBytes int, propose func([]raftlog.Entry)) error {
	q.hasOnlyDeferredOutcomes = false
	defer q.batcher.deferral.recordBatch(q)
	count := 0
	for ; count < len(q.unsubmitted) && unappliedBytes < maxUnappliedBytes; count++ {
		if len(q.unsubmitted[count].Data) > api.MaxEntryBytes {
			q.unsubmitted = nil
			return errEntryTooLarge
		}
		unappliedBytes += len(q.unsubmitted[count].Data)
	}
	if count == 0 {
		return nil
	}
	propose(q.unsubmitted[:count:count])
	if q.submitTime = q.batcher.loop.Now(); count < len(q.unsubmitted) {
		q.unsubmitted, q.encoded = slices.Clone(q.unsubmitted[count:]), nil
		return nil
	}
	q.batcher.releaseBuffer(q.encoded)
	clear(q.unsubmitted)
	if q.unsubmitted, q.encoded = q.unsubmitted[:0], nil; cap(q.unsubmitted) > maxRetainedCount {
		q.unsubmitted = nil
	}
	return nil
}

// Close removes the proposals from the admission window, without running their callbacks.
func (q *Queue) Close() { q.batcher.window.DiscardProposals(len(q.proposals)) }
