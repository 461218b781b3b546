package raftsnapshot

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/util/jobqueue"
)

// outgoingTransfer answers the pulls of one transfer. It reads a chunk only once the receiver
// has room for it, and keeps it until the receiver has it.
//
// It is not safe for concurrent use. Only its job uses reader while isReading is set.
type outgoingTransfer struct {
	id, toNodeID, toIncarnation uint64
	// index is that of the last entry in the snapshot.
	index      uint64
	reader     chunkReader
	chunkBytes int
	jobs       *jobqueue.Queue
	// sendChunk does not retain chunk.
	sendChunk func(chunk []byte)

	// chunks holds those from pulledSequence to sentSequence, at sequence % maxWindowChunkCount.
	//
	// Invariant: sentSequence <= maxSequence < pulledSequence + maxWindowChunkCount.
	chunks                                    [maxWindowChunkCount][]byte
	pulledSequence, sentSequence, maxSequence uint64
	// deadline is when the transfer ends unless the receiver is heard from.
	deadline time.Duration

	isReading, hasSentLast, isClosed bool
}

// handlePull ignores a pull that a later one has overtaken.
func (s *outgoingTransfer) handlePull(pull *peerpb.SnapshotPull, now time.Duration) {
	s.deadline = now + transferTimeout
	if pull.Sequence == 0 || pull.Sequence < s.pulledSequence || pull.Sequence > s.sentSequence+1 {
		return
	}
	s.pulledSequence = pull.Sequence
	s.maxSequence = min(max(s.maxSequence, pull.Sequence, pull.MaxSequence), pull.Sequence+maxWindowChunkCount-1)
	if pull.MaxSequence == 0 && pull.Sequence <= s.sentSequence {
		s.sendChunk(s.chunks[pull.Sequence%maxWindowChunkCount])
	}
	s.readNextChunk()
}

func (s *outgoingTransfer) readNextChunk() {
	if s.isReading || s.hasSentLast || s.sentSequence == s.maxSequence {
		return
	}
	s.isReading = true
	sequence, isLast := s.sentSequence+1, false
	chunk := &s.chunks[sequence%maxWindowChunkCount]
	// All reads have one rank, since a receiver that is kept waiting gives up.
	s.jobs.AddJob(0, func() {
		*chunk, isLast = s.reader.appendChunk((*chunk)[:0], s.id, sequence, s.chunkBytes)
	}, func() {
		if s.isReading = false; s.isClosed {
			s.reader.view.Close()
			return
		}
		s.sentSequence, s.hasSentLast = sequence, isLast
		s.readNextChunk()
		s.sendChunk(*chunk)
	})
}

// close releases the engine snapshot, after the read in progress. It must be the last call.
func (s *outgoingTransfer) close() {
	if s.isClosed = true; !s.isReading {
		s.reader.view.Close()
	}
}
