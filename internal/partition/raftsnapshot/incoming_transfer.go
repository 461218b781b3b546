package raftsnapshot

import (
	"time"

	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/util/jobqueue"
)

// incomingTransfer pulls the chunks of one transfer, and stages them in an ingestion.
//
// Each chunk that arrives in order widens the window, and a late one shrinks it to one
// chunk, so a slow link queues little more than it carries in pullRetryDelay.
//
// A late chunk may still be queued, so the receiver first sends a probe: a pull with an unused
// transfer ID. The sender replies that it has no such transfer, behind the
// chunks that it has sent. A sequence is pulled a second time only after that reply.
//
// It is not safe for concurrent use. Only its job uses ingestion while isStaging is set.
type incomingTransfer struct {
	offer                       *peerpb.SnapshotOffer
	fromNodeID, fromIncarnation uint64
	ingestion                   engine.Ingestion
	jobs                        *jobqueue.Queue
	// rank lets older transfers stage first. They then end one after another, and the
	// installation of each overlaps the staging of the next.
	rank     uint64
	timeout  *chunkTimeout
	getTime  func() time.Duration
	sendPull func(*peerpb.SnapshotPull)
	// finish reports that all chunks are staged, or why they cannot be.
	finish func(error)

	// chunks holds those that have arrived after stagedSequence, at
	// sequence % maxWindowChunkCount. All up to receivedSequence have arrived.
	chunks                           [maxWindowChunkCount][]byte
	stagedSequence, receivedSequence uint64
	// pulledSequence is that of the last pull.
	pulledSequence   uint64
	windowChunkCount uint64
	// progressTime is when the last chunk was staged.
	progressTime, pullTime time.Duration
	// Probe n has the offer's transfer ID plus n. Those up to staleProbeCount precede the last pull.
	probeCount, staleProbeCount uint64

	isStaging, isComplete, isClosed bool
	// isInstalling is set while the engine replaces the data of the replica.
	isInstalling bool
}

func (r *incomingTransfer) start() {
	r.windowChunkCount, r.progressTime = 1, r.getTime()
	r.pullChunks()
}

// isWaiting reports whether the transfer needs its sender. Until a chunk is staged, it may
// be the last.
func (r *incomingTransfer) isWaiting() bool { return !r.isComplete && !r.isStaging }

func (r *incomingTransfer) pullChunks() {
	maxSequence := min(r.receivedSequence+r.windowChunkCount, r.stagedSequence+maxWindowChunkCount)
	if r.pulledSequence > r.receivedSequence || maxSequence == r.receivedSequence {
		return
	}
	r.pulledSequence = r.receivedSequence + 1
	r.requestChunks(maxSequence)
}

func (r *incomingTransfer) requestChunks(maxSequence uint64) {
	r.pullTime, r.staleProbeCount = r.getTime(), r.probeCount
	r.sendPull(&peerpb.SnapshotPull{TransferId: r.offer.TransferId, Sequence: r.pulledSequence, MaxSequence: maxSequence})
}

// tick sends a probe after an unanswered pull. It reports false if the transfer should be given up.
func (r *incomingTransfer) tick(isSenderConnected bool) (isAlive bool) {
	now := r.getTime()
	if !r.isWaiting() || now-r.pullTime <= pullRetryDelay {
		return true
	}
	if !isSenderConnected {
		return false
	}
	if wait := now - r.progressTime; wait > r.timeout.duration {
		r.timeout.recordWait(wait)
		return false
	}
	r.pullTime, r.windowChunkCount = now, 1
	r.probeCount++
	r.sendPull(&peerpb.SnapshotPull{TransferId: r.offer.TransferId + r.probeCount, Sequence: r.pulledSequence})
	return true
}

// handleProbeReply repeats the last pull if transferID is that of a later probe.
func (r *incomingTransfer) handleProbeReply(transferID uint64) {
	if number := transferID - r.offer.TransferId; r.isWaiting() && number > r.staleProbeCount && number <= r.probeCount {
		r.requestChunks(0)
	}
}

// handleChunk takes ownership of chunk.
func (r *incomingTransfer) handleChunk(sequence uint64, chunk []byte) {
	if r.isComplete || sequence <= r.receivedSequence || sequence > r.stagedSequence+maxWindowChunkCount {
		return
	}
	if r.isWaiting() {
		r.timeout.recordWait(r.getTime() - r.progressTime)
	}
	r.chunks[sequence%maxWindowChunkCount] = chunk
	for r.receivedSequence < r.stagedSequence+maxWindowChunkCount && r.chunks[(r.receivedSequence+1)%maxWindowChunkCount] != nil {
		r.receivedSequence++
		r.windowChunkCount++
	}
	r.pullChunks()
	r.stageNextChunk()
}

func (r *incomingTransfer) stageNextChunk() {
	if r.isStaging || r.stagedSequence == r.receivedSequence {
		return
	}
	r.isStaging = true
	index := (r.stagedSequence + 1) % maxWindowChunkCount
	chunk, isLast, err := r.chunks[index], false, error(nil)
	r.jobs.AddJob(r.rank, func() { isLast, err = stageChunk(r.ingestion, chunk) }, func() {
		r.isStaging, r.chunks[index], r.progressTime = false, nil, r.getTime()
		r.stagedSequence++
		switch {
		case r.isClosed:
			r.discard()
		case isLast || err != nil:
			r.isComplete = true
			r.finish(err)
		default:
			r.pullChunks()
			r.stageNextChunk()
		}
	})
}

// discard deletes the staged data, after the job in progress. It must be the last call.
func (r *incomingTransfer) discard() {
	if r.isClosed = true; !r.isStaging {
		r.jobs.AddJob(0, r.ingestion.Discard, func() {})
	}
}
