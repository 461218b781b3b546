package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn"
)

const (
	// maxCopyCount bounds the switches of a node that copy at the same time, and so
	// how long their chunks delay its other work. Each loop has at least one.
	maxCopyCount = 4
	// copyWindowChunks is how far copying runs ahead of the target's acknowledgements.
	copyWindowChunks = 2
	// maxQuietTickCount is the number of ticks without an acknowledgement from the
	// target after which the leader replicates to the third voter again.
	maxQuietTickCount = 3
)

// handoffCopy is the progress of phaseCopying.
type handoffCopy struct {
	// remainingChunks bounds the phase, in case contexts change as fast as they are
	// copied. It is 0 once the last chunk is proposed.
	remainingChunks int
	// pendingIndexes are the chunks that the target has not acknowledged.
	pendingIndexes []uint64
	lastIndex      uint64
	// isTargetOnly withholds the log from the third voter, which then gets the chunks
	// from the new leader. That halves what a drained node sends.
	isTargetOnly bool
}

// copyScheduler orders the switches of a host that copy their handoff.
type copyScheduler struct {
	queued, running []*leader
	// buffer holds the chunk being exported.
	buffer []byte
	// backgroundBytes is the size of all background copies.
	backgroundBytes int
	// backgroundTime is the time up to which their rate is reserved.
	backgroundTime time.Duration
}

func (l *leader) queueCopy() {
	l.enterPhase(phaseQueued)
	l.host.copies.queued = append(l.host.copies.queued, l)
	l.host.startQueuedCopies()
}

// releaseCopySlot lets a queued switch start copying.
func (l *leader) releaseCopySlot() {
	copies, isSame := &l.host.copies, func(other *leader) bool { return other == l }
	copies.queued, copies.running = slices.DeleteFunc(copies.queued, isSame), slices.DeleteFunc(copies.running, isSame)
	l.host.startQueuedCopies()
}

// startQueuedCopies prefers a target that receives no copy yet, since targets build
// their contexts in parallel.
func (h *host) startQueuedCopies() {
	copies := &h.copies
	hasFreeTarget := func(l *leader) bool {
		return !slices.ContainsFunc(copies.running, func(other *leader) bool { return other.change.targetID == l.change.targetID })
	}
	for len(copies.running) < max(1, maxCopyCount/len(h.set.hosts)) && len(copies.queued) > 0 {
		index := max(0, slices.IndexFunc(copies.queued, hasFreeTarget))
		l := copies.queued[index]
		copies.queued, copies.running = slices.Delete(copies.queued, index, index+1), append(copies.running, l)
		l.startCopy()
	}
}

func (l *leader) startCopy() {
	byteCount, settings := l.manager.GetUncopiedBytes(), &l.host.set.Settings
	l.change.copy = handoffCopy{
		remainingChunks: 2 * (byteCount/settings.BulkBytes + 1),
		// The third voter must stay within the log that the target keeps in memory.
		isTargetOnly: byteCount <= settings.ReplicaLogBytes/4,
	}
	l.getFollower(l.change.targetID).quietTickCount = 0
	l.enterPhase(phaseCopying)
}

// advanceCopy logs one chunk whenever the window has room, and ends the phase when
// the target has applied the last.
func (l *leader) advanceCopy() {
	h, change, progress, target := l.host, l.change, &l.change.copy, l.getFollower(l.change.targetID)
	progress.pendingIndexes = slices.DeleteFunc(progress.pendingIndexes, func(index uint64) bool { return index <= target.matchIndex })
	switch {
	case progress.remainingChunks > 0 && len(progress.pendingIndexes) < copyWindowChunks:
		l.copyChunk()
	case progress.remainingChunks == 0 && target.appliedIndex >= progress.lastIndex:
		l.startDrainPhase()
	case h.Loop.Now()-change.probeTime > catchUpTimeout:
		l.abandonSwitch()
	case len(progress.pendingIndexes) == 0 && l.log.commit >= progress.lastIndex && !target.needsHeartbeat:
		// The heartbeat carries the commit index, and its answer the applied index.
		target.needsHeartbeat = true
		l.sendHeartbeats()
	}
}

func (l *leader) copyChunk() {
	h, progress := l.host, &l.change.copy
	chunk, isComplete := l.manager.ExportChunk(h.copies.buffer[:0])
	if progress.remainingChunks--; isComplete {
		progress.remainingChunks = 0
	}
	l.proposeChunk(chunk)
	h.copies.buffer = chunk.Contexts
	progress.lastIndex = l.log.getLastIndex() + uint64(len(l.unsubmitted))
	progress.pendingIndexes = append(progress.pendingIndexes, progress.lastIndex)
	l.change.probeTime = h.Loop.Now()
}

// tickCopy keeps commits from depending on a target that has stopped acknowledging.
func (l *leader) tickCopy() {
	if l.change.copy.isTargetOnly && l.getFollower(l.change.targetID).quietTickCount >= maxQuietTickCount {
		l.change.copy.isTargetOnly = false
	}
}

// isWithheldFrom reports whether nodeID gets no entries for now. The target and the
// leader must be a majority, which they are not while the leader's log is slow.
func (l *leader) isWithheldFrom(nodeID uint64) bool {
	return l.change != nil && l.change.copy.isTargetOnly && nodeID != l.change.targetID &&
		len(l.descriptor.Voters) == 3 && l.descriptor.HasVoter(nodeID) && !l.isChangingMembership &&
		l.host.view[l.host.set.NodeID].IsHealthy() && !l.host.view[l.host.set.NodeID].IsDegraded
}

// updateStandby builds a handoff's contexts on its target, one applied chunk at a time.
func (r *replica) updateStandby(chunk *api.HandoffChunk) {
	if chunk.First {
		if r.closeStandby(); chunk.TargetId == r.host.set.NodeID {
			r.standby = txn.NewManager(&r.host.Resources, r.state)
		}
	}
	if r.standby != nil {
		r.standby.ImportChunk(chunk.Contexts)
	}
}

func (r *replica) closeStandby() {
	if r.standby != nil {
		r.standby.Close()
		r.standby = nil
	}
}
