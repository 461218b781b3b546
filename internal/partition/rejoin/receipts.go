package rejoin

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/handoffdb/handoffdb/api"
)

// Receipts holds the stop receipts that a node may use (package cleanstop). It is safe for concurrent use.
type Receipts struct {
	lastReadID atomic.Uint64
	current    atomic.Pointer[receiptSet]
}

// receiptSet is immutable.
type receiptSet struct {
	readID  uint64
	sources []*api.StopReceipt
	// replicas is indexed by node ID and partition ID.
	replicas map[[2]uint64]*api.StoppedReplica
}

// StartRead returns an ID above that of every recovery that has started.
func (r *Receipts) StartRead() (readID uint64) { return r.lastReadID.Add(1) }

// Replace takes the receipts that the read with readID has found, and that of the node's previous process.
// Calls must not overlap.
func (r *Receipts) Replace(readID uint64, receipts []*api.StopReceipt) (isChanged bool) {
	next := *cmp.Or(r.current.Load(), &receiptSet{})
	if isChanged = !slices.Equal(next.sources, receipts); isChanged {
		next.sources, next.replicas = receipts, map[[2]uint64]*api.StoppedReplica{}
		for _, receipt := range receipts {
			for _, replica := range receipt.Replicas {
				next.replicas[[2]uint64{receipt.Process.NodeId, replica.PartitionId}] = replica
			}
		}
	}
	next.readID = readID
	r.current.Store(&next)
	return isChanged
}

// findReplica returns the state in which nodeID has stopped as a voter of partition, or nil.
func (s *receiptSet) findReplica(nodeID uint64, partition *api.Descriptor) *api.StoppedReplica {
	if s == nil {
		return nil
	}
	if replica := s.replicas[[2]uint64{nodeID, partition.Id}]; replica != nil && replica.Generation == partition.Generation {
		return replica
	}
	return nil
}

// IsStopped reports whether the recoveries of the other voters of partition can do without nodeID,
// whose highest known count of recoveries is recoveryCount. A later recovery voids the receipt.
func (r *Receipts) IsStopped(nodeID uint64, partition *api.Descriptor, recoveryCount uint64) bool {
	replica := r.current.Load().findReplica(nodeID, partition)
	return replica != nil && recoveryCount <= replica.RecoveryCount
}

func (m *Machine) describeState() *api.StoppedReplica {
	return &api.StoppedReplica{
		PartitionId: m.partitionID, Generation: m.target.GetDescriptor().GetGeneration(),
		Term: m.log.Term, Vote: m.log.Vote, Last: m.log.GetLastPosition(), RecoveryCount: m.log.RecoveryCount,
	}
}

// DescribeStop returns the replica's part of a receipt, or nil if it can have none.
func (m *Machine) DescribeStop() *api.StoppedReplica {
	partition := m.target.GetDescriptor()
	isStable := len(partition.Voters) == api.ReplicaCount && len(partition.Learners) == 0 && partition.Leaving == 0 && len(m.group.ListPendingDescriptors()) == 0
	isIntact := m.group.IsStarted() && !m.HasLostData() && !m.log.HasDroppedTail && !m.HasDiverged()
	if m.partitionID == api.MetadataPartitionID || !isIntact || !m.isVoter() || !isStable || m.IsBelowFloor(m.log.GetLastPosition()) {
		return nil
	}
	return m.describeState()
}

// endRoundWithReceipt reports whether a receipt makes up for the reply of absentID. It then adjusts the replies.
func (m *Machine) endRoundWithReceipt(absentID uint64) bool {
	receipts, newest := m.service.Receipts.current.Load(), m.recovery.newest
	own, peer := receipts.findReplica(m.service.NodeID, newest), receipts.findReplica(absentID, newest)
	if own == nil && peer == nil || !m.isAbsent(absentID) {
		return false
	}
	otherIDs := m.listQueriedNodes()
	otherIDs = slices.DeleteFunc(otherIDs, func(id uint64) bool { return id == absentID })
	if len(otherIDs) != 1 || len(m.recovery.abandonedIDs) > 0 || len(api.ListConfigurations(newest, m.listKnownLogs())) > 1 {
		return false
	}
	// The third voter must know of all recoveries that have followed the receipt.
	other := m.recovery.replies[otherIDs[0]]
	if m.recovery.isOmissionBlocked = other.GetMarked() || !other.IsVoter || m.HasLostData() && other.IsRecovering; m.recovery.isOmissionBlocked {
		return false
	}
	switch {
	case own != nil && m.matchesReceipt(own):
		delete(m.recovery.replies, absentID)
	case peer != nil && receipts.readID > m.recovery.startReadID && m.log.Progress.FindEntry(absentID).GetRecoveryCount() <= peer.RecoveryCount:
		m.recovery.replies[absentID] = &api.RecoveryReply{Term: peer.Term, Last: peer.Last, Partition: newest, Marked: new(false), IsVoter: true}
	default:
		return false
	}
	m.recovery.usesReceipt = true
	return true
}

// matchesReceipt reports whether the disk has all that the previous process had. A reply that shows
// a later recovery than the disk has set HasLostData.
func (m *Machine) matchesReceipt(receipt *api.StoppedReplica) bool {
	initial := m.recovery.initialState
	hasVote := initial.Term > receipt.Term || initial.Term == receipt.Term && (receipt.Vote == 0 || initial.Vote == receipt.Vote)
	return hasVote && !initial.Last.IsOlderThan(receipt.Last) && initial.RecoveryCount == receipt.RecoveryCount && !m.HasLostData() && !m.log.HasDroppedTail
}
