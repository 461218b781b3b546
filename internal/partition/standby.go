package partition

import (
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// maxImportChunkCount is the size of a handoff, 4 MiB by default, that a leader imports after its
// election within a few hundred milliseconds.
const maxImportChunkCount = 16

// updateStandby builds a handoff's contexts on its target, one applied chunk at a time.
func (r *replica) updateStandby(chunk *logpb.HandoffChunk) {
	// Switches between other nodes must not prolong a drain.
	if w := r.worker; !w.view[w.nodeID].IsDraining {
		w.drain.RecordAppliedChunk(chunk, r.locateChunk(r.getAppliedIndex()))
	}
	if r.leader != nil {
		r.leader.updateSplitStandby(chunk)
	}
	if r.standby != nil && r.standby.HasPredecessor() {
		return
	}
	if chunk.First {
		if r.closeStandby(); chunk.TargetId == r.worker.nodeID {
			r.standby = txn.NewManager(&r.worker.resources, r.state)
		}
	}
	if chunk.TargetId != r.worker.nodeID {
		r.updateThirdVoterStandby(chunk.TargetId)
	} else if r.standby != nil {
		// Earlier chunks may have named no target, and still await their step.
		r.standby.ImportStep(r.state.Handoff.GetChunks())
	}
}

// updateThirdVoterStandby builds a large handoff for targetID here too, since this voter may win
// the election if the switch fails. That is bulk work, so it delays no later entry.
func (r *replica) updateThirdVoterStandby(targetID uint64) {
	chunkCount := len(r.state.Handoff.GetChunks())
	switch {
	case r.standby != nil && r.standby.GetImportedCount() == chunkCount-1:
	case r.standby == nil && chunkCount == maxImportChunkCount+1 && r.leader == nil && r.isVoter() && targetID != 0 && targetID != r.group.GetLeaderID():
		r.standby = txn.NewManager(&r.worker.resources, r.state)
	default:
		// There is no standby, or its next step is scheduled.
		return
	}
	r.scheduleStandbyStep(r.standby)
}

// scheduleStandbyStep continues until standby has all applied chunks. It discards standby rather
// than take memory that the loop's own transactions need.
func (r *replica) scheduleStandbyStep(standby *txn.Manager) {
	r.worker.postBulk(func() {
		switch {
		case r.standby != standby:
		case !standby.HasMemoryForCopies(0):
			r.closeStandby()
		case !standby.ImportStep(r.state.Handoff.GetChunks()):
			r.scheduleStandbyStep(standby)
		}
	})
}

// keepSealedContexts lets this node serve again without an import if the target of its switch
// does not take over. The first entry of the next term uses or closes the standby.
func (l *leader) keepSealedContexts() {
	l.replica.closeStandby()
	l.replica.standby = l.manager.NewSuccessor()
}

func (r *replica) closeStandby() {
	if r.standby != nil {
		r.standby.Close()
		r.standby = nil
	}
}
