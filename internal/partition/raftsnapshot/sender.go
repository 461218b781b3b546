package raftsnapshot

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Sender holds the outgoing transfers of one replica, which may no longer be the leader.
type Sender struct {
	service     *Service
	partitionID uint64
	// transfers holds at most one per receiver. Each has a slot.
	transfers []*outgoingTransfer
	// noticeDeadlines holds, by node ID, when the last notice of a snapshot's receiver expires.
	// Followers track them too, because any of them may lead before the transfer ends.
	noticeDeadlines map[uint64]time.Duration
}

// Offer describes a snapshot for one follower.
type Offer struct {
	ToNodeID, ToIncarnation uint64
	// Index is that of the last applied entry, and Partition the descriptor as of that entry.
	Index     uint64
	Partition *api.Descriptor
	// Message is Raft's encoded request to install the snapshot.
	Message []byte
	// RecordChunk is called for each chunk that is sent.
	RecordChunk func(byteCount int)
}

// NewSender returns the sender of a replica of partitionID.
func (s *Service) NewSender(partitionID uint64) Sender {
	return Sender{service: s, partitionID: partitionID}
}

// findTransfer returns the transfer to nodeID, or nil.
func (s *Sender) findTransfer(nodeID uint64) *outgoingTransfer {
	for _, transfer := range s.transfers {
		if transfer.toNodeID == nodeID {
			return transfer
		}
	}
	return nil
}

// HasTransfer reports whether this replica is sending a snapshot to nodeID.
func (s *Sender) HasTransfer(nodeID uint64) bool { return s.findTransfer(nodeID) != nil }

// IsPeerReceiving reports whether nodeID is receiving a snapshot, from any replica.
func (s *Sender) IsPeerReceiving(nodeID uint64) bool {
	return s.service.getTime() < s.noticeDeadlines[nodeID]
}

// AcquireSlot closes any transfer to nodeID, and takes a slot for StartTransfer. If none is free,
// the partition waits for the grantSlot of NewSlots.
func (s *Sender) AcquireSlot(nodeID uint64) (isAcquired bool) {
	s.CloseTransfer(nodeID)
	return s.service.config.Slots.acquireSlot(slotRequest{s.partitionID, nodeID})
}

// StartTransfer sends offer. It requires a slot, and that the engine has all writes up to offer.Index.
func (s *Sender) StartTransfer(offer Offer) {
	config := &s.service.config
	transfer := &outgoingTransfer{
		id: config.Runtime.GetRandom(), toNodeID: offer.ToNodeID, toIncarnation: offer.ToIncarnation, index: offer.Index,
		reader: chunkReader{config.Engine.NewSnapshot(), storage.ListSpans(offer.Partition)}, chunkBytes: config.ChunkBytes,
		jobs: s.service.reads, deadline: s.service.getTime() + offerTimeout,
		sendChunk: func(chunk []byte) {
			offer.RecordChunk(len(chunk))
			s.sendChunk(offer.ToNodeID, chunk)
		},
	}
	s.transfers = append(s.transfers, transfer)
	body := &peerpb.SnapshotOffer{TransferId: transfer.id, Message: offer.Message, Partition: offer.Partition}
	// Behind the chunks of other transfers, the offer could exceed offerTimeout.
	config.Send(offer.ToNodeID, env.ClassData, &peerpb.PeerMessage{PartitionId: s.partitionID, Body: &peerpb.PeerMessage_SnapshotOffer{SnapshotOffer: body}})
}

// HandlePull takes a pull or a notice, and reports whether it has ended the transfer to fromNodeID.
func (s *Sender) HandlePull(fromNodeID uint64, pull *peerpb.SnapshotPull) (hasEnded bool) {
	if !pull.Ended {
		s.recordNotice(fromNodeID)
	}
	switch transfer := s.findTransfer(fromNodeID); {
	case transfer == nil || transfer.id != pull.TransferId:
		if pull.Sequence > 0 {
			s.sendTransferEnd(fromNodeID, pull.TransferId)
		}
	case pull.Ended:
		s.CloseTransfer(fromNodeID)
		return true
	default:
		transfer.handlePull(pull, s.service.getTime())
	}
	return false
}

func (s *Sender) recordNotice(nodeID uint64) {
	if s.noticeDeadlines == nil {
		s.noticeDeadlines = make(map[uint64]time.Duration)
	}
	s.noticeDeadlines[nodeID] = s.service.getTime() + noticeTimeout
}

// HandleAcknowledgement ends the transfer to nodeID if matchIndex covers its snapshot.
func (s *Sender) HandleAcknowledgement(nodeID, matchIndex uint64) (hasEnded bool) {
	transfer := s.findTransfer(nodeID)
	if hasEnded = transfer != nil && matchIndex >= transfer.index; hasEnded {
		s.CloseTransfer(nodeID)
	}
	return hasEnded
}

// Tick ends the transfers whose receivers are silent or disconnected, and calls ended after each.
func (s *Sender) Tick(view liveness.View, ended func(nodeID uint64)) (isBusy bool) {
	isBusy = len(s.transfers) > 0
	for _, transfer := range slices.Clone(s.transfers) {
		if s.service.getTime() >= transfer.deadline || !view[transfer.toNodeID].IsProcessConnected(transfer.toIncarnation) {
			s.CloseTransfer(transfer.toNodeID)
			ended(transfer.toNodeID)
		}
	}
	return isBusy
}

// CloseTransfer releases the transfer to nodeID, if any, and tells its receiver.
func (s *Sender) CloseTransfer(nodeID uint64) {
	transfer := s.findTransfer(nodeID)
	if transfer == nil {
		return
	}
	transfer.close()
	s.transfers = slices.DeleteFunc(s.transfers, func(other *outgoingTransfer) bool { return other == transfer })
	s.service.config.Slots.ReleaseSlot(nodeID)
	if transfer.hasSentLast {
		s.service.config.Metrics.Increment(metrics.SnapshotsSent)
	}
	s.sendTransferEnd(nodeID, transfer.id)
}

// Close closes all transfers.
func (s *Sender) Close() {
	for len(s.transfers) > 0 {
		s.CloseTransfer(s.transfers[0].toNodeID)
	}
}

func (s *Sender) sendChunk(nodeID uint64, chunk []byte) {
	s.service.config.Send(nodeID, env.ClassBulk, &peerpb.PeerMessage{PartitionId: s.partitionID, Body: &peerpb.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
}

func (s *Sender) sendTransferEnd(nodeID, transferID uint64) {
	s.sendChunk(nodeID, api.MustMarshal(&peerpb.SnapshotChunk{TransferId: transferID}))
}
