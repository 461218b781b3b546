package partition

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// A replica that has missed a split has old rows of the partitions that were split off. If one of
// those loses all its disks, these are its last copy, from which an unsafe recovery can continue.
// The replica's removal deletes them, and so does a snapshot. model/removal.pml has the protocol.
//
// Invariant: a replica whose vote its partition does not need deletes split-off rows only after
// confirmSplitOffRanges has returned true.

// rangeCheckTimeout bounds the age of a reply, since its sender may lose its disk while another range is awaited.
const rangeCheckTimeout = 5 * time.Second

// rangeCheck is one round of queries to the split-off partitions.
type rangeCheck struct {
	nonce uint64
	// deadline ends the round, and retryTime is the earliest time of its next queries.
	deadline, retryTime time.Duration
	// confirmed holds, by partition ID, the ranges that do not need the old rows.
	confirmed map[uint64]*api.Descriptor
}

// hasSplitOffRows reports whether the state has rows outside successor, a later descriptor of its
// partition. Those of a diverged log do not count, since they may never have been in the other partitions.
func (r *replica) hasSplitOffRows(successor *api.Descriptor) bool {
	return r.state != nil && !successor.ContainsRange(r.descriptor) && !r.rejoin.HasDivergedState() && r.worker.directory.IsActive(format.SplitOffRows)
}

// confirmSplitOffRanges reports whether the rows outside successor may be deleted. If not, it asks
// the ranges that have not replied, and the caller must try again.
func (r *replica) confirmSplitOffRanges(successor *api.Descriptor) (isConfirmed bool) {
	if !r.hasSplitOffRows(successor) {
		return true
	}
	w, check, now := r.worker, &r.rangeCheck, r.worker.loop.Now()
	if now >= check.deadline {
		*check = rangeCheck{nonce: w.runtime.GetRandom(), deadline: now + rangeCheckTimeout, confirmed: map[uint64]*api.Descriptor{}}
	}
	if now >= check.retryTime {
		check.retryTime = now + tickInterval
		r.sendRangeQueries(successor)
	}
	// A range that the directory lacks stays unconfirmed: its descriptor may be lost with its disks.
	return r.descriptor.IsCoveredBy(append(slices.Collect(maps.Values(check.confirmed)), successor))
}

func (r *replica) sendRangeQueries(successor *api.Descriptor) {
	w, check := r.worker, &r.rangeCheck
	body := &peerpb.PeerMessage_RangeQuery{RangeQuery: &peerpb.RangeQuery{Nonce: check.nonce, CallerPartitionId: r.id}}
	for _, route := range w.directory.ListRoutes(successor.End, r.descriptor.End, math.MaxInt) {
		switch partition := route.Partition; {
		case partition.Id == r.id || check.confirmed[partition.Id] != nil:
		case !r.descriptor.HasRowsOf(partition):
			check.confirmed[partition.Id] = partition
		default:
			for _, nodeID := range partition.ListReplicas() {
				w.sendToPeer(nodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: partition.Id, Body: body})
			}
		}
	}
}

func (r *replica) handleRangeQuery(fromNodeID uint64, query *peerpb.RangeQuery) {
	if newest := r.getNewestDescriptor(); r.state != nil && newest.HasReplica(r.worker.nodeID) {
		body := &peerpb.PeerMessage_RangeReply{RangeReply: &peerpb.RangeReply{Nonce: query.Nonce, Partition: newest}}
		r.worker.sendToPeer(fromNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: query.CallerPartitionId, Body: body})
	}
}

func (c *rangeCheck) addReply(reply *peerpb.RangeReply) {
	if c.confirmed != nil && reply.Nonce == c.nonce && reply.Partition != nil {
		c.confirmed[reply.Partition.Id] = reply.Partition
	}
}

// canReplaceSplitOffRows reports whether the replica may accept a snapshot with the descriptor successor.
func (r *replica) canReplaceSplitOffRows(successor *api.Descriptor) bool {
	return r.worker.replicaStore.isExpectedToVote(successor) || r.confirmSplitOffRanges(successor)
}

// reportSplitOffRows completes the status of a replica that has such rows.
func (r *replica) reportSplitOffRows(status *api.ReplicaStatus) {
	status.SplitOffRowsTimestamp = new(r.state.Clock.GetClosedTimestamp())
	if newest := status.Route.Partition; status.State == api.ReplicaState_REPLICA_STATE_RECOVERING && status.MarkedVoters == nil && r.worker.loop.Now() < r.rangeCheck.deadline+rangeCheckTimeout {
		status.Detail = fmt.Sprintf("keeping old rows of the partitions that were split off from key %.64q, until each has answered with data: "+
			"start their nodes, or run \"handoffdb partition recover\"", newest.End)
	}
}

// canProvideRows reports whether request may delete the replica, and give its rows to a split-off partition.
func (r *replica) canProvideRows(request *api.ResumePartition) bool {
	newest, partition := r.getNewestDescriptor(), request.Partition
	return partition != nil && request.HasAncestorSource() && r.hasSplitOffRows(newest) && !r.worker.replicaStore.isExpectedToVote(newest) &&
		r.descriptor.HasRowsOf(partition) && !newest.ContainsKey(partition.Start)
}
