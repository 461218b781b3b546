package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// HandoffFormatVersion is the version of logpb.TransactionContexts.
const HandoffFormatVersion = 1

// maxUnsavedHandoffBytes bounds the chunks of all partitions that one engine batch must take, and
// so one turn of the loop. A few partitions with thousands of payments' contexts stay below it.
const maxUnsavedHandoffBytes = 8 << 20

// Handoff holds the open transactions that a leader has logged for its successor.
//
// Invariant: chunks is the handoff from its first chunk on, or empty. A replica that lacks the beginning has no
// handoff, which is safe: should it win the next election, the contexts are lost as in any failover.
type Handoff struct {
	keySpace
	// Handoff changes HandoffChunkCount and HandoffSealed of state.
	state *logpb.PartitionState
	// The engine has state.HandoffChunkCount of chunks, and unsavedBytes is the size of the others.
	chunks       [][]byte
	unsavedBytes int
	// isVolatile is set if the engine gets none of chunks, so that a restart or a Raft snapshot omits them.
	isVolatile bool
	// childChunks is the result of TakeChildChunks, and inheritedChunks the argument of InheritChunks.
	childChunks, inheritedChunks [][]byte
}

// GetSealedChunks returns the encoded chunks of the handoff that the next term's
// first entry, or a split, would consume. It returns nil unless one is sealed.
func (h *Handoff) GetSealedChunks() [][]byte {
	if !h.state.HandoffSealed {
		return nil
	}
	if h.inheritedChunks != nil {
		return h.inheritedChunks
	}
	return h.chunks
}

// GetChunks returns the applied chunks of the latest handoff, sealed or not.
func (h *Handoff) GetChunks() [][]byte { return h.chunks }

// passToChild stores the handoff with the child of a split only if one batch can take
// it. A larger one stays in memory. A replica that restarts before the child's first election
// then has none, which is safe: should it win, the contexts are lost as in any failover.
func (h *Handoff) passToChild(child *Handoff) {
	byteCount := 0
	for _, chunk := range h.chunks {
		byteCount += len(chunk)
	}
	if child.state.HandoffSealed = true; byteCount <= maxUnsavedHandoffBytes {
		child.chunks = h.chunks
	} else {
		h.childChunks = h.chunks
	}
}

// TakeChildChunks returns the handoff that the engine lacks for the child of the entry
// that was applied last, or nil.
func (h *Handoff) TakeChildChunks() (chunks [][]byte) {
	chunks, h.childChunks = h.childChunks, nil
	return chunks
}

// InheritChunks gives the result of TakeChildChunks to the child, before it applies any entry.
func (h *Handoff) InheritChunks(chunks [][]byte) { h.inheritedChunks = chunks }

func (h *Handoff) makeHandoffKey(chunkIndex uint32) []byte {
	return h.makeKey(kindHandoff, binary.BigEndian.AppendUint32(nil, chunkIndex))
}

func (h *Handoff) applyChunk(chunk *logpb.HandoffChunk) {
	if chunk.FormatVersion != HandoffFormatVersion {
		panic(fmt.Errorf("handoff of partition %d has format version %d, expected %d", h.id, chunk.FormatVersion, HandoffFormatVersion))
	}
	if chunk.First {
		h.discardChunks()
	}
	if h.state.HandoffSealed = chunk.Seal; !chunk.First && len(h.chunks) == 0 {
		return
	}
	if h.chunks = append(h.chunks, chunk.Contexts); h.isVolatile {
		return
	}
	switch h.unsavedBytes += len(chunk.Contexts); {
	case h.getStoreUnsavedBytes() <= maxUnsavedHandoffBytes:
	case h.store.AllowsVolatileHandoffs():
		// Their flushes and compactions would cost several times as much as the rest of the switch.
		h.deleteSavedChunks()
		h.isVolatile = true
	default:
		// Deferring the chunks would only make one later flush write them all.
		h.saveChunks()
	}
}

// getStoreUnsavedBytes returns the unsaved chunks of h and of the other partitions of its Store.
func (h *Handoff) getStoreUnsavedBytes() int {
	byteCount := h.unsavedBytes
	for _, other := range h.store.modified {
		if &other.Handoff != h {
			byteCount += other.Handoff.unsavedBytes
		}
	}
	return byteCount
}

func (h *Handoff) deleteSavedChunks() {
	for index := range h.state.HandoffChunkCount {
		h.store.delete(h.makeHandoffKey(index))
	}
	h.state.HandoffChunkCount, h.unsavedBytes = 0, 0
}

func (h *Handoff) discardChunks() {
	h.deleteSavedChunks()
	h.chunks, h.inheritedChunks, h.state.HandoffSealed, h.isVolatile = nil, nil, false, false
}

func (h *Handoff) hasUnsavedChunks() bool {
	return !h.isVolatile && int(h.state.HandoffChunkCount) < len(h.chunks)
}

// saveChunks writes the chunks that the engine lacks. Most handoffs are consumed
// before the next flush and never get there.
func (h *Handoff) saveChunks() {
	h.unsavedBytes = 0
	for ; h.hasUnsavedChunks(); h.state.HandoffChunkCount++ {
		h.store.set(h.makeHandoffKey(h.state.HandoffChunkCount), h.chunks[h.state.HandoffChunkCount])
	}
}
