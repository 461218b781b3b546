package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// splitStandby builds the contexts of both halves on the leader's node, one applied chunk at
// a time, so that the pause of a split does not grow with them.
type splitStandby struct {
	parent *txn.Manager
	// child is used only on the loop of childWorker.
	child       *txn.Manager
	childWorker *worker
}

func (l *leader) updateSplitStandby(chunk *logpb.HandoffChunk) {
	if chunk.First {
		if l.closeSplitStandby(); l.split != nil && !chunk.Seal && l.manager.HasMemoryForCopies(2) {
			l.startSplitStandby(l.split.split)
		}
	}
	if s := l.splitStandby; s != nil {
		s.parent.ImportChunk(chunk.Contexts)
		s.childWorker.loop.Post(func() {
			defer s.childWorker.chargeBulkSince(s.childWorker.loop.ReadClock())
			s.child.ImportChunk(chunk.Contexts)
		})
	}
}

func (l *leader) startSplitStandby(split *api.Split) {
	s := &splitStandby{
		parent:      txn.NewManagerForRange(&l.worker.resources, &api.Descriptor{Id: l.replica.id, Start: l.replica.descriptor.Start, End: split.Key}),
		childWorker: l.worker.replicaStore.getWorker(split.ChildId),
	}
	child := &api.Descriptor{Id: split.ChildId, Start: split.Key, End: l.replica.descriptor.End}
	s.childWorker.loop.Post(func() { s.child = txn.NewManagerForRange(&s.childWorker.resources, child) })
	l.splitStandby = s
}

func (l *leader) closeSplitStandby() {
	if s := l.splitStandby; s != nil {
		l.splitStandby = nil
		s.parent.Close()
		s.childWorker.loop.Post(func() { s.child.Close() })
	}
}

// adoptSplitStandby gives the parent of an applied split its standby, if any. The result does
// the same for the child, on its loop.
func (r *replica) adoptSplitStandby() (adoptInChild func(child *replica)) {
	if r.leader == nil || r.leader.splitStandby == nil {
		return func(*replica) {}
	}
	s := r.leader.splitStandby
	r.leader.splitStandby, r.standby = nil, s.parent
	s.parent.SetPartition(r.state)
	return func(child *replica) {
		child.standby = s.child
		s.child.SetPartition(child.state)
	}
}
