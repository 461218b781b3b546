package partition

import "github.com/handoffdb/handoffdb/api"

// sampleRequest takes a request that the leader executes.
func (l *leader) sampleRequest(request *api.Request) {
	if sampler := &l.worker.loadSampler; sampler.IsDue() {
		sampler.AddSample(request, l.replica.descriptor, l.worker.loop.Now())
	}
}

// CollectLoads calls done, on some loop, with the load of each loop. It costs nothing per replica.
func (s *ReplicaStore) CollectLoads(done func([]*api.LoopLoad)) {
	loads := make([]*api.LoopLoad, len(s.workers))
	s.runOnWorkers(func(index int, w *worker, finished func()) {
		saturation := w.permits.GetSaturation()
		loads[index] = w.loadSampler.GetLoad(w.loop.Now(), saturation >= api.MinSaturation, func(id uint64) *api.Descriptor {
			if r := w.replicasByID[id]; r != nil && r.leader != nil && id != api.MetadataPartitionID {
				return r.descriptor
			}
			return nil
		})
		loads[index].Saturation = saturation
		finished()
	}, func() { done(loads) })
}
