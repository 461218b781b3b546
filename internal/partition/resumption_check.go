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

// A resumption discards all other replicas, and its request may be arbitrarily old. The
// source therefore asks their nodes itself, and acts in the turn of the last answer.

// resumptionCheckTimeout bounds the wait for the answers, and so their age.
const resumptionCheckTimeout = 3 * time.Second

// resumptionCheck is a request that awaits those answers. A node has at most one. Other
// hosts than that of its partition read only its nonce.
type resumptionCheck struct {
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

// startResumptionCheck calls done with nil if the premise of request holds at that moment.
func (h *host) startResumptionCheck(request *api.ResumePartition, done func(error)) {
	if err := h.checkSource(request); err != nil {
		done(err)
		return
	}
	check := &resumptionCheck{
		request: request, nonce: h.Runtime.GetRandom(), deadline: h.Loop.Now() + resumptionCheckTimeout,
		logs: map[uint64]*api.RecoveryReply{}, done: done,
	}
	for _, partition := range request.ListDescriptors() {
		for _, nodeID := range h.listAffectedNodes(partition) {
			if nodeID == h.set.NodeID || !slices.Contains(request.LostNodeIds, nodeID) {
				check.pending = append(check.pending, queriedReplica{partition, nodeID})
			}
		}
	}
	h.set.resumptionCheck.Store(check)
	h.sendResumptionQueries(check)
}

// listAffectedNodes returns all nodes for a new partition, since any may know the lost one.
func (h *host) listAffectedNodes(partition *api.Descriptor) []uint64 {
	known := h.set.Directory.GetRoute(partition.Id).GetPartition()
	nodeIDs := slices.Concat(known.ListReplicas(), partition.ListReplicas(), []uint64{h.set.NodeID})
	if known == nil {
		for _, node := range h.set.Directory.ListNodes() {
			nodeIDs = append(nodeIDs, node.Id)
		}
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

func (h *host) sendResumptionQueries(check *resumptionCheck) {
	if h.set.resumptionCheck.Load() != check {
		return
	}
	if h.Loop.Now() >= check.deadline {
		h.endResumptionCheck(fmt.Errorf("node %d has not answered node %d within %v", check.pending[0].nodeID, h.set.NodeID, resumptionCheckTimeout))
		return
	}
	for _, queried := range check.pending {
		query := &peerpb.ResumptionQuery{Nonce: check.nonce, RunId: check.request.RunId, Partition: queried.partition, CallerPartitionId: check.request.GetSourceID()}
		h.sendToPeer(queried.nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: queried.partition.Id, Body: &peerpb.PeerMessage_ResumptionQuery{ResumptionQuery: query}})
	}
	h.Loop.After(tickInterval, func() { h.sendResumptionQueries(check) })
}

func (h *host) endResumptionCheck(err error) { h.set.resumptionCheck.Swap(nil).done(err) }

func (h *host) handleResumptionQuery(fromNodeID uint64, query *peerpb.ResumptionQuery) {
	id := query.GetPartition().GetId()
	reply, r := &peerpb.ResumptionReply{Nonce: query.Nonce, PartitionId: id}, h.replicasByID[id]
	if r != nil {
		r.processReady()
	}
	switch {
	case !h.set.recoveryLock.isOwner(query.RunId):
		reply.Refusal = errLockChanged.Error()
	case h.set.isSuperseded(query.Partition):
		reply.Refusal = fmt.Sprintf("the range of partition %d has a newer descriptor: repeat the command", id)
	case r == nil && h.set.claims.hasReplica(id), r != nil && (r.isRemoved || r.isInstalling()):
		reply.Refusal = fmt.Sprintf("its replica of partition %d is changing: repeat the command", id)
	case r != nil:
		reply.Log = r.describeLog()
	}
	h.sendToPeer(fromNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: query.CallerPartitionId, Body: &peerpb.PeerMessage_ResumptionReply{ResumptionReply: reply}})
}

// isSuperseded reports whether the directory has a later descriptor of partition, or
// another partition that starts in its range and that it does not replace.
func (s *Set) isSuperseded(partition *api.Descriptor) bool {
	if s.Directory.GetRoute(partition.GetId()).GetPartition().GetGeneration() > partition.GetGeneration() {
		return true
	}
	startsInside := func(route *api.Route) bool {
		return route.Partition.Id != partition.GetId() && bytes.Compare(route.Partition.Start, partition.GetStart()) >= 0 && !partition.Replaces(route.Partition)
	}
	return partition.GetId() != api.MetadataPartitionID &&
		slices.ContainsFunc(s.Directory.ListRoutes(partition.GetStart(), partition.GetEnd(), api.MaxRoutesPerResponse), startsInside)
}

func (h *host) handleResumptionReply(fromNodeID uint64, reply *peerpb.ResumptionReply) {
	check := h.set.resumptionCheck.Load()
	if check == nil || reply.Nonce != check.nonce || h.Loop.Now() >= check.deadline {
		return
	}
	switch {
	case reply.Refusal != "":
		h.endResumptionCheck(fmt.Errorf("node %d: %s", fromNodeID, reply.Refusal))
		return
	case reply.PartitionId == check.request.Partition.Id && reply.Log != nil:
		check.logs[fromNodeID] = reply.Log
	case reply.Log.GetLast().GetIndex() > 0:
		h.endResumptionCheck(fmt.Errorf("node %d has data of partition %d: repeat the command", fromNodeID, reply.PartitionId))
		return
	}
	check.pending = slices.DeleteFunc(check.pending, func(queried queriedReplica) bool {
		return queried.nodeID == fromNodeID && queried.partition.Id == reply.PartitionId
	})
	if len(check.pending) == 0 {
		h.endResumptionCheck(h.checkPremise(check.request, check.logs))
	}
}

// checkPremise requires that the partition cannot serve by itself, and that this node has
// the best of its surviving logs.
func (h *host) checkPremise(request *api.ResumePartition, logs map[uint64]*api.RecoveryReply) error {
	if err := h.checkSource(request); err != nil {
		return err
	}
	for _, nodeID := range request.LostNodeIds {
		if h.view[nodeID].IsReachable {
			return fmt.Errorf("node %d is not lost: it answers the pings of node %d", nodeID, h.set.NodeID)
		}
	}
	last, hasLeader := &api.LogPosition{}, false
	if r := h.replicasByID[request.Partition.Id]; r != nil {
		last, hasLeader = r.log.getLastPosition(), r.hasHealthyLeader()
		logs[h.set.NodeID] = r.describeLog()
	}
	for _, nodeID := range slices.Sorted(maps.Keys(logs)) {
		log := logs[nodeID]
		// A leader without a quorum may keep appending.
		isUncommitted := hasLeader && log.Last.GetTerm() == last.Term && log.CommitIndex <= last.Index
		if last.IsOlderThan(log.Last) && !isUncommitted {
			return fmt.Errorf("node %d has a newer log than node %d: repeat the command", nodeID, h.set.NodeID)
		}
	}
	newest := h.set.Directory.GetRoute(request.Partition.Id).GetPartition()
	if newest != nil && api.FindLostVoters(newest, logs) == nil && !api.LacksCommittedDescriptor(newest, logs) &&
		!api.HasLostMajority(newest, logs, request.LostNodeIds) && !api.HasBlockedCandidate(newest, logs, request.LostNodeIds) {
		return errors.New("a majority of its voters is intact: repeat the command")
	}
	return nil
}

// checkSource refuses a request that is malformed or was planned for another state of this node.
func (h *host) checkSource(request *api.ResumePartition) error {
	r := h.replicasByID[request.GetSourceID()]
	partition, last := request.Partition, &api.LogPosition{}
	if request.SourcePartitionId != 0 && (r == nil || r.state == nil || !partition.Replaces(r.descriptor)) {
		return fmt.Errorf("node %d has no rows of partition %d to replace", h.set.NodeID, request.SourcePartitionId)
	}
	for _, resumed := range request.ListDescriptors() {
		known := h.set.Directory.GetRoute(resumed.GetId()).GetPartition()
		// Generation 0 creates a partition whose descriptor was lost too.
		if known == nil && resumed.GetId() != 0 && (resumed.Generation == 0 || resumed == partition && request.SourcePartitionId != 0) {
			known = resumed
		}
		if known == nil || known.Generation != resumed.Generation || !slices.Equal(known.Start, resumed.Start) || !known.ContainsRange(resumed) || !resumed.ContainsKey(resumed.Start) {
			return fmt.Errorf("node %d has another descriptor of partition %d", h.set.NodeID, resumed.GetId())
		}
	}
	previous := partition
	for _, child := range request.Children {
		if r == nil || r.state == nil || !r.descriptor.ContainsRange(child) || api.IsBeforeEnd(child.Start, previous.End) {
			return fmt.Errorf("node %d does not have the rows of partition %d", h.set.NodeID, child.Id)
		}
		previous = child
	}
	if r == nil {
		return nil
	}
	if r.processReady(); r.state != nil {
		last = r.log.getLastPosition()
	}
	// A leader without a quorum may have appended to its log since.
	if last.IsOlderThan(request.Last) || !r.descriptor.ContainsRange(partition) || r.isRemoved || r.isInstalling() {
		return fmt.Errorf("its replica on node %d has changed", h.set.NodeID)
	}
	return nil
}
