package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// A commit needs the entries in a follower's log, but not their apply, which takes several times as
// long. A follower for whose catch-up the quorum waits therefore only logs those entries, and applies
// them as bulk work. To the rest of the replica they are like committed entries that await their sync.
// See journal/second-crash.md.

const (
	// applyBacklogFactor times a loop's share of Settings.NodeLogBytes bounds its apply backlogs.
	applyBacklogFactor = 4
	// applyStepDivisor divides Settings.BulkBytes into the entries of a step, about a millisecond of payments.
	applyStepDivisor = 4
	// applyPause is how long the steps leave the loop to the appends of a catch-up.
	applyPause = 20 * time.Millisecond
)

// applyBacklog describes the entries above the apply limit of a replica. It is zero without a limit.
//
// Invariant: only entries up to catchUpIndex enlarge it, so it ends under any load.
type applyBacklog struct {
	catchUpIndex uint64
	// byteCount is the replica's share of applyBacklogs.byteCount.
	byteCount int
}

// applyBacklogs holds the replicas of a loop that have an applyBacklog, oldest first.
type applyBacklogs struct {
	replicas        []*replica
	byteCount       int
	isStepScheduled bool
	// pauseEndTime is applyPause after the latest append of a catch-up.
	pauseEndTime time.Duration
}

func (r *replica) hasApplyBacklog() bool { return r.backlog.catchUpIndex != 0 }

// postponeApply precedes the step of an append.
func (r *replica) postponeApply(message *consensus.Message) {
	w := r.worker
	if !message.IsCatchUp() || r.state == nil || r.leader != nil || message.GetTerm() < r.log.Term {
		return
	}
	if r.getNewestDescriptor().CanAcknowledge(func(id uint64) bool { return id != w.nodeID && w.view[id].IsHealthy() && !r.lagging.Contains(id) }) {
		return
	}
	if !r.hasApplyBacklog() {
		r.group.SetApplyLimit(r.log.Commit)
		w.backlogs.replicas = append(w.backlogs.replicas, r)
		w.replicaStore.applyBacklogCount.Add(1)
	}
	r.backlog.catchUpIndex = max(r.backlog.catchUpIndex, message.GetCommitIndex())
	w.backlogs.pauseEndTime = w.loop.Now() + applyPause
}

// loadNewEntries follows their append to the log. Behind a backlog, it instead releases as many
// bytes of that, unless the backlog may grow.
func (r *replica) loadNewEntries(entries []raftlog.Entry) {
	if !r.hasApplyBacklog() {
		r.worker.prefetcher.LoadEntries(r.state, entries, r.leader != nil, &r.entryLoads)
		return
	}
	if len(entries) == 0 {
		return
	}
	w, settings := r.worker, &r.worker.replicaStore.Settings
	previousBytes := r.backlog.byteCount
	r.countBacklogBytes()
	// A checkpoint logs the backlogs again, and the disk has room for only a few of its intervals.
	maxLoopBytes := min(applyBacklogFactor*settings.NodeLogBytes, int(settings.CheckpointBytes)/w.replicaStore.LoopCount)
	isFull := r.backlog.byteCount > settings.ReplicaLogBytes || w.backlogs.byteCount > maxLoopBytes || w.isDiskFull()
	if isFull || entries[0].Index > r.backlog.catchUpIndex {
		r.releaseBacklog(r.backlog.byteCount - previousBytes)
	}
}

func (r *replica) countBacklogBytes() {
	byteCount := r.log.GetBytesAfter(r.group.GetApplyLimit())
	r.worker.backlogs.byteCount += byteCount - r.backlog.byteCount
	r.backlog.byteCount = byteCount
}

// releaseBacklog lets the replica apply at least byteCount more bytes of entries.
func (r *replica) releaseBacklog(byteCount int) {
	entries := r.log.ListAfter(r.group.GetApplyLimit())
	if count := len(raftlog.LimitEntries(entries, byteCount)) + 1; count < len(entries) && entries[count-1].Index < r.log.Commit {
		entries = entries[:count]
		r.group.SetApplyLimit(entries[count-1].Index)
		r.countBacklogBytes()
	} else {
		r.endApplyBacklog()
	}
	r.worker.prefetcher.LoadEntries(r.state, entries, false, &r.entryLoads)
	r.markDirty()
}

// endApplyBacklog removes the apply limit, if any.
func (r *replica) endApplyBacklog() {
	if backlogs := &r.worker.backlogs; r.hasApplyBacklog() {
		backlogs.replicas = slices.DeleteFunc(backlogs.replicas, func(other *replica) bool { return other == r })
		backlogs.byteCount -= r.backlog.byteCount
		r.worker.replicaStore.applyBacklogCount.Add(-1)
		r.backlog = applyBacklog{}
		r.group.SetApplyLimit(0)
		r.markDirty()
	}
}

// canTakeApplyStep reports whether the replica has applied all that it has released.
func (r *replica) canTakeApplyStep() bool {
	return !r.isPaused() && r.getAppliedIndex() >= r.group.GetApplyLimit()
}

// scheduleApplyStep runs at the end of each turn.
func (w *worker) scheduleApplyStep() {
	backlogs := &w.backlogs
	if len(backlogs.replicas) > 0 {
		// The leaders that this loop takes over next bring the calls that have waited for its catch-up.
		w.permits.RecordStall(w.loop.Now())
	}
	if backlogs.isStepScheduled || !slices.ContainsFunc(backlogs.replicas, (*replica).canTakeApplyStep) {
		return
	}
	backlogs.isStepScheduled = true
	if delay := backlogs.pauseEndTime - w.loop.Now(); delay > 0 {
		w.loop.After(delay, func() { backlogs.isStepScheduled = false })
		return
	}
	w.postBulk(func() {
		backlogs.isStepScheduled = false
		if index := slices.IndexFunc(backlogs.replicas, (*replica).canTakeApplyStep); index >= 0 {
			backlogs.replicas[index].releaseBacklog(w.replicaStore.Settings.BulkBytes / applyStepDivisor)
		}
	})
}
