package partition

import (
	"errors"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// The leader offers a snapshot, and the follower pulls its chunks within a window, which
// paces the transfer to the slower side. A snapshotSender and a snapshotReceiver move the
// chunks. The replica starts and ends them, and installs the result.
//
// A snapshot holds only committed state, so a transfer outlives its sender's term.
// The receiver sends notices to all other replicas meanwhile. Whichever of them
// leads then offers no second snapshot, and has the entries that follow this one.
//
// A transfer continues while its peer is unreachable, since its own chunks can delay the pings.
const (
	// maxOutgoingCount and maxIncomingCount bound a node's transfers. A node that is
	// rebuilt has at least two senders, and an offer that it ignores costs offerTimeout.
	maxOutgoingCount = 4
	maxIncomingCount = 2 * maxOutgoingCount
	// maxWindowChunkCount bounds the chunks that each side holds for one transfer.
	maxWindowChunkCount = 8
	// snapshotReadCount and snapshotWriteCount bound the chunks that are read, and staged,
	// at once for one loop. Staging costs more CPU, and waits for syncs.
	snapshotReadCount  = 1
	snapshotWriteCount = 2
	// offerTimeout is how long an offer waits for its first pull. transferTimeout is how long
	// a sender waits for the next pull or notice, and a complete snapshot for a leader.
	offerTimeout    = 500 * time.Millisecond
	transferTimeout = 5 * time.Second
	// pullRetryDelay is how long a pull waits for its chunk before each probe.
	pullRetryDelay = 300 * time.Millisecond
)

// incomingSnapshot is a transfer at the follower.
type incomingSnapshot struct {
	snapshotReceiver
	fromNodeID, fromIncarnation uint64
	message                     *pb.Message
	partition                   *api.Descriptor
	// isInstalling pauses the replica while the engine replaces its data.
	isInstalling bool
}

func (r *replica) handleSnapshotOffer(fromNodeID uint64, offer *peerpb.SnapshotOffer) {
	w, message := r.worker, &pb.Message{}
	if r.processReady(); r.isPaused() || w.isDiskFull() || proto.Unmarshal(offer.Message, message) != nil || message.GetTerm() < r.log.term {
		return
	}
	if !r.checkSenderGeneration(offer.Partition.GetGeneration()) {
		return
	}
	if message.GetSnapshot().GetMetadata().GetIndex() <= r.log.commit {
		r.step(message) // Raft answers with its commit index.
		return
	}
	if r.incoming != nil || r.lacksSnapshotSpace() {
		return
	}
	if w.replicaStore.incomingCount.Add(1) > maxIncomingCount || r.state == nil && !w.replicaStore.claims.claimRange(offer.Partition) {
		w.replicaStore.incomingCount.Add(-1)
		return
	}
	// The snapshot replaces the replica's whole range, which a split may have narrowed.
	if r.state == nil {
		r.descriptor = offer.Partition
	}
	w.acceptedOfferCount++
	r.incoming = &incomingSnapshot{
		fromNodeID: fromNodeID, fromIncarnation: w.view[fromNodeID].Incarnation, message: message, partition: offer.Partition,
		snapshotReceiver: snapshotReceiver{
			id: offer.TransferId, ingestion: w.replicaStore.Engine.NewIngestion(storage.ListSpans(r.descriptor)), jobs: &w.snapshotWrites, rank: w.acceptedOfferCount,
			timeout: w.getChunkTimeout(fromNodeID), getTime: w.loop.Now,
			sendPull: func(pull *peerpb.SnapshotPull) { r.sendPull(fromNodeID, pull) }, finish: r.handleStagedSnapshot,
		},
	}
	r.incoming.start()
	r.sendSnapshotNotices()
	w.activateReplica(r)
}

func (r *replica) sendPull(nodeID uint64, pull *peerpb.SnapshotPull) {
	r.send(nodeID, env.ClassBulk, &peerpb.PeerMessage{Body: &peerpb.PeerMessage_SnapshotPull{SnapshotPull: pull}})
}

func (r *replica) sendSnapshotNotices() {
	for _, nodeID := range r.getNewestDescriptor().ListReplicas() {
		if nodeID != r.worker.nodeID {
			r.sendPull(nodeID, &peerpb.SnapshotPull{TransferId: r.incoming.id})
		}
	}
}

func (r *replica) tickIncomingSnapshot() {
	switch transfer := r.incoming; {
	case transfer.isInstalling:
	case transfer.isComplete && r.worker.loop.Now()-transfer.progressTime <= transferTimeout:
		r.submitSnapshot()
	case transfer.isComplete || !transfer.tick(r.worker.view[transfer.fromNodeID].IsProcessConnected(transfer.fromIncarnation)):
		r.cancelIncomingSnapshot()
	}
	if r.incoming != nil {
		r.sendSnapshotNotices()
	}
}

func (r *replica) cancelIncomingSnapshot() {
	if r.incoming != nil {
		r.incoming.discard()
		if r.endIncomingSnapshot(); r.state == nil {
			r.worker.replicaStore.claims.releaseClaim(r.id)
		}
	}
}

func (r *replica) endIncomingSnapshot() {
	r.sendPull(r.incoming.fromNodeID, &peerpb.SnapshotPull{TransferId: r.incoming.id, Ended: true})
	r.incoming = nil
	r.worker.replicaStore.incomingCount.Add(-1)
}

func (r *replica) handleSnapshotChunk(chunk []byte) {
	switch transferID, sequence := decodeChunkHeader(chunk); {
	case r.incoming == nil:
	case r.incoming.id != transferID:
		r.incoming.handleProbeReply(transferID)
	case sequence > 0:
		r.incoming.handleChunk(sequence, chunk)
	case r.incoming.isWaiting():
		// The sender has ended the transfer.
		r.cancelIncomingSnapshot()
	}
}

func (r *replica) handleStagedSnapshot(err error) {
	if errors.Is(err, syscall.ENOSPC) {
		r.worker.snapshotBackoffs.recordFailure(r.id, r.worker.loop.Now())
	}
	if err != nil {
		r.worker.replicaStore.Logger.Warn("snapshot discarded", "partition_id", r.id, "error", err)
		r.cancelIncomingSnapshot()
		return
	}
	delete(r.worker.snapshotBackoffs, r.id)
	r.submitSnapshot()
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
	w, transfer := r.worker, r.incoming
	transfer.isInstalling = true
	// The snapshot's commit index says nothing about the old entries. A checkpoint
	// must not log it with them, or replay would apply entries that never committed.
	r.log.commit = r.getAppliedIndex()
	w.store.Flush()
	hasSkippedSplit := r.saveIntactRange(transfer.partition)
	// Without its mark in the log, the new state would count as complete after a crash.
	r.callAfterSync(func() {
		w.runtime.Go(func() {
			if hasSkippedSplit {
				w.replicaStore.Engine.Flush()
			}
			transfer.ingestion.Commit()
			w.loop.Post(func() { r.finishSnapshot(request) })
		})
	})
}

func (r *replica) finishSnapshot(request *pb.Message) {
	w := r.worker
	r.endIncomingSnapshot()
	w.metrics.Increment(metrics.SnapshotsInstalled)
	r.closeStandby()
	r.state = w.store.Load(r.id, w.loop.Now())
	r.retained.clear()
	r.log.reset(r.state.State.AppliedIndex, r.state.State.AppliedTerm)
	r.log.commit = r.getAppliedIndex()
	r.writeReset()
	r.callAfterSync(func() { r.deliverResponses(request.Responses) })
	// A snapshot may skip the addition of a replica, or an unsafe recovery.
	r.mark.additionIndex = r.getAppliedIndex()
	r.setDescriptor(r.state.State.Partition)
	r.checkDirectory()
}
