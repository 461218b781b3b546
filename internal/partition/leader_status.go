package partition

import (
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/replication"
)

// initialTerm is the term of a partition that has never had a leader.
const initialTerm = 1

// recordTakeover must be called while the term's first entry is the last applied one.
func (l *leader) recordTakeover(hasHandoff bool) {
	switch {
	case l.replica.log.GetTerm(l.replica.getAppliedIndex()-1) == initialTerm:
		l.takeoverKind = api.TakeoverKind_TAKEOVER_KIND_FIRST
	case hasHandoff:
		l.takeoverKind = api.TakeoverKind_TAKEOVER_KIND_PLANNED
		l.worker.metrics.Increment(metrics.TakeoversPlanned)
	default:
		l.takeoverKind = api.TakeoverKind_TAKEOVER_KIND_UNPLANNED
		l.worker.metrics.Increment(metrics.TakeoversUnplanned)
	}
}

// acknowledgementTimeout is how long a follower may acknowledge none of the entries that it lacks, before
// the status counts it as absent.
const acknowledgementTimeout = 3 * time.Second

// canAcknowledgeNextEntry reports whether a new entry would get the acknowledgement of f without a recovery or a catch-up.
// A recovery that began before this term sends the leader no probe, but has acknowledged nothing in the term.
func (l *leader) canAcknowledgeNextEntry(f *replication.Follower) bool {
	log := l.replica.log
	isCatchingUp := f.GetMatchIndex() < log.Commit && f.IsFarBehind(log)
	isStalled := f.GetStalledTickCount() > int(acknowledgementTimeout/tickInterval)
	return !f.IsRecovering() && !isCatchingUp && !isStalled
}

// describeCommitBlocker returns why no entry can commit, or "". A stalled or recovering voter still
// answers pings, but acknowledges nothing.
func (l *leader) describeCommitBlocker() string {
	replicaIDs := l.replica.descriptor.ListReplicas()
	absentIDs := slices.DeleteFunc(slices.Clone(replicaIDs), func(id uint64) bool {
		dropsEntries := l.worker.view[id].IsDiskExhausted() && !l.replica.descriptor.HasVoter(id)
		return l.worker.view[id].IsHealthy() && !dropsEntries && id != l.excludedID && (id == l.worker.nodeID || l.canAcknowledgeNextEntry(l.getFollower(id)))
	})
	if l.replica.descriptor.CanAcknowledge(func(id uint64) bool { return !slices.Contains(absentIDs, id) }) {
		return ""
	}
	slices.Sort(absentIDs)
	return fmt.Sprintf("node %d cannot commit: of replicas %v, %v are unreachable, stalled, out of disk space, recovering or leaving", l.worker.nodeID, replicaIDs, absentIDs)
}

// describeWriteRefusal returns why a serving leader refuses writes, or "".
func (l *leader) describeWriteRefusal() string {
	if l.replica.state.State.Restore.GetIsFenced() {
		return `refuses reads and writes until its restore is complete; see "handoffdb backup status"`
	}
	if learnerIDs := l.listAwaitedLearners(); len(learnerIDs) > 0 {
		return fmt.Sprintf("accepts no commit until it has enough copies again: nodes %v are receiving one", learnerIDs)
	}
	if shortage := l.GetDiskShortage(); shortage.State != api.DiskState_DISK_STATE_NORMAL && !shortage.IsTemporary && l.replica.id != api.MetadataPartitionID {
		return fmt.Sprintf("accepts only reads and deletes: node %d has too little disk space", shortage.NodeID)
	}
	return ""
}
