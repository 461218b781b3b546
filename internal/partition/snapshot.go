package partition

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// The leader offers a snapshot, and the follower pulls one chunk at a time, which
// paces the transfer to the slower side.
//
// A snapshot holds only committed state, so a transfer outlives its sender's term.
// The receiver sends notices to all other replicas meanwhile. Whichever of them
// leads then offers no second snapshot, and has the entries that follow this one.
const (
	// maxTransferCount bounds a node's outgoing, and its incoming, snapshots.
	maxTransferCount = 4
	// offerTimeout is how long an offer waits for its first pull, and
	// transferTimeout how long a transfer may make no progress.
	offerTimeout    = 500 * time.Millisecond
	transferTimeout = 5 * time.Second
	// pullRetryDelay is how long a pull waits for its chunk before it is repeated.
	pullRetryDelay = 300 * time.Millisecond
)

// incomingSnapshot is a transfer at the follower.
type incomingSnapshot struct {
	id, fromNodeID uint64
	message        *pb.Message
	partition      *api.Descriptor
	ingestion      engine.Ingestion
	nextSequence   uint64
	// isComplete is set once the last chunk has arrived.
	isComplete   bool
	progressTime time.Duration
	pullTime     time.Duration
	// isInstalling pauses the replica while the engine replaces its data.
	isInstalling bool
}

func (r *replica) handleSnapshotOffer(fromNodeID uint64, offer *api.SnapshotOffer) {
	h, message := r.host, &pb.Message{}
	if r.processReady(); r.isPaused() || h.isDiskFull() || proto.Unmarshal(offer.Message, message) != nil || message.GetTerm() < r.log.term {
		return
	}
	if message.GetSnapshot().GetMetadata().GetIndex() <= r.log.commit {
		r.step(message) // Raft answers with its commit index.
		return
	}
	if r.incoming != nil {
		return
	}
	// The snapshot replaces the replica's whole range, which a split may have narrowed.
	replaced := r.descriptor
	if r.state == nil {
		if replaced = offer.Partition; !h.set.claimRange(replaced, true) {
			h.set.evictEmptyChildren(replaced, func() {
				h.set.HandlePeerMessage(fromNodeID, &api.PeerMessage{PartitionId: r.id, Body: &api.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
			})
			return
		}
		r.descriptor = replaced
	}
	if h.set.incomingCount.Add(1) > maxTransferCount {
		h.set.incomingCount.Add(-1)
		return
	}
	r.incoming = &incomingSnapshot{
		id: offer.TransferId, fromNodeID: fromNodeID, message: message, partition: offer.Partition,
		ingestion: h.set.Engine.NewIngestion(storage.ListSpans(replaced)), nextSequence: 1, progressTime: h.Loop.Now(),
	}
	r.pullChunk()
	r.sendSnapshotNotices()
	h.activateReplica(r)
}

func (r *replica) sendPull(nodeID uint64, pull *api.SnapshotPull) {
	r.send(nodeID, env.ClassBulk, &api.PeerMessage{Body: &api.PeerMessage_SnapshotPull{SnapshotPull: pull}})
}

func (r *replica) sendSnapshotNotices() {
	for _, nodeID := range r.getNewestDescriptor().ListReplicas() {
		if nodeID != r.host.set.NodeID {
			r.sendPull(nodeID, &api.SnapshotPull{TransferId: r.incoming.id})
		}
	}
}

func (r *replica) pullChunk() {
	transfer := r.incoming
	transfer.pullTime = r.host.Loop.Now()
	r.sendPull(transfer.fromNodeID, &api.SnapshotPull{TransferId: transfer.id, Sequence: transfer.nextSequence})
}

func (r *replica) tickIncomingSnapshot() {
	switch transfer, now := r.incoming, r.host.Loop.Now(); {
	case transfer.isInstalling:
	case now-transfer.progressTime > transferTimeout:
		r.cancelIncomingSnapshot()
	case transfer.isComplete:
		r.submitSnapshot()
	case now-transfer.pullTime <= pullRetryDelay:
	case r.host.view[transfer.fromNodeID].IsReachable:
		r.pullChunk()
	default:
		r.cancelIncomingSnapshot()
	}
	if r.incoming != nil {
		r.sendSnapshotNotices()
	}
}

func (r *replica) cancelIncomingSnapshot() {
	if r.incoming != nil {
		r.incoming.ingestion.Discard()
		r.endIncomingSnapshot()
	}
}

func (r *replica) endIncomingSnapshot() {
	r.sendPull(r.incoming.fromNodeID, &api.SnapshotPull{TransferId: r.incoming.id, Ended: true})
	r.incoming = nil
	r.host.set.incomingCount.Add(-1)
}

func (r *replica) handleSnapshotChunk(chunk *api.SnapshotChunk) {
	transfer := r.incoming
	if transfer == nil || transfer.id != chunk.TransferId || transfer.isComplete {
		return
	}
	if chunk.Sequence == 0 {
		r.cancelIncomingSnapshot()
	}
	if chunk.Sequence != transfer.nextSequence {
		return
	}
	transfer.nextSequence++
	transfer.progressTime = r.host.Loop.Now()
	if !chunk.Last {
		r.pullChunk()
	}
	for _, row := range chunk.Rows {
		if err := transfer.ingestion.Add(row.Key, row.Value); err != nil {
			r.host.set.Logger.Warn("snapshot discarded", "partition_id", r.id, "error", err)
			r.cancelIncomingSnapshot()
			return
		}
	}
	if chunk.Last {
		transfer.isComplete = true
		r.submitSnapshot()
	}
}

// submitSnapshot passes the complete snapshot to Raft. After its sender's term, it
// waits for a leader and names that one as the sender. Every later leader has the
// snapshot's entries, so it could have sent the same, and may count the answer.
func (r *replica) submitSnapshot() {
	transfer := r.incoming
	if r.processReady(); r.incoming != transfer {
		return
	}
	if transfer.message.GetTerm() < r.log.term {
		if r.leaderID == 0 {
			return
		}
		transfer.message.From, transfer.message.Term = new(r.leaderID), new(r.log.term)
	}
	// Raft may find that it no longer needs the snapshot.
	r.step(transfer.message)
	if r.processReady(); !transfer.isInstalling {
		r.cancelIncomingSnapshot()
	}
}

// installSnapshot replaces the replica's data atomically. A crash leaves either
// the old state, or the new state with a log that loadReplica then drops.
func (r *replica) installSnapshot(request *pb.Message) {
	h, transfer := r.host, r.incoming
	transfer.isInstalling = true
	// The snapshot's commit index says nothing about the old entries. A checkpoint
	// must not log it with them, or replay would apply entries that never committed.
	r.log.commit = r.getAppliedIndex()
	h.store.Flush()
	hasSkippedSplit := r.saveIntactRange(transfer.partition)
	// Without its mark in the log, the new state would count as complete after a crash.
	r.callAfterSync(func() {
		h.Runtime.Go(func() {
			if hasSkippedSplit {
				h.set.Engine.Flush()
			}
			transfer.ingestion.Commit()
			h.Loop.Post(func() { r.finishSnapshot(request) })
		})
	})
}

func (r *replica) finishSnapshot(request *pb.Message) {
	h := r.host
	r.endIncomingSnapshot()
	h.Metrics.Increment(metrics.SnapshotsInstalled)
	r.closeStandby()
	r.state = h.store.Load(r.id, h.Loop.Now())
	r.retained.clear()
	r.log.reset(r.state.State.AppliedIndex, r.state.State.AppliedTerm)
	r.log.commit = r.getAppliedIndex()
	r.writeReset()
	r.callAfterSync(func() { r.deliverResponses(request.Responses) })
	r.setDescriptor(r.state.State.Partition)
	r.checkDirectory()
}
