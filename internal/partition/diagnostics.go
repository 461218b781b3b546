package partition

import (
	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/txn"
)

// GetClient implements txn.Call.
func (c *call) GetClient() string {
	if client, isNamed := c.client.(env.NamedSender); isNamed {
		return client.GetClientName()
	}
	return ""
}

// GetConnection implements txn.Call.
func (c *call) GetConnection() env.Sender { return env.GetConnection(c.client) }

// CollectDiagnostics calls done, on some loop, with up to limit elements per loop in each list.
func (s *ReplicaStore) CollectDiagnostics(limit int, done func(*api.Diagnostics)) {
	results := make([]*api.Diagnostics, len(s.workers))
	s.runOnWorkers(func(index int, w *worker, finished func()) {
		var managers []*txn.Manager
		for _, r := range w.replicas.Members() {
			if r.leader != nil && r.leader.isServing() && r.id != api.MetadataPartitionID {
				managers = append(managers, r.leader.manager)
			}
		}
		results[index] = w.resources.CollectDiagnostics(managers, limit)
		results[index].Saturation = w.permits.GetSaturation()
		results[index].BusiestKey, results[index].FeedLags = w.loadSampler.FindBusiestKey(w.loop.Now()), w.resources.Feeds.ListLags(w.loop.Now())
		finished()
	}, func() { done(api.MergeDiagnostics(results, limit)) })
}
