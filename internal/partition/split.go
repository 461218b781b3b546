package partition

import (
	"bytes"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

const (
	// A split parks new prepares for a time within these bounds, and then executes them for holdPause,
	// because a parked prepare may be what a prepared transaction is waiting for.
	minHoldDuration, maxHoldDuration = 50 * time.Millisecond, 400 * time.Millisecond
	holdPause                        = 200 * time.Millisecond
	// splitTimeout is how long a split waits for prepared and provisional state.
	splitTimeout = 5 * time.Second
)

// pendingSplit is a split at the leader.
type pendingSplit struct {
	split     *api.Split
	call      *call
	startTime time.Duration
	// holdEndTime is that of the latest hold, or 0 before the first.
	holdEndTime       time.Duration
	isHoldingPrepares bool
	isProposed        bool
	// restoreGeneration is that of the request.
	restoreGeneration uint64
}

func (l *leader) handleSplit(c *call, split *api.Split) {
	partition := l.replica.descriptor
	switch {
	case bytes.Equal(split.Key, partition.End):
		l.respondWithRoute(c)
	case !partition.ContainsKey(split.Key) || bytes.Equal(split.Key, partition.Start) || l.replica.id == api.MetadataPartitionID:
		refuseCall(c, "key %q is not inside partition %d", split.Key, l.replica.id)
	case split.ChildId == 0 || l.worker.directory.GetRoute(split.ChildId) != nil:
		refuseCall(c, "partition ID %d is not available", split.ChildId)
	case l.split != nil && bytes.Equal(l.split.split.Key, split.Key):
		l.split.call.Respond(nil)
		l.split.call = c
	case l.isChangingMembership && l.worker.loop.Now() < c.arrivalTime+parkTimeout:
		// A promotion or a demotion takes one replication round.
		l.worker.loop.After(tickInterval, func() {
			if l.replica.leader == l && !c.isAnswered {
				l.handleSplit(c, split)
			}
		})
	case !l.canChangeMembership() || l.switcher.IsActive():
		refuseCall(c, "partition %d is changing its leader, range or replicas", l.replica.id)
	default:
		l.split = &pendingSplit{split: split, call: c, startTime: l.worker.loop.Now(), restoreGeneration: c.request.RestoreGeneration}
		l.replica.markDirty()
	}
}

// advanceSplit logs the split once nothing is prepared. Open transactions reach
// both halves as a handoff, which the split entry consumes.
func (l *leader) advanceSplit() {
	pending := l.split
	if l.isFrozen() {
		return
	}
	if generation := pending.restoreGeneration; generation != 0 && !l.manager.IsRestoreLockedBy(generation) {
		refuseCall(pending.call, "run %d of the restore does not own the fence of partition %d", generation, l.replica.id)
		l.endSplit()
		return
	}
	if !l.switcher.IsActive() && !l.manager.IsTooLargeToSplit() && l.manager.GetUncopiedBytes() > l.worker.resources.Settings.BulkBytes {
		l.switcher.StartSplitCopy()
		pending.isHoldingPrepares = false
		l.replica.dispatchParked()
		return
	}
	if l.switcher.IsCopyPending() {
		pending.startTime = l.worker.loop.Now()
		return
	}
	if l.manager.CanSplit() {
		l.proposeSplit()
		return
	}
	elapsed := l.worker.loop.Now() - pending.startTime
	if elapsed > splitTimeout {
		refuseCall(pending.call, "partition %d has had prepared or large transactions for %s", l.replica.id, splitTimeout)
		l.endSplit()
		return
	}
	switch now, hasIntents := l.worker.loop.Now(), len(l.replica.state.State.Owners) > 0; {
	case pending.isHoldingPrepares && (now >= pending.holdEndTime || hasIntents):
		pending.isHoldingPrepares = false
		l.replica.dispatchParked()
	case !pending.isHoldingPrepares && !hasIntents && (pending.holdEndTime == 0 || now >= pending.holdEndTime+holdPause):
		duration := l.getHoldDuration()
		pending.isHoldingPrepares, pending.holdEndTime = true, now+duration
		l.worker.loop.After(duration, l.replica.markDirty)
	}
}

// getHoldDuration covers the time for which transactions now stay prepared, which an overload or a distant
// participant lengthens. No hold outlasts an older one, so that gets the minimum.
func (l *leader) getHoldDuration() time.Duration {
	const safetyFactor = 3
	var maxAge time.Duration
	for prepared := range l.replica.state.Prepared.All() {
		maxAge = max(maxAge, l.worker.loop.Now()-prepared.Time)
	}
	if maxAge > maxHoldDuration {
		return minHoldDuration
	}
	return min(max(safetyFactor*maxAge, minHoldDuration), maxHoldDuration)
}

func (l *leader) proposeSplit() {
	l.switcher.EndSwitch()
	l.split.isProposed, l.announcesCommit, l.consumptionTime = true, true, l.worker.loop.Now()
	l.switcher.SealForSplit()
	var handoff [][]byte
	l.proposals.ObserveLastApply(func() { handoff = l.replica.state.Handoff.GetSealedChunks() })
	l.Propose(&logpb.Command{Body: &logpb.Command_Split{Split: l.split.split}}, func(storage.Effects) {
		l.split = nil
		l.closeManager()
		l.startManager(handoff)
	})
}

// CancelSplit implements handoff.Source.
func (l *leader) CancelSplit() {
	if l.split != nil && !l.split.isProposed {
		refuseCall(l.split.call, "partition %d is changing its leader, or cannot commit", l.replica.id)
		l.endSplit()
	}
}

// endSplit ends a split that is not proposed. The parked calls continue in a later callback,
// since one of them could start another split or a switch.
func (l *leader) endSplit() {
	l.split = nil
	l.switcher.CancelHandoff()
	l.worker.loop.Post(l.replica.dispatchParked)
}

// forwardRollbackToChildren releases the part of a context that a split has moved. The
// client learns of the split only with its next statement or renewal.
//
// Invariant: a leader forwards at most one rollback per context, however many copies arrive.
func (l *leader) forwardRollbackToChildren(request *api.Request) {
	if finish := request.GetFinish(); finish != nil && !finish.Outcome.IsCommitted() && l.manager.ClaimInheritedContext(api.TransactionID(finish.TransactionId)) {
		for _, childID := range l.replica.recentChildIDs {
			l.caller.CallPartition(childID, &api.Request{Body: request.Body}, nil)
		}
	}
}

// applySplit starts the child's replica on its own worker.
func (r *replica) applySplit(child *api.Descriptor, index uint64) {
	w := r.worker
	w.metrics.Increment(metrics.Splits)
	// A snapshot in transit would replace the range from before the split, and so
	// delete the child's rows.
	r.incoming.CancelTransfer()
	// After a crash, the child's records are usable only if replay reaches the
	// split, so its commit index must precede them in the log.
	r.log.WriteRecord(nil)
	w.logs.SubmitRecords()
	r.setDescriptor(r.state.State.Partition, child)
	r.recentChildIDs = append(r.recentChildIDs, child.Id)
	w.loop.After(api.IdleTimeout, func() { r.recentChildIDs = r.recentChildIDs[1:] })

	// An earlier run of this node can have had the child only if the split is old.
	isNew, wasLeader := r.rejoin.IsNewEntry(index), r.leader != nil
	childLog, releaseParent := &raftlog.Log{}, func() {}
	if !isNew && (r.log.HasLostData || r.log.HasDroppedTail) {
		childLog.HasLostData, childLog.HasDroppedTail = r.log.HasLostData, r.log.HasDroppedTail
		releaseParent = r.rejoin.RetainLostDataForChild(r.markDirty)
	}
	childWorker, abandonedIDs := w.replicaStore.getWorker(child.Id), r.rejoin.ListAbandonedNodes()
	handoff, adoptStandby := r.state.Handoff.TakeChildChunks(), r.adoptSplitStandby()
	childWorker.loop.Post(func() {
		empty := childWorker.replicasByID[child.Id]
		hasRecovered := empty != nil && empty.group.IsStarted()
		childLog.HasLostData = childLog.HasLostData || (hasRecovered || !isNew) && childWorker.hasEmptyReplicaLostData(child.Id)
		added := childWorker.addStoredReplica(child, childLog)
		added.state.Handoff.InheritChunks(handoff)
		adoptStandby(added)
		if hasRecovered {
			added.continueFrom(empty, isNew)
			added.log.CallAfterSync(releaseParent)
			added.checkDirectory()
			return
		}
		if !isNew || added.mayBeSuperseded() {
			added.log.WriteReset()
			added.log.CallAfterSync(releaseParent)
			added.rejoin.AbandonNodes(abandonedIDs)
			added.startRecovery()
			return
		}
		// The other replicas wait for the parent's leader, which campaigns at once.
		if !wasLeader {
			added.election.RankLast()
		}
		added.startRaft()
		if wasLeader {
			added.election.RankFirst()
			added.campaign()
		}
		added.checkDirectory()
	})
}

// mayBeSuperseded reports whether the new child of a split must recover: an operator has resumed
// its partition since, or an empty replica on this node may have voted before its removal.
func (r *replica) mayBeSuperseded() bool {
	newest := r.getNewestDescriptor()
	return newest != r.descriptor &&
		(newest.GetUnsafeRecoveryCount() > r.descriptor.GetUnsafeRecoveryCount() || storage.HasTombstone(r.worker.replicaStore.Engine, r.id))
}
