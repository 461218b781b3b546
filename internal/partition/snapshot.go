package partition

import (
	"bytes"
	"time"

	"go.etcd.io/raft/v3"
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

// outgoingSnapshot is a transfer at the leader.
type outgoingSnapshot struct {
	id    uint64
	index uint64
	view  engine.Snapshot
	// spans are the keys that remain to be read.
	spans []engine.Span
	// chunk is the last one sent, kept for a repeated pull.
	chunk     *api.SnapshotChunk
	isReading bool
	deadline  time.Duration
}

// incomingSnapshot is a transfer at the follower.
type incomingSnapshot struct {
	id, fromNodeID uint64
	message        *pb.Message
	partition      *api.Descriptor
	ingestion      engine.Ingestion
	nextSequence   uint64
	progressTime   time.Duration
	pullTime       time.Duration
	// isInstalling pauses the replica while the engine replaces its data.
	isInstalling bool
}

func (l *leader) offerSnapshot(message *pb.Message) {
	h, f := l.host, l.getFollower(message.GetTo())
	l.closeOutgoingSnapshot(f)
	if h.set.outgoingCount.Add(1) > maxTransferCount {
		h.set.outgoingCount.Add(-1)
		l.raft.ReportSnapshot(f.nodeID, raft.SnapshotFailure)
		return
	}
	h.store.Flush()
	message.Snapshot, _ = raftStorage{l.replica}.Snapshot()
	f.outgoing = &outgoingSnapshot{
		id: h.Runtime.GetRandom(), index: l.getAppliedIndex(), view: h.set.Engine.NewSnapshot(),
		spans: storage.ListSpans(l.descriptor), deadline: h.Loop.Now() + offerTimeout,
	}
	offer := &api.SnapshotOffer{TransferId: f.outgoing.id, Message: api.MustMarshal(message), Partition: l.descriptor}
	l.send(f.nodeID, env.ClassBulk, &api.PeerMessage{Body: &api.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
	h.activateReplica(l.replica)
}

func (l *leader) closeOutgoingSnapshot(f *follower) {
	if f.outgoing != nil {
		f.outgoing.view.Close()
		f.outgoing = nil
		l.host.set.outgoingCount.Add(-1)
	}
}

// endOutgoingSnapshot lets Raft probe the follower, or offer another snapshot.
func (l *leader) endOutgoingSnapshot(f *follower, status raft.SnapshotStatus) {
	l.closeOutgoingSnapshot(f)
	l.raft.ReportSnapshot(f.nodeID, status)
	f.needsHeartbeat = true
	l.sendHeartbeats()
}

func (l *leader) tickOutgoingSnapshot(f *follower) {
	if f.outgoing != nil && (l.host.Loop.Now() >= f.outgoing.deadline && !f.outgoing.isReading || !l.host.view[f.nodeID].IsReachable) {
		l.endOutgoingSnapshot(f, raft.SnapshotFailure)
	}
}

func (r *replica) handleSnapshotPull(fromNodeID uint64, pull *api.SnapshotPull) {
	l := r.leader
	if l == nil {
		return
	}
	h, f := r.host, l.getFollower(fromNodeID)
	transfer := f.outgoing
	if transfer == nil || transfer.id != pull.TransferId || transfer.isReading {
		return
	}
	sendChunk := func() {
		transfer.deadline = h.Loop.Now() + transferTimeout
		r.send(fromNodeID, env.ClassBulk, &api.PeerMessage{Body: &api.PeerMessage_SnapshotChunk{SnapshotChunk: transfer.chunk}})
	}
	if last := transfer.chunk.GetSequence(); pull.Sequence == last && last > 0 {
		sendChunk()
	} else if pull.Sequence == last+1 {
		transfer.isReading = true
		h.scheduleBulk(bulkJob{
			byteCount: min(h.Settings.BulkBytes, proto.Size(transfer.chunk)), isBlocked: func() bool { return false },
			run: func() {
				if f.outgoing == transfer {
					transfer.isReading = false
					transfer.readChunk(h.Settings.BulkBytes)
					sendChunk()
				}
			},
		})
	}
}

func (t *outgoingSnapshot) readChunk(maxBytes int) {
	const rowOverheadBytes = 32
	chunk := &api.SnapshotChunk{TransferId: t.id, Sequence: t.chunk.GetSequence() + 1}
	for byteCount := 0; len(t.spans) > 0 && byteCount < maxBytes; {
		iterator := t.view.NewIterator(t.spans[0])
		for byteCount < maxBytes && iterator.Next() {
			row := &api.Row{Key: bytes.Clone(iterator.Key()), Value: bytes.Clone(iterator.Value())}
			chunk.Rows = append(chunk.Rows, row)
			byteCount += len(row.Key) + len(row.Value) + rowOverheadBytes
		}
		if byteCount >= maxBytes && iterator.Next() {
			t.spans[0].Start = bytes.Clone(iterator.Key())
		} else {
			t.spans = t.spans[1:]
		}
		iterator.Close()
	}
	chunk.Last = len(t.spans) == 0
	t.chunk = chunk
}

func (r *replica) handleSnapshotOffer(fromNodeID uint64, offer *api.SnapshotOffer) {
	h, message := r.host, &pb.Message{}
	if r.processReady(); r.isPaused() || h.Runtime.IsDiskFull() || proto.Unmarshal(offer.Message, message) != nil || message.GetTerm() < r.log.term {
		return
	}
	if message.GetSnapshot().GetMetadata().GetIndex() <= r.log.commit {
		r.step(message) // Raft answers with its commit index.
		return
	}
	if r.incoming != nil && r.incoming.id == offer.TransferId {
		return
	}
	r.cancelIncomingSnapshot()
	// The snapshot replaces the replica's whole range, which a split may have narrowed.
	replaced := r.descriptor
	if r.state == nil {
		if replaced = offer.Partition; !h.set.claimRange(replaced, true) {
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
	h.activateReplica(r)
}

func (r *replica) pullChunk() {
	transfer := r.incoming
	transfer.pullTime = r.host.Loop.Now()
	pull := &api.SnapshotPull{TransferId: transfer.id, Sequence: transfer.nextSequence}
	r.send(transfer.fromNodeID, env.ClassBulk, &api.PeerMessage{Body: &api.PeerMessage_SnapshotPull{SnapshotPull: pull}})
}

func (r *replica) tickIncomingSnapshot() {
	switch transfer, now := r.incoming, r.host.Loop.Now(); {
	case transfer.isInstalling:
	case now-transfer.progressTime > transferTimeout || transfer.message.GetTerm() < r.log.term:
		r.cancelIncomingSnapshot()
	case now-transfer.pullTime > pullRetryDelay:
		r.pullChunk()
	}
}

func (r *replica) cancelIncomingSnapshot() {
	if r.incoming != nil {
		r.incoming.ingestion.Discard()
		r.incoming = nil
		r.host.set.incomingCount.Add(-1)
	}
}

func (r *replica) handleSnapshotChunk(chunk *api.SnapshotChunk) {
	transfer := r.incoming
	if transfer == nil || transfer.id != chunk.TransferId || chunk.Sequence != transfer.nextSequence {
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
	if !chunk.Last {
		return
	}
	// Raft may find that it no longer needs the snapshot.
	if r.processReady(); r.incoming == transfer {
		r.step(transfer.message)
		r.processReady()
	}
	if !transfer.isInstalling {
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
	h.Runtime.Go(func() {
		transfer.ingestion.Commit()
		h.Loop.Post(func() { r.finishSnapshot(request) })
	})
}

func (r *replica) finishSnapshot(request *pb.Message) {
	h := r.host
	r.incoming = nil
	h.set.incomingCount.Add(-1)
	h.Metrics.Increment(metrics.SnapshotsInstalled)
	r.closeStandby()
	r.state = h.store.Load(r.id, h.Loop.Now())
	r.log.reset(r.state.State.AppliedIndex, r.state.State.AppliedTerm)
	r.log.commit = r.getAppliedIndex()
	r.writeReset()
	r.callAfterSync(func() { r.deliverResponses(request.Responses) })
	r.setDescriptor(r.state.State.Partition)
	r.checkDirectory()
}
