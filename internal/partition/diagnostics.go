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

// CollectDiagnostics calls done, on some loop, with up to limit elements per loop in each list.
func (s *Set) CollectDiagnostics(limit int, done func(*api.Diagnostics)) {
	results := make([]*api.Diagnostics, len(s.hosts))
	s.runOnHosts(func(index int, h *host, finished func()) {
		var managers []*txn.Manager
		for _, r := range h.replicas.Members() {
			if r.leader != nil && r.leader.isServing() && r.id != api.MetadataPartitionID {
				managers = append(managers, r.leader.manager)
			}
		}
		results[index] = h.CollectDiagnostics(managers, limit)
		results[index].Saturation = h.permits.getSaturation()
		finished()
	}, func() { done(api.MergeDiagnostics(results, limit)) })
}
