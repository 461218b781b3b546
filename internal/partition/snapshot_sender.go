package partition

import (
	"bytes"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/engine"
	"github.com/handoffdb/handoffdb/internal/env"
	"github.com/handoffdb/handoffdb/internal/metrics"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// outgoingSnapshot is a transfer at its sender, which may no longer be the leader.
type outgoingSnapshot struct {
	id, toNodeID uint64
	index        uint64
	view         engine.Snapshot
	// spans are the keys that remain to be read.
	spans []engine.Span
	// chunk is the last one sent, kept for a repeated pull.
	chunk     *api.SnapshotChunk
	isReading bool
	deadline  time.Duration
}

// findOutgoingSnapshot returns the transfer to nodeID, or nil.
func (r *replica) findOutgoingSnapshot(nodeID uint64) *outgoingSnapshot {
	for _, transfer := range r.outgoing {
		if transfer.toNodeID == nodeID {
			return transfer
		}
	}
	return nil
}

// offerSnapshot starts a transfer, unless the follower is receiving one or this node
// has no capacity for it.
func (l *leader) offerSnapshot(nodeID uint64) (isOffered bool) {
	h, f := l.host, l.getFollower(nodeID)
	if l.isReceivingSnapshot(f.nodeID) {
		return false
	}
	l.closeOutgoingSnapshot(l.findOutgoingSnapshot(f.nodeID))
	if h.set.outgoingCount.Add(1) > maxTransferCount {
		h.set.outgoingCount.Add(-1)
		return false
	}
	h.store.Flush()
	message := &pb.Message{Type: pb.MsgSnap.Enum(), From: new(h.set.NodeID), To: new(nodeID), Term: new(l.log.term)}
	message.Snapshot, _ = raftStorage{l.replica}.Snapshot()
	transfer := &outgoingSnapshot{
		id: h.Runtime.GetRandom(), toNodeID: f.nodeID, index: l.getAppliedIndex(), view: h.set.Engine.NewSnapshot(),
		spans: storage.ListSpans(l.descriptor), deadline: h.Loop.Now() + offerTimeout,
	}
	l.outgoing = append(l.outgoing, transfer)
	offer := &api.SnapshotOffer{TransferId: transfer.id, Message: api.MustMarshal(message), Partition: l.descriptor}
	l.send(f.nodeID, env.ClassBulk, &api.PeerMessage{Body: &api.PeerMessage_SnapshotOffer{SnapshotOffer: offer}})
	h.activateReplica(l.replica)
	return true
}

// closeOutgoingSnapshot releases transfer, which may be nil, and tells its receiver.
func (r *replica) closeOutgoingSnapshot(transfer *outgoingSnapshot) {
	if transfer == nil {
		return
	}
	transfer.view.Close()
	r.outgoing = slices.DeleteFunc(r.outgoing, func(other *outgoingSnapshot) bool { return other == transfer })
	r.host.set.outgoingCount.Add(-1)
	if transfer.chunk.GetLast() {
		r.host.Metrics.Increment(metrics.SnapshotsSent)
	}
	r.sendChunk(transfer.toNodeID, &api.SnapshotChunk{TransferId: transfer.id})
}

// endOutgoingSnapshot also lets a leader probe the follower again.
func (r *replica) endOutgoingSnapshot(transfer *outgoingSnapshot) {
	r.closeOutgoingSnapshot(transfer)
	if l := r.leader; l != nil {
		l.getFollower(transfer.toNodeID).restartProbing()
		l.getFollower(transfer.toNodeID).needsHeartbeat = true
		l.sendHeartbeats()
	}
}

func (r *replica) tickOutgoingSnapshots() {
	for _, transfer := range slices.Clone(r.outgoing) {
		if r.host.Loop.Now() >= transfer.deadline && !transfer.isReading || !r.host.view[transfer.toNodeID].IsReachable {
			r.endOutgoingSnapshot(transfer)
		}
	}
}

func (r *replica) sendChunk(nodeID uint64, chunk *api.SnapshotChunk) {
	r.send(nodeID, env.ClassBulk, &api.PeerMessage{Body: &api.PeerMessage_SnapshotChunk{SnapshotChunk: chunk}})
}

func (r *replica) handleSnapshotPull(fromNodeID uint64, pull *api.SnapshotPull) {
	h, transfer := r.host, r.findOutgoingSnapshot(fromNodeID)
	if !pull.Ended {
		r.recordSnapshotProgress(fromNodeID)
	}
	if transfer == nil || transfer.id != pull.TransferId {
		if pull.Sequence > 0 {
			r.sendChunk(fromNodeID, &api.SnapshotChunk{TransferId: pull.TransferId})
		}
		return
	}
	transfer.deadline = h.Loop.Now() + transferTimeout
	switch last := transfer.chunk.GetSequence(); {
	case pull.Ended:
		r.endOutgoingSnapshot(transfer)
	case pull.Sequence == 0 || transfer.isReading:
	case pull.Sequence == last:
		r.sendChunk(fromNodeID, transfer.chunk)
	case pull.Sequence == last+1:
		transfer.isReading = true
		h.scheduleBulk(bulkJob{
			byteCount: min(h.Settings.BulkBytes, proto.Size(transfer.chunk)), isBlocked: func() bool { return false },
			run: func() {
				if slices.Contains(r.outgoing, transfer) {
					transfer.isReading = false
					transfer.readChunk(h.Settings.BulkBytes)
					r.sendChunk(fromNodeID, transfer.chunk)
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
