package storage

import (
	"encoding/binary"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// A leader of format version 1 did not measure its entries, so one can write more than
// an engine batch or the memory holds. Such an entry reaches the engine in several
// batches, each with the position at which applying it continues after a crash.

// defaultMaxBatchBytes exceeds what an entry writes that its leader has measured.
const defaultMaxBatchBytes = 64 << 20

// partialStateTag starts a state record that has a position. It is no protobuf tag, so
// a build that cannot continue the entry refuses the record and does not apply it twice.
const partialStateTag = 0

func (p *Partition) isBatchFull() bool { return p.store.bufferedBytes >= p.store.maxBatchBytes }

// savePartialEntry makes the current entry durable up to position, which is above 0.
// Waiting for the engine bounds the memory of its batches.
func (p *Partition) savePartialEntry(position int) {
	p.entryPosition = position
	p.markModified()
	p.store.Flush()
	p.store.engine.Flush()
}

func encodeState(state *logpb.PartitionState, entryPosition int) []byte {
	if entryPosition == 0 {
		return api.MustMarshal(state)
	}
	return api.MustAppend(binary.AppendUvarint([]byte{partialStateTag}, uint64(entryPosition)), state)
}

func decodeState(encoded []byte) (state *logpb.PartitionState, entryPosition int) {
	if encoded[0] == partialStateTag {
		position, length := binary.Uvarint(encoded[1:])
		encoded, entryPosition = encoded[1+length:], int(position)
	}
	return api.MustUnmarshal(encoded, &logpb.PartitionState{}), entryPosition
}
