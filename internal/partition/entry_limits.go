package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/storage"
)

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
	return r.isOutputDeferred || r.entryLoads.IsLoading()
}

// eraseUnsendableEntries repairs the log of a leader of format version 1 that has proposed
// an entry above the transport's limit. No other replica has that entry or a later one,
// so they are uncommitted, and become empty entries. Their positions remain, since a
// restarted voter may refuse its vote to a shorter log.
func (r *replica) eraseUnsendableEntries() {
	entries := r.log.ListAfter(r.log.Commit)
	first := slices.IndexFunc(entries, func(entry raftlog.Entry) bool { return len(entry.Data) > api.MaxPeerMessageBytes })
	isConfiguration := func(entry raftlog.Entry) bool { return entry.IsConfiguration }
	// A sole voter commits without sending.
	if first < 0 || len(r.descriptor.Voters) == 1 || len(r.descriptor.Voters) == 2 && slices.ContainsFunc(entries[:first], isConfiguration) {
		return
	}
	var erased []raftlog.Entry
	for _, entry := range entries[first:] {
		erased = append(erased, raftlog.Entry{Index: entry.Index, Term: entry.Term})
	}
	r.log.AppendEntries(erased)
	r.log.WriteRecord(erased)
}
