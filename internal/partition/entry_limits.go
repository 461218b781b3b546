package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// maxUnappliedBytes is the size of a leader's unapplied entries at which further
// proposals wait. It bounds one record of the node's log, and the entries of one turn.
const maxUnappliedBytes = 32 << 20

// deferOutput reports whether a follower has read a step's bytes in this turn. It then
// continues in the next one. A replica also waits for the rows of its latest entries.
func (r *replica) deferOutput(meter storage.Meter) bool {
	if r.leader == nil && !r.isOutputDeferred && meter.GetBytes() >= r.worker.resources.Settings.StepBytes {
		r.isOutputDeferred = true
		r.worker.loop.Post(func() {
			r.isOutputDeferred = false
			r.markDirty()
		})
	}
	return r.isOutputDeferred || r.prefetchCount > 0
}

// submitBatch passes proposals to Raft, up to maxUnappliedBytes.
//
// Invariant: every entry fits in a peer message, or nothing behind it could commit. The
// limits of package txn keep entries smaller. Should one not be, the leader steps down
// without logging it, which its transactions see as a failover.
func (l *leader) submitBatch() {
	count := 0
	for byteCount := l.replica.log.GetBytesAfter(l.replica.getAppliedIndex()); count < len(l.unsubmitted) && byteCount < maxUnappliedBytes; count++ {
		if len(l.unsubmitted[count].Data) > api.MaxEntryBytes {
			l.unsubmitted = nil
			l.forceElection()
			return
		}
		byteCount += len(l.unsubmitted[count].Data)
	}
	if count == 0 {
		return
	}
	l.replica.group.ProposeBatch(l.unsubmitted[:count:count])
	if l.submitTime = l.worker.loop.Now(); count < len(l.unsubmitted) {
		l.unsubmitted, l.encoded = slices.Clone(l.unsubmitted[count:]), nil
		return
	}
	l.worker.releaseBuffer(l.encoded)
	l.unsubmitted, l.encoded = nil, nil
}

// eraseUnsendableEntries repairs the log of a leader of format version 1 that has proposed
// an entry above the transport's limit. No other replica has that entry or a later one,
// so they are uncommitted, and become empty entries. Their positions remain, since a
// restarted voter may refuse its vote to a shorter log.
func (r *replica) eraseUnsendableEntries() {
	entries := r.log.ListAfter(r.log.Commit)
	first := slices.IndexFunc(entries, func(entry *raftlog.Entry) bool { return len(entry.Data) > api.MaxPeerMessageBytes })
	isConfiguration := func(entry *raftlog.Entry) bool { return raftlog.IsConfiguration(entry) }
	// A sole voter commits without sending.
	if first < 0 || len(r.descriptor.Voters) == 1 || len(r.descriptor.Voters) == 2 && slices.ContainsFunc(entries[:first], isConfiguration) {
		return
	}
	var erased []*raftlog.Entry
	for _, entry := range entries[first:] {
		erased = append(erased, &raftlog.Entry{Index: entry.Index, Term: entry.Term})
	}
	r.log.AppendEntries(erased)
	r.writeRecord(erased)
}
