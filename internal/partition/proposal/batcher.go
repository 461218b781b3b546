package proposal

import (
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/partition/admission"
)

// maxSpareBufferCount and maxSpareBufferBytes bound the memory kept for encoding
// proposals. A buffer holds a handoff chunk, or a busy partition's batch.
const (
	maxSpareBufferCount = 32
	maxSpareBufferBytes = 1 << 20
)

// Batcher is what the queues of one loop share.
type Batcher struct {
	loop         *eventloop.Loop
	window       *admission.Window
	busyCount    int
	deferral     outcomeDeferral
	spareBuffers [][]byte
	// chunkBuffer holds the command of the latest handoff chunk. One of the spare buffers would
	// have to grow for each chunk, and cost its page faults. chunkQueue needs it until Raft has
	// copied its proposals.
	chunkBuffer []byte
	chunkQueue  *Queue
}

// NewBatcher returns the batcher of loop, which is busy from busyCount unapplied proposals on.
// Its queues count their proposals in window.
func NewBatcher(loop *eventloop.Loop, window *admission.Window, busyCount int) *Batcher {
	return &Batcher{loop: loop, window: window, busyCount: busyCount}
}

// NewQueue returns the queue of one term. wake must schedule a call of its IsBatchDue.
func (b *Batcher) NewQueue(wake func()) Queue { return Queue{batcher: b, wake: wake} }

// Tick releases the deferred outcomes, so the loop must tick after each proposal.
func (b *Batcher) Tick() { b.deferral.tick() }

func (b *Batcher) isBusy() bool { return b.window.GetProposalCount() >= b.busyCount }

// acquireBuffer returns an empty buffer, which may have no capacity yet.
func (b *Batcher) acquireBuffer() (buffer []byte) {
	if last := len(b.spareBuffers) - 1; last >= 0 {
		buffer, b.spareBuffers[last] = b.spareBuffers[last], nil
		b.spareBuffers = b.spareBuffers[:last]
	}
	return buffer[:0]
}

func (b *Batcher) releaseBuffer(buffer []byte) {
	if len(b.spareBuffers) < maxSpareBufferCount && cap(buffer) > 0 && cap(buffer) <= maxSpareBufferBytes {
		b.spareBuffers = append(b.spareBuffers, buffer)
	}
}
