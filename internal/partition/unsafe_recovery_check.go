package partition

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// An unsafe recovery discards all other replicas, and its request may be arbitrarily old. The
// source therefore asks their nodes itself, and acts in the turn of the last answer.

// unsafeRecoveryCheckTimeout bounds the wait for the answers, and so their age.
const unsafeRecoveryCheckTimeout = 3 * time.Second

// unsafeRecoveryCheck is a request that awaits those answers, on the worker of its source.
type unsafeRecoveryCheck struct {
	request  *api.ResumePartition
	nonce    uint64
	deadline time.Duration
	pending  []queriedReplica
	// logs holds, by node ID, the answers of the replicas of request.Partition.
	logs map[uint64]*api.RecoveryReply
	done func(error)
}

type queriedReplica struct {
	partition *api.Descriptor
	nodeID    uint64
}

// startUnsafeRecoveryCheck calls done with nil if the premise of request holds at that moment.
func (w *worker) startUnsafeRecoveryCheck(request *api.ResumePartition, done func(error)) {
	if err := w.checkSource(request); err != nil {
		done(err)
		return
	}
	check := &unsafeRecoveryCheck{
		request: request, nonce: w.runtime.GetRandom(), deadline: w.loop.Now() + unsafeRecoveryCheckTimeout,
		logs: map[uint64]*api.RecoveryReply{}, done: done,
	}
	for _, partition := range request.ListDescriptors() {
		for _, nodeID := range w.listAffectedNodes(partition) {
			if nodeID == w.nodeID || !slices.Contains(request.LostNodeIds, nodeID) {
				check.pending = append(check.pending, queriedReplica{partition, nodeID})
			}
		}
	}
	w.unsafeRecoveryChecks[check.nonce] = check
	w.sendUnsafeRecoveryQueries(check)
}

// listAffectedNodes returns all nodes for a new partition, since any may know the lost one.
func (w *worker) listAffectedNodes(partition *api.Descriptor) []uint64 {
	known := w.directory.GetRoute(partition.Id).GetPartition()
	nodeIDs := slices.Concat(known.ListReplicas(), partition.ListReplicas(), []uint64{w.nodeID})
	if known == nil {
		for _, node := range w.directory.ListNodes() {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

func (w *worker) sendUnsafeRecoveryQueries(check *unsafeRecoveryCheck) {
	if w.unsafeRecoveryChecks[check.nonce] == nil {
		return
	}
	if w.loop.Now() >= check.deadline {
		w.endUnsafeRecoveryCheck(check, fmt.Errorf("node %d has not answered node %d within %v", check.pending[0].nodeID, w.nodeID, unsafeRecoveryCheckTimeout))
		return
	}
	for _, queried := range check.pending {
		query := &peerpb.UnsafeRecoveryQuery{Nonce: check.nonce, RunId: check.request.RunId, Partition: queried.partition, CallerPartitionId: check.request.GetSourceID()}
		w.sendToPeer(queried.nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: queried.partition.Id, Body: &peerpb.PeerMessage_UnsafeRecoveryQuery{UnsafeRecoveryQuery: query}})
	}
	w.loop.After(tickInterval, func() { w.sendUnsafeRecoveryQueries(check) })
}

func (w *worker) endUnsafeRecoveryCheck(check *unsafeRecoveryCheck, err error) {
	delete(w.unsafeRecoveryChecks, check.nonce)
	check.done(err)
}

func (w *worker) handleUnsafeRecoveryQuery(fromNodeID uint64, query *peerpb.UnsafeRecoveryQuery) {
	id := query.GetPartition().GetId()
	reply, r := &peerpb.UnsafeRecoveryReply{Nonce: query.Nonce, PartitionId: id}, w.replicasByID[id]
	if r != nil {
		r.processReady()
	}
	switch {
	case !w.replicaStore.recoveryLock.isOwner(query.RunId):
		reply.Refusal = errLockChanged.Error()
	case w.replicaStore.isSuperseded(query.Partition):
		reply.Refusal = fmt.Sprintf("the range of partition %d has a newer descriptor: repeat the command", id)
	case r == nil && w.replicaStore.claims.HasReplica(id), r != nil && (r.isRemoved || r.incoming.IsInstalling()):
		reply.Refusal = fmt.Sprintf("its replica of partition %d is changing: repeat the command", id)
	case r != nil:
		reply.Log = r.rejoin.DescribeLog()
	}
	w.sendToPeer(fromNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: query.CallerPartitionId, Body: &peerpb.PeerMessage_UnsafeRecoveryReply{UnsafeRecoveryReply: reply}})
}

// isSuperseded reports whether the directory has a later descriptor of partition, or
// another partition that starts in its range and that it does not replace.
func (s *ReplicaStore) isSuperseded(partition *api.Descriptor) bool {
	if s.Directory.GetRoute(partition.GetId()).GetPartition().GetGeneration() > partition.GetGeneration() {
		return true
	}
	startsInside := func(route *api.Route) bool {
		return route.Partition.Id != partition.GetId() && bytes.Compare(route.Partition.Start, partition.GetStart()) >= 0 && !partition.Replaces(route.Partition)
	}
	return partition.GetId() != api.MetadataPartitionID &&
		slices.ContainsFunc(s.Directory.ListRoutes(partition.GetStart(), partition.GetEnd(), api.MaxRoutesPerResponse), startsInside)
}

func (w *worker) handleUnsafeRecoveryReply(fromNodeID uint64, reply *peerpb.UnsafeRecoveryReply) {
	check := w.unsafeRecoveryChecks[reply.Nonce]
	if check == nil || w.loop.Now() >= check.deadline {
		return
	}
	switch {
	case reply.Refusal != "":
		w.endUnsafeRecoveryCheck(check, fmt.Errorf("node %d: %s", fromNodeID, reply.Refusal))
		return
	case reply.PartitionId == check.request.Partition.Id && reply.Log != nil:
		check.logs[fromNodeID] = reply.Log
	case reply.Log.GetLast().GetIndex() > 0:
		w.endUnsafeRecoveryCheck(check, fmt.Errorf("node %d has data of partition %d: repeat the command", fromNodeID, reply.PartitionId))
		return
	}
	check.pending = slices.DeleteFunc(check.pending, func(queried queriedReplica) bool {
		return queried.nodeID == fromNodeID && queried.partition.Id == reply.PartitionId
	})
	if len(check.pending) == 0 {
		w.endUnsafeRecoveryCheck(check, w.checkPremise(check.request, check.logs))
	}
}

// checkPremise requires that the partition cannot serve by itself, and that this node has
// the best of its surviving logs.
func (w *worker) checkPremise(request *api.ResumePartition, logs map[uint64]*api.RecoveryReply) error {
	if err := w.checkSource(request); err != nil {
		return err
	}
	for _, nodeID := range request.LostNodeIds {
		if w.view[nodeID].IsReachable {
			return fmt.Errorf("node %d is not lost: it answers the pings of node %d", nodeID, w.nodeID)
		}
	}
	last, hasLeader := &api.LogPosition{}, false
	if r := w.replicasByID[request.Partition.Id]; r != nil {
		last, hasLeader = r.log.GetLastPosition(), r.hasHealthyLeader()
		logs[w.nodeID] = r.rejoin.DescribeLog()
	}
	for _, nodeID := range slices.Sorted(maps.Keys(logs)) {
		log := logs[nodeID]
		// A leader without a quorum may keep appending.
		isUncommitted := hasLeader && log.Last.GetTerm() == last.Term && log.CommitIndex <= last.Index
		if last.IsOlderThan(log.Last) && !isUncommitted {
			return fmt.Errorf("node %d has a newer log than node %d: repeat the command", nodeID, w.nodeID)
		}
	}
	newest := w.directory.GetRoute(request.Partition.Id).GetPartition()
	hasLoss := newest == nil || api.FindLostVoters(newest, logs) != nil || api.LacksCommittedDescriptor(newest, logs)
	if hasLoss && request.ExpectsNoLoss {
		return errors.New("acknowledged commits may be lost, which the report did not show: repeat the command")
	}
	if !hasLoss && !api.HasLostMajority(newest, logs, request.LostNodeIds) && !api.HasBlockedCandidate(newest, logs, request.LostNodeIds) {
		return errors.New("a majority of its voters is intact: repeat the command")
	}
	return nil
}

// checkSource refuses a request that is malformed or was planned for another state of this node.
func (w *worker) checkSource(request *api.ResumePartition) error {
	r := w.replicasByID[request.GetSourceID()]
	partition, last := request.Partition, &api.LogPosition{}
	if request.SourcePartitionId != 0 && (r == nil || r.state == nil || !partition.Replaces(r.descriptor) && !r.canProvideRows(request)) {
		return fmt.Errorf("node %d has no rows of partition %d to take over: repeat the command", w.nodeID, request.SourcePartitionId)
	}
	for _, resumed := range request.ListDescriptors() {
		known := w.directory.GetRoute(resumed.GetId()).GetPartition()
		// Generation 0 creates a partition whose descriptor was lost too.
		if known == nil && resumed.GetId() != 0 && (resumed.Generation == 0 || resumed == partition && request.SourcePartitionId != 0) {
			known = resumed
		}
		if known == nil || known.Generation != resumed.Generation || !slices.Equal(known.Start, resumed.Start) || !known.ContainsRange(resumed) || !resumed.ContainsKey(resumed.Start) {
			return fmt.Errorf("node %d has another descriptor of partition %d", w.nodeID, resumed.GetId())
		}
	}
	previous := partition
	for _, child := range request.Children {
		if r == nil || r.state == nil || !r.descriptor.ContainsRange(child) || api.IsBeforeEnd(child.Start, previous.End) {
			return fmt.Errorf("node %d does not have the rows of partition %d", w.nodeID, child.Id)
		}
		previous = child
	}
	if r == nil {
		return nil
	}
	if r.processReady(); r.state != nil {
		last = r.log.GetLastPosition()
	}
	// A leader without a quorum may have appended to its log since.
	if last.IsOlderThan(request.Last) || !r.descriptor.ContainsRange(partition) || r.isRemoved || r.incoming.IsInstalling() {
		return fmt.Errorf("its replica on node %d has changed", w.nodeID)
	}
	return nil
}
