package proposal

import (
	"sync/atomic"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/partition/admission"
)

// maxSpareBufferCount and maxSpareBufferBytes bound the memory kept for encoding
// proposals. A buffer holds a busy partition's batch. maxChunkBufferBytes holds the handoff chunks of a turn.
const (
	maxSpareBufferCount = 32
	maxSpareBufferBytes = 1 << 20
	maxChunkBufferBytes = 4 << 20
)

// Batcher is what the queues of one loop share.
type Batcher struct {
	loop         *eventloop.Loop
	window       *admission.Window
	busyCount    int
	group        *BatcherGroup
	deferral     outcomeDeferral
	spareBuffers [][]byte
	// chunkBuffer holds the commands of the latest handoff chunks. One of the spare buffers would
	// have to grow for each chunk, and cost its page faults. chunkQueues need it until Raft has
	// copied their proposals.
	chunkBuffer []byte
	chunkQueues []*Queue
}

// BatcherGroup is the batchers of one node, whose batches share the syncs of its log and the packets
// of its connections. The zero value is empty.
type BatcherGroup struct {
	members []*Batcher
	// batchCount counts the batches of the loops that are not busy.
	batchCount atomic.Uint64
}

// NewBatcher returns the batcher of loop, which is busy from busyCount unapplied proposals on.
// Its queues count their proposals in window. No loop of the group may be running yet.
func (g *BatcherGroup) NewBatcher(loop *eventloop.Loop, window *admission.Window, busyCount int) *Batcher {
	b := &Batcher{loop: loop, window: window, busyCount: busyCount, group: g}
	g.members = append(g.members, b)
	return b
}

// NewQueue returns the queue of one term. wake must schedule a call of its IsBatchDue.
func (b *Batcher) NewQueue(wake func()) Queue {
	return Queue{batcher: b, wake: wake, voters: allVoterSets}
}

// Tick releases the deferred outcomes, so the loop must tick after each proposal.
func (b *Batcher) Tick() { b.deferral.tick(b) }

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
