package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// StartReceiptRead implements cleanstop.Node.
func (s *ReplicaStore) StartReceiptRead() (readID uint64) { return s.receipts.StartRead() }

// SetReceipts implements cleanstop.Node. Recoveries find the receipts in their next tick, and an idle
// leader must demote a voter whose receipt is gone.
func (s *ReplicaStore) SetReceipts(readID uint64, receipts []*api.StopReceipt) {
	if isChanged := s.receipts.Replace(readID, receipts); !isChanged {
		return
	}
	for _, w := range s.workers {
		w.loop.Post(func() {
			for _, r := range w.replicas.Members() {
				if r.leader != nil && slices.ContainsFunc(r.descriptor.Voters, func(id uint64) bool { return w.view[id].IsDead }) {
					w.activateReplica(r)
				}
			}
		})
	}
}

// SilenceReplicas makes the replicas of user partitions send nothing from now on. It calls done,
// on some loop, once their states are durable.
func (s *ReplicaStore) SilenceReplicas(done func([]*api.StoppedReplica)) {
	results := make([][]*api.StoppedReplica, len(s.workers))
	s.runOnWorkers(func(index int, w *worker, finished func()) {
		w.outbox.isSilenced = true
		for _, r := range slices.Clone(w.replicas.Members()) {
			if r.processReady(); r.isPaused() || r.state == nil || r.leader != nil {
				continue
			}
			if stopped := r.rejoin.DescribeStop(); stopped != nil {
				results[index] = append(results[index], stopped)
			}
		}
		w.logs.CallAfterSync(finished)
	}, func() { done(slices.Concat(results...)) })
}

// findStoppedVoter returns a voter that needs no demotion because it has a receipt, or 0.
func (l *leader) findStoppedVoter() uint64 {
	for _, id := range l.replica.descriptor.Voters {
		if id != l.worker.nodeID && l.worker.replicaStore.receipts.IsStopped(id, l.replica.descriptor, l.replica.getRecoveryCount(id)) {
			return id
		}
	}
	return 0
}
