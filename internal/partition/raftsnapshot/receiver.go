package raftsnapshot

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/disk/volume"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// Target is the replica whose state a snapshot replaces.
type Target interface {
	// ClaimSnapshotRange returns the descriptor whose keys a snapshot of offered replaces, or nil
	// if another replica of the node occupies some of them.
	ClaimSnapshotRange(offered *api.Descriptor) (replaced *api.Descriptor)
	// ReleaseSnapshotRange undoes ClaimSnapshotRange after a cancelled transfer.
	ReleaseSnapshotRange()
	// ListMembers returns the nodes that may lead the partition before the transfer ends.
	ListMembers() []uint64
	// SubmitSnapshot passes the message of a staged offer to Raft, and calls StartInstallation if
	// Raft accepts it. After false, it is called again with the next tick.
	SubmitSnapshot(message []byte) (isSubmitted bool)
}

// Receiver holds the incoming transfer of one replica.
type Receiver struct {
	service     *Service
	partitionID uint64
	target      Target
	// transfer is nil between transfers.
	transfer *incomingTransfer
}

// NewReceiver returns the receiver of target, which is a replica of partitionID.
func (s *Service) NewReceiver(partitionID uint64, target Target) Receiver {
	return Receiver{service: s, partitionID: partitionID, target: target}
}

// IsActive reports whether a snapshot is being received or installed.
func (r *Receiver) IsActive() bool { return r.transfer != nil }

// IsInstalling is true from StartInstallation to FinishInstallation.
func (r *Receiver) IsInstalling() bool { return r.transfer != nil && r.transfer.isInstalling }

// LacksSpace reports whether offers are ignored, because the last snapshot did not fit on the disk.
func (r *Receiver) LacksSpace() bool {
	return r.service.getTime() < r.service.backoffs[r.partitionID].retryTime
}

// HandleOffer starts a transfer, or ignores offer, which its sender then repeats.
func (r *Receiver) HandleOffer(fromNodeID, fromIncarnation uint64, offer *peerpb.SnapshotOffer) (isAccepted bool) {
	service, slots := r.service, r.service.config.Slots
	if r.IsActive() || r.LacksSpace() {
		return false
	}
	var replaced *api.Descriptor
	if slots.incomingCount.Add(1) <= maxIncomingCount {
		replaced = r.target.ClaimSnapshotRange(offer.Partition)
	}
	if replaced == nil {
		slots.incomingCount.Add(-1)
		return false
	}
	service.acceptedOfferCount++
	r.transfer = &incomingTransfer{
		offer: offer, fromNodeID: fromNodeID, fromIncarnation: fromIncarnation,
		ingestion: service.config.Engine.NewIngestion(storage.ListSpans(replaced)), jobs: service.writes, rank: service.acceptedOfferCount,
		timeout: service.getChunkTimeout(fromNodeID), getTime: service.getTime,
		sendPull: func(pull *peerpb.SnapshotPull) { r.sendPull(fromNodeID, pull) }, finish: r.finishStaging,
	}
	r.transfer.start()
	r.sendNotices()
	return true
}

// HandleChunk takes ownership of chunk, which is an encoded peerpb.SnapshotChunk.
func (r *Receiver) HandleChunk(chunk []byte) {
	switch transferID, sequence := decodeChunkHeader(chunk); {
	case r.transfer == nil:
	case r.transfer.offer.TransferId != transferID:
		r.transfer.handleProbeReply(transferID)
	case sequence > 0:
		r.transfer.handleChunk(sequence, chunk)
	case r.transfer.isWaiting():
		// The sender has ended the transfer.
		r.CancelTransfer()
	}
}

// Tick must be called every 100 ms while it reports true.
func (r *Receiver) Tick(view liveness.View) (isBusy bool) {
	switch transfer := r.transfer; {
	case transfer == nil:
		return false
	case transfer.isInstalling:
	case transfer.isComplete && r.service.getTime()-transfer.progressTime <= transferTimeout:
		r.submitSnapshot()
	case transfer.isComplete || !transfer.tick(view[transfer.fromNodeID].IsProcessConnected(transfer.fromIncarnation)):
		r.CancelTransfer()
	}
	if r.IsActive() {
		r.sendNotices()
	}
	return true
}

func (r *Receiver) finishStaging(err error) {
	if volume.IsOutOfSpace(err) {
		r.service.backoffs.recordFailure(r.partitionID, r.service.getTime())
	}
	if err != nil {
		r.service.config.Logger.Warn("snapshot discarded", "partition_id", r.partitionID, "error", err)
		r.CancelTransfer()
		return
	}
	delete(r.service.backoffs, r.partitionID)
	r.submitSnapshot()
}

func (r *Receiver) submitSnapshot() {
	// Raft may find that it no longer needs the snapshot.
	if r.target.SubmitSnapshot(r.transfer.offer.Message) && !r.IsInstalling() {
		r.CancelTransfer()
	}
}

// StartInstallation returns the descriptor of the staged snapshot, and a function that replaces the
// data in the engine. The caller runs that outside the loop, and then calls FinishInstallation.
func (r *Receiver) StartInstallation() (partition *api.Descriptor, commit func()) {
	r.transfer.isInstalling = true
	return r.transfer.offer.Partition, r.transfer.ingestion.Commit
}

// FinishInstallation ends the transfer.
func (r *Receiver) FinishInstallation() {
	r.endTransfer()
	r.service.config.Metrics.Increment(metrics.SnapshotsInstalled)
}

// CancelTransfer discards the transfer, if any.
func (r *Receiver) CancelTransfer() {
	if r.IsActive() {
		r.transfer.discard()
		r.endTransfer()
		r.target.ReleaseSnapshotRange()
	}
}

func (r *Receiver) endTransfer() {
	r.sendPull(r.transfer.fromNodeID, &peerpb.SnapshotPull{TransferId: r.transfer.offer.TransferId, Ended: true})
	r.transfer = nil
	r.service.config.Slots.incomingCount.Add(-1)
}

func (r *Receiver) sendNotices() {
	for _, nodeID := range r.target.ListMembers() {
		if nodeID != r.service.config.NodeID {
			r.sendPull(nodeID, &peerpb.SnapshotPull{TransferId: r.transfer.offer.TransferId})
		}
	}
}

func (r *Receiver) sendPull(nodeID uint64, pull *peerpb.SnapshotPull) {
	r.service.config.Send(nodeID, env.ClassBulk, &peerpb.PeerMessage{PartitionId: r.partitionID, Body: &peerpb.PeerMessage_SnapshotPull{SnapshotPull: pull}})
}
