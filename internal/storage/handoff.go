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

// GetSealedHandoff returns the encoded chunks of the handoff that the next term's
// first entry, or a split, would consume. It returns nil unless one is sealed.
func (p *Partition) GetSealedHandoff() [][]byte {
	if !p.State.HandoffSealed {
		return nil
	}
	if p.inheritedChunks != nil {
		return p.inheritedChunks
	}
	return p.handoffChunks
}

// GetHandoffChunks returns the applied chunks of the latest handoff, sealed or not.
func (p *Partition) GetHandoffChunks() [][]byte { return p.handoffChunks }

// passHandoffToChild stores the handoff with the child of a split only if one batch can take
// it. A larger one stays in memory. A replica that restarts before the child's first election
// then has none, which is safe: should it win, the contexts are lost as in any failover.
func (p *Partition) passHandoffToChild(child *Partition) {
	byteCount := 0
	for _, chunk := range p.handoffChunks {
		byteCount += len(chunk)
	}
	if child.State.HandoffSealed = true; byteCount <= maxUnsavedHandoffBytes {
		child.handoffChunks = p.handoffChunks
	} else {
		p.childChunks = p.handoffChunks
	}
}

// TakeChildHandoff returns the handoff that the engine lacks for the child of the entry
// that was applied last, or nil.
func (p *Partition) TakeChildHandoff() (chunks [][]byte) {
	chunks, p.childChunks = p.childChunks, nil
	return chunks
}

// InheritHandoff gives the result of TakeChildHandoff to the child, before it applies any entry.
func (p *Partition) InheritHandoff(chunks [][]byte) { p.inheritedChunks = chunks }

func (p *Partition) makeHandoffKey(chunkIndex uint32) []byte {
	return p.makeKey(kindHandoff, binary.BigEndian.AppendUint32(nil, chunkIndex))
}

func (p *Partition) applyHandoffChunk(chunk *logpb.HandoffChunk) {
	if chunk.FormatVersion != HandoffFormatVersion {
		panic(fmt.Errorf("handoff of partition %d has format version %d, expected %d", p.id, chunk.FormatVersion, HandoffFormatVersion))
	}
	if chunk.First {
		p.discardHandoff()
	}
	p.handoffChunks = append(p.handoffChunks, chunk.Contexts)
	p.State.HandoffSealed = chunk.Seal
	if p.unsavedHandoffBytes += len(chunk.Contexts); p.getStoreUnsavedBytes() > maxUnsavedHandoffBytes {
		// Deferring the chunks would only make one later flush write them all.
		p.saveHandoff()
	}
}

// getStoreUnsavedBytes returns the unsaved chunks of p and of the other partitions of its Store.
func (p *Partition) getStoreUnsavedBytes() int {
	byteCount := p.unsavedHandoffBytes
	for _, other := range p.store.modified {
		if other != p {
			byteCount += other.unsavedHandoffBytes
		}
	}
	return byteCount
}

func (p *Partition) discardHandoff() {
	for index := range p.State.HandoffChunkCount {
		p.store.delete(p.makeHandoffKey(index))
	}
	p.handoffChunks, p.State.HandoffChunkCount, p.State.HandoffSealed, p.unsavedHandoffBytes = nil, 0, false, 0
	p.inheritedChunks = nil
}

func (p *Partition) hasUnsavedHandoff() bool {
	return int(p.State.HandoffChunkCount) < len(p.handoffChunks)
}

// saveHandoff writes the chunks that the engine lacks. Most handoffs are consumed
// before the next flush and never get there.
func (p *Partition) saveHandoff() {
	p.unsavedHandoffBytes = 0
	for ; p.hasUnsavedHandoff(); p.State.HandoffChunkCount++ {
		p.store.set(p.makeHandoffKey(p.State.HandoffChunkCount), p.handoffChunks[p.State.HandoffChunkCount])
	}
}
