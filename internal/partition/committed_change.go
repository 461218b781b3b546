package partition

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// Raft counts the voters of the applied descriptor. If a leader fails between the commit of a
// change of members and its announcement, the survivors may be a majority of the new voters
// only: a removed replica has deleted itself, and a promoted one is not counted. They then
// take the commit from the directory, which holds only committed descriptors.
//
// Invariant: a term has at most one entry per generation, so both together identify the entry,
// and with it the log before it. An equal descriptor alone may be that of an overwritten entry.

// findCommittedChange returns the index of a change of members that is above the commit index,
// although the directory shows it as committed, or 0.
func (r *replica) findCommittedChange() (index uint64) {
	newest := r.getNewestDescriptor()
	if r.isPaused() || newest.ChangeGeneration <= r.descriptor.Generation || newest.GetResumptionCount() != r.descriptor.GetResumptionCount() {
		return 0
	}
	for _, entry := range r.log.ListAfter(r.getAppliedIndex()) {
		if !raftlog.IsConfiguration(entry) || entry.GetTerm() != newest.ChangeTerm || entry.GetIndex() <= r.log.Commit {
			continue
		}
		if decoded, _ := decodeEntry(entry); decoded.Partition.Generation == newest.ChangeGeneration {
			return entry.GetIndex()
		}
	}
	return 0
}

// commitKnownChange raises the commit index of a replica without a leader to findCommittedChange.
// Raft has no call for that, so it is shown a heartbeat of the current term.
func (r *replica) commitKnownChange() {
	// Raft may have replaced entries that r.log still has.
	r.processReady()
	if index := r.findCommittedChange(); index != 0 && r.leader == nil && !r.hasHealthyLeader() {
		r.step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(r.log.Term), Commit: new(index)})
		r.processReady()
	}
}

// isBlockedByCommittedChange reports whether a new leader must step down for commitKnownChange,
// because the voters that have elected it do not commit its first entry.
func (l *leader) isBlockedByCommittedChange() bool {
	return l.manager == nil && l.worker.loop.Now() >= l.consumptionTime+maxTermDelay && l.replica.findCommittedChange() != 0
}
