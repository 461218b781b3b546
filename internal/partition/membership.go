package partition

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/partition/consensus"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// canChangeMembership reports whether no other change of the descriptor or the
// leader is under way. Each entry carries a whole descriptor, so they must not overlap.
func (l *leader) canChangeMembership() bool {
	return l.isServing() && !l.isChangingMembership && l.split == nil && !l.switcher.hasStartedHandoff()
}

// reconcileMembership takes the next step toward healthy voters and a completed
// move, and reports whether to check again.
func (l *leader) reconcileMembership() (isBusy bool) {
	if !l.canChangeMembership() {
		return true
	}
	w, partition := l.worker, l.replica.descriptor
	isLeaving := func(id uint64) bool { return id == partition.Leaving }
	l.updateLaggingVoters()
	for _, id := range partition.Learners {
		if l.promoteIfReady(id) {
			return true
		}
		isBusy = isBusy || l.isPromotable(id)
	}
	isBusy = l.requestLivenessReports() || isBusy
	// Removing the source ends the move even if another replica is lost too, so that the next move can begin.
	if slices.Contains(partition.Learners, partition.Leaving) && l.isUnusableLearner(partition.Leaving) {
		l.proposeMembership(changeRemove, partition.Leaving, 0, nil)
		return true
	}
	// A move is complete when the replicas that stay are all healthy voters that have caught up.
	staying := slices.DeleteFunc(partition.ListReplicas(), isLeaving)
	isAwaited := func(id uint64) bool {
		return !partition.HasVoter(id) || l.replica.isLagging(id) || !w.view[id].IsHealthy() || id != w.nodeID && (!l.hasCaughtUp(id) || l.getFollower(id).HasLostData())
	}
	if partition.Leaving == 0 || slices.ContainsFunc(staying, isAwaited) {
		return isBusy
	}
	l.dropLeavingReplica()
	return true
}

// isUnusableLearner reports whether learnerID is dead, or cannot become a voter before its disk has space.
func (l *leader) isUnusableLearner(learnerID uint64) bool {
	peer := l.worker.view[learnerID]
	return peer.IsDead || peer.IsDiskExhausted() || peer.IsDiskFull() && (!l.isPromotable(learnerID) || l.getFollower(learnerID).HasLostData())
}

// dropLeavingReplica takes the next step toward the removal of the source of a move.
func (l *leader) dropLeavingReplica() {
	switch sourceID := l.replica.descriptor.Leaving; {
	case sourceID == l.worker.nodeID:
		l.switcher.switchToOtherVoter()
	case l.replica.descriptor.IsJoint():
		l.proposeMembership(changeAddLearner, sourceID, sourceID, nil)
	default:
		l.proposeMembership(changeRemove, sourceID, 0, nil)
	}
}

// isPromotable accepts the demoted source of a move only as the third voter, without which the
// partition would tolerate no failure.
func (l *leader) isPromotable(learnerID uint64) bool {
	partition, peer := l.replica.descriptor, l.worker.view[learnerID]
	isNeeded := learnerID != partition.Leaving || len(partition.Voters) == 2 && partition.HasDemoted(learnerID)
	return isNeeded && peer.IsHealthy() && !peer.IsDiskExhausted()
}

// promoteIfReady makes a learner a voter if that adds to the partition's availability. A
// marked voter would use up the partition's tolerance for the loss of one disk.
func (l *leader) promoteIfReady(learnerID uint64) (isProposed bool) {
	f, hasCaughtUp := l.getFollower(learnerID), l.hasCaughtUp(learnerID)
	if !hasCaughtUp && !l.canPromoteEarly(learnerID) || f.HasLostData() || !l.isPromotable(learnerID) {
		return false
	}
	// A former voter has applied the entry that added it.
	if f.GetAppliedIndex() < l.replica.mark.additionIndex && !l.replica.descriptor.HasDemoted(learnerID) {
		f.RequestHeartbeat()
		return false
	}
	l.worker.metrics.Increment(metrics.LearnersPromoted)
	l.proposeMembership(changePromote, learnerID, l.replica.descriptor.Leaving, nil)
	if !hasCaughtUp {
		l.addLaggingVoter(learnerID)
	}
	return true
}

type changeKind int

const (
	changePromote changeKind = iota
	// changeAddLearner also demotes a voter.
	changeAddLearner
	changeRemove
	changeSetLeaving
)

// proposeMembership logs a change of one member, and answers c, if any, after it.
func (l *leader) proposeMembership(kind changeKind, nodeID, leaving uint64, c *call) {
	next := proto.CloneOf(l.replica.descriptor)
	next.Generation++
	next.Leaving, next.ChangeGeneration, next.ChangeTerm = leaving, next.Generation, l.replica.log.Term
	if kind != changeSetLeaving {
		isChanged := func(id uint64) bool { return id == nodeID }
		next.Voters, next.Learners = slices.DeleteFunc(next.Voters, isChanged), slices.DeleteFunc(next.Learners, isChanged)
		next.Demoted = slices.DeleteFunc(next.Demoted, isChanged)
	}
	switch kind {
	case changePromote:
		next.Voters = append(next.Voters, nodeID)
		slices.Sort(next.Voters)
	case changeAddLearner:
		next.Learners = append(next.Learners, nodeID)
		slices.Sort(next.Learners)
		if l.replica.descriptor.HasVoter(nodeID) {
			next.Demoted = append(next.Demoted, nodeID)
		}
	}
	if l.replica.descriptor.IsJoint() {
		next.Incoming = 0
	} else if kind == changePromote && l.needsJointQuorum(nodeID) {
		next.Incoming = nodeID
	}
	l.isChangingMembership, l.announcesCommit = true, true
	l.excludedID = l.replica.findDepartingVoter(next)
	l.proposeEntry(consensus.NewChangeEntry(l.replica.descriptor, next, nodeID), proposal{applied: func(storage.Effects) {
		l.isChangingMembership = false
		if c != nil {
			l.respondWithRoute(c)
		}
	}})
}

// findDepartingVoter returns the voter that the first of the unapplied descriptors
// drops, if that leaves only two, or 0.
func (r *replica) findDepartingVoter(pending ...*api.Descriptor) uint64 {
	if len(pending) == 0 || len(pending[0].Voters) != 2 {
		return 0
	}
	for _, id := range r.descriptor.Voters {
		if !pending[0].HasVoter(id) {
			return id
		}
	}
	return 0
}

func (r *replica) applyMembershipChange(change *consensus.Change) {
	r.group.ApplyChange(change)
	// Without the commit index in the log, a restart would wait for a voter that this
	// change has excluded.
	r.writeRecord(nil)
	r.setDescriptor(r.state.State.Partition)
	if r.leader == nil {
		return
	}
	r.leader.excludedID = r.findDepartingVoter(r.listPendingDescriptors()...)
	// An earlier leader may have proposed the removal.
	if removedID := change.GetRemovedID(); removedID != 0 {
		r.leader.dropFollower(removedID)
		r.send(removedID, env.ClassData, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_Partition{Partition: r.descriptor}})
	}
}

// setDescriptor adopts the applied descriptor. children are those of a split.
func (r *replica) setDescriptor(partition *api.Descriptor, children ...*api.Descriptor) {
	if len(partition.ListReplicas()) > len(r.descriptor.ListReplicas()) {
		r.mark.additionIndex = r.getAppliedIndex()
	}
	r.descriptor = partition
	r.worker.replicaStore.updateClaims(append(children, partition)...)
	r.pruneProgress()
	r.removeIfExcluded(partition)
	r.scheduleElection()
}

// handleMoveReplica adds a replica if the move has no source.
func (l *leader) handleMoveReplica(c *call, move *api.MoveReplica) {
	partition, from, to := l.replica.descriptor, move.FromNodeId, move.ToNodeId
	switch {
	case from == to:
		refuseCall(c, "the source and destination of the move are both node %d", from)
	case partition.HasReplica(to) && (partition.Leaving == from || !partition.HasReplica(from)):
		l.respondWithRoute(c)
	case from == 0 && len(partition.ListReplicas()) >= api.ReplicaCount:
		refuseCall(c, "partition %d already has %d replicas", l.replica.id, len(partition.ListReplicas()))
	case from != 0 && !partition.HasReplica(from):
		refuseCall(c, "node %d has no replica of partition %d", from, l.replica.id)
	case partition.HasVoter(from) && len(slices.DeleteFunc(partition.ListReplicas(), func(id uint64) bool { return id == partition.Leaving })) < api.ReplicaCount:
		refuseCall(c, "partition %d moves a voter only once it has %d replicas; add nodes first", l.replica.id, api.ReplicaCount)
	case !l.canChangeMembership() || partition.IsJoint():
		refuseCall(c, "partition %d is changing its leader, range or replicas", l.replica.id)
	case partition.Leaving == to:
		// This reverses a move, or lets another replica leave in its place.
		l.proposeMembership(changeSetLeaving, from, from, c)
	case partition.Leaving != 0:
		refuseCall(c, "partition %d is already moving its replica from node %d", l.replica.id, partition.Leaving)
	case partition.HasReplica(to):
		refuseCall(c, "node %d already has a replica of partition %d", to, l.replica.id)
	case l.worker.directory.GetNode(to) == nil:
		refuseCall(c, "node %d is not a member of the cluster", to)
	case !l.replica.canAddReplica(to):
		refuseCall(c, "node %d is the only voter of partition %d: restart it with a --join that lists %s", l.worker.nodeID, l.replica.id, l.worker.directory.GetNode(to).GetAddress())
	default:
		l.proposeMembership(changeAddLearner, to, from, c)
	}
}
