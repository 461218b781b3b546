package node

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/membership"
)

// CanUseReceipts implements cleanstop.Node.
func (n *Node) CanUseReceipts() bool { return !n.isExcluded() && n.directory.AllowsReceipts() }

// ListPeers implements cleanstop.Node.
func (n *Node) ListPeers() (memberIDs, absentIDs []uint64) {
	view := n.getSharedView()
	for _, member := range n.directory.ListNodes() {
		if member.Id == n.id {
			continue
		}
		memberIDs = append(memberIDs, member.Id)
		if peer, isMonitored := view[member.Id]; isMonitored && !peer.IsReachable {
			absentIDs = append(absentIDs, member.Id)
		}
	}
	return memberIDs, absentIDs
}

// HasReachablePeer implements cleanstop.Node.
func (n *Node) HasReachablePeer() bool {
	return n.hasPeer(func(peer liveness.Peer) bool { return peer.IsReachable })
}

// HasRemainingPeer implements cleanstop.Node.
func (n *Node) HasRemainingPeer() bool {
	return n.hasPeer(func(peer liveness.Peer) bool { return peer.IsReachable && !peer.IsStopping })
}

func (n *Node) hasPeer(isMatch func(liveness.Peer) bool) bool {
	for id, peer := range n.getSharedView() {
		if id != n.id && isMatch(peer) {
			return true
		}
	}
	return false
}

func (n *Node) getSharedView() liveness.View {
	if view := n.sharedView.Load(); view != nil {
		return *view
	}
	return nil
}

// StartReceiptRead implements cleanstop.Node.
func (n *Node) StartReceiptRead() (readID uint64) { return n.replicas.StartReceiptRead() }

// SetReceipts implements cleanstop.Node.
func (n *Node) SetReceipts(readID uint64, receipts []*api.StopReceipt) {
	n.replicas.SetReceipts(readID, receipts)
}

// AwaitsDemotion implements cleanstop.Node.
func (n *Node) AwaitsDemotion() bool {
	metadata, view := n.directory.GetRoute(api.MetadataPartitionID).GetPartition(), n.getSharedView()
	return metadata.HasVoter(n.id) && membership.IsDemotedAtStop(metadata, n.directory.GetPolicy(), view, n.id) &&
		len(metadata.Voters) >= api.ReplicaCount && metadata.HasMajorityAfterRemoval(n.id, func(id uint64) bool { return view[id].IsHealthy() })
}

// CanReachMetadata implements cleanstop.Node.
func (n *Node) CanReachMetadata() bool {
	// The node does not monitor a metadata voter with which it shares no partition.
	view := n.getSharedView()
	isAvailable := func(id uint64) bool {
		peer, isMonitored := view[id]
		return peer.IsReachable || !isMonitored
	}
	return n.directory.GetRoute(api.MetadataPartitionID).GetPartition().CanAcknowledge(isAvailable)
}

// SilenceReplicas implements cleanstop.Node.
func (n *Node) SilenceReplicas(done func([]*api.StoppedReplica)) (isSilenced bool) {
	if n.GetLeaderCount() > 0 || !n.CanReachMetadata() {
		return false
	}
	n.replicas.SilenceReplicas(done)
	return true
}
