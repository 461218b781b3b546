package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// updateStandby builds a handoff's contexts on its target, one applied chunk at a time.
func (r *replica) updateStandby(chunk *api.HandoffChunk) {
	r.trackChunk(chunk, r.getAppliedIndex(), false)
	if r.leader != nil {
		r.leader.updateSplitStandby(chunk)
	}
	if r.standby != nil && r.standby.HasPredecessor() {
		return
	}
	if chunk.First {
		if r.closeStandby(); chunk.TargetId == r.host.set.NodeID {
			r.standby = txn.NewManager(&r.host.Resources, r.state)
		}
	}
	if r.standby != nil {
		r.standby.ImportChunk(chunk.Contexts)
	}
}

// keepSealedContexts lets this node serve again without an import if the target of its switch
// does not take over. The first entry of the next term uses or closes the standby.
func (l *leader) keepSealedContexts() {
	l.closeStandby()
	l.standby = l.manager.NewSuccessor()
}

func (r *replica) closeStandby() {
	if r.standby != nil {
		r.standby.Close()
		r.standby = nil
	}
}
