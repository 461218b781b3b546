package partition

import (
	"math"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/env"
)

// claimRetryInterval spaces the attempts to create a voter whose range another replica has.
const claimRetryInterval = 500 * time.Millisecond

// handleMessageWithoutReplica answers probes, and creates an empty replica when
// another replica addresses one that the directory expects here.
func (h *host) handleMessageWithoutReplica(fromNodeID uint64, message *api.PeerMessage) {
	partition := h.set.Directory.GetRoute(message.PartitionId).GetPartition()
	switch body := message.Body.(type) {
	case *api.PeerMessage_RecoveryProbe:
		reply := &api.RecoveryReply{Nonce: body.RecoveryProbe.Nonce, Partition: partition, Marked: new(!h.set.isIntact(partition))}
		h.sendToPeer(fromNodeID, env.ClassData, &api.PeerMessage{PartitionId: message.PartitionId, Body: &api.PeerMessage_RecoveryReply{RecoveryReply: reply}})
	case *api.PeerMessage_Partition:
		if fromNodeID == h.set.NodeID {
			h.createMissingVoter(message.PartitionId)
		}
		return
	case *api.PeerMessage_Raft, *api.PeerMessage_SnapshotOffer:
	default:
		return
	}
	if partition.HasReplica(h.set.NodeID) {
		h.createEmptyReplica(partition)
	}
}

func (h *host) createEmptyReplica(partition *api.Descriptor) (isCreated bool) {
	if isCreated = h.set.claimRange(partition, false); isCreated {
		h.addReplica(partition, nil, &raftLog{isMarked: !h.set.isIntact(partition)}).startRecovery()
	}
	return isCreated
}

// createMissingVoter creates the voter that the directory expects here, as soon as its
// range is free. No message would do that if all voters have lost their disks.
func (h *host) createMissingVoter(partitionID uint64) {
	partition := h.set.Directory.GetRoute(partitionID).GetPartition()
	if h.blockedVoterIDs[partitionID] || h.replicasByID[partitionID] != nil || !partition.HasVoter(h.set.NodeID) || h.createEmptyReplica(partition) {
		return
	}
	h.blockedVoterIDs[partitionID] = true
	h.Loop.After(claimRetryInterval, func() {
		delete(h.blockedVoterIDs, partitionID)
		h.createMissingVoter(partitionID)
	})
}

// evictEmptyChildren frees the range for a snapshot from before a split, and calls evicted
// after each child. Its sender may be unable to apply the split without this node.
func (s *Set) evictEmptyChildren(parent *api.Descriptor, evicted func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.claimsByStart.AscendGreaterOrEqual(parent, func(claim *api.Descriptor) bool {
		isInside := parent.ContainsKey(claim.Start)
		if h := s.getHost(claim.Id); isInside && claim.Id != parent.Id {
			h.Loop.Post(func() {
				if r := h.replicasByID[claim.Id]; r != nil && r.state == nil && r.incoming == nil {
					r.close()
					s.releaseClaim(r.id)
					h.Loop.After(claimRetryInterval, func() { h.createMissingVoter(r.id) })
					evicted()
				}
			})
		}
		return isInside
	})
}

// observeDirectory creates the missing voters after a start.
func (s *Set) observeDirectory() {
	for _, partition := range s.Directory.ListChanges(0, math.MaxInt).Partitions {
		if partition.HasVoter(s.NodeID) && s.claims[partition.Id] == nil {
			s.ObserveDescriptor(partition)
		}
	}
}
