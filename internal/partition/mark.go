package partition

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A replica is marked while it may lack entries that it has acknowledged: from its
// creation without state, or from the detection of an old or copied disk, until it has applied
// the floor of its recovery. A marked log proves nothing to another replica's recovery,
// which ends only if api.FindLostVoters finds none. See journal/marked-replicas.md.
//
// Invariant: the mark is part of each record of the node's log. It is durable before
// the first snapshot is, and in a child's record before the parent's is cleared.

// blockadeTimeout is how long a probe's report of lost voters holds. It spans several
// rounds of probes.
const blockadeTimeout = 2 * time.Second

// markState is the part of the mark that is not durable.
type markState struct {
	// isClearing is set until the record that clears the mark is durable.
	isClearing bool
	// childCount is the number of marked children whose records are not durable yet.
	childCount int
	// saveTickCount is the number of ticks until log.progress is saved, or 0 if a record has it.
	saveTickCount int
	// additionIndex is at or above the last entry that added a replica. A learner's report
	// of a lower applied index may come from an earlier replica on its node.
	additionIndex uint64
	// reportedVoters are the lost voters that another replica's recovery has reported.
	reportedVoters      []uint64
	reportedDescription string
	reportDeadline      time.Duration
	// comparedLeader is the last one that passed checkRaftHistory. omitsHistory is set if its last message had none.
	comparedLeader termLeader
	omitsHistory   bool
}

func (r *replica) isMarked() bool { return r.log.HasLostData || r.mark.isClearing }

// setMark sets a mark that no confirmation of a copy clears, or clears any mark.
func (r *replica) setMark(isMarked bool) {
	r.log.HasLostData, r.log.IsUnconfirmedCopy = isMarked, false
	r.worker.replicaStore.intactRanges.setReplica(r.id, !isMarked)
}

func (r *replica) writeMark(isMarked bool) {
	r.setMark(isMarked)
	r.writeRecord(nil)
}

// clearMarkIfCurrent compares the applied position with the floor, and not the log's end,
// so that every child of an earlier run has inherited the mark by then. It also clears hasDroppedTail.
func (r *replica) clearMarkIfCurrent() {
	if !r.log.HasLostData && !r.log.HasDroppedTail || r.state == nil || r.mark.childCount > 0 {
		return
	}
	if r.isBelowFloor(&api.LogPosition{Term: r.state.State.AppliedTerm, Index: r.getAppliedIndex()}) {
		return
	}
	r.mark.isClearing, r.log.HasDroppedTail = r.log.HasLostData, false
	r.writeMark(false)
	r.log.CallAfterSync(func() { r.mark.isClearing = false })
}

// retainMarkForChild keeps the mark until the child's worker calls the result.
func (r *replica) retainMarkForChild() (release func()) {
	r.mark.childCount++
	return func() {
		r.worker.loop.Post(func() {
			r.mark.childCount--
			r.markDirty()
		})
	}
}

// markUnloggedChildren passes marks on to the replicas that the engine has and the log
// does not. A crash leaves a child in that state, and its parent precedes it.
func (s *ReplicaStore) markUnloggedChildren(isLogged map[uint64]bool) {
	var previous *replica
	s.claims.byStart.Ascend(func(partition *api.Descriptor) bool {
		r := s.getWorker(partition.Id).replicasByID[partition.Id]
		if !isLogged[r.id] && previous != nil && previous.log.HasLostData && slices.Equal(previous.descriptor.End, partition.Start) {
			r.writeMark(true)
		}
		previous = r
		return true
	})
}

func (r *replica) recordLostVoters(voterIDs []uint64, description string) {
	r.mark.reportedDescription = description
	r.mark.reportedVoters, r.mark.reportDeadline = voterIDs, r.worker.loop.Now()+blockadeTimeout
	if r.leader != nil {
		r.leader.redirectCalls()
	}
}

// observeRaftSender withdraws a report of lost voters once one of them is unmarked.
func (r *replica) observeRaftSender(nodeID uint64, isMarked bool) {
	if !isMarked && slices.Contains(r.mark.reportedVoters, nodeID) {
		r.mark.reportedVoters = nil
	}
}

// listLostVoters returns the marked voters that keep the partition from serving, or nil.
func (r *replica) listLostVoters() []uint64 {
	switch {
	case !r.group.IsStarted():
		return r.recovery.lostVoters
	case r.mark.reportedVoters != nil && r.worker.loop.Now() < r.mark.reportDeadline:
		return r.mark.reportedVoters
	}
	return nil
}

// describeLoss returns why listLostVoters keeps the partition from serving, or "".
func (r *replica) describeLoss() string {
	voterIDs := r.listLostVoters()
	if voterIDs == nil {
		return ""
	}
	if r.hasDiverged() {
		return fmt.Sprintf("some of nodes %v have lost their data and served from old disks, so the replicas hold different commits: run \"handoffdb partition recover\"", voterIDs)
	}
	if r.group.IsStarted() {
		// A build of format version 3 sends no description.
		return cmp.Or(r.mark.reportedDescription, describeLostVoters(voterIDs, nil))
	}
	return describeLostVoters(voterIDs, r.listKnownLogs())
}

// describeLostVoters names the cause that logs show for voterIDs, and the remedies.
func describeLostVoters(voterIDs []uint64, logs map[uint64]*api.RecoveryReply) string {
	const remedy = `put their disks back, or run "handoffdb partition recover"`
	var markedIDs, copiedIDs, truncatedIDs []uint64
	for _, id := range voterIDs {
		if logs[id].GetHasDroppedTail() && !logs[id].GetMarked() {
			truncatedIDs = append(truncatedIDs, id)
		} else if markedIDs = append(markedIDs, id); logs[id].GetIsUnconfirmedCopy() {
			copiedIDs = append(copiedIDs, id)
		}
	}
	consequence := "so acknowledged commits may be missing"
	if truncatedIDs != nil {
		consequence = fmt.Sprintf("and nodes %v the last write of their logs, %s", truncatedIDs, consequence)
	}
	if copiedIDs != nil {
		return fmt.Sprintf(`nodes %v may have lost their data, %s: nodes %v run on copied data directories. `+
			`If a node's copy was made after its last stop, run "handoffdb node confirm-copy" there and restart it. Otherwise %s`,
			markedIDs, consequence, copiedIDs, remedy)
	}
	return fmt.Sprintf("nodes %v have lost their data, %s: %s", markedIDs, consequence, remedy)
}
