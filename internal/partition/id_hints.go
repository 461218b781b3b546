package partition

import "github.com/handoffdb/handoffdb/api"

// SetClusterTag passes tag and key to the leaders.
func (s *ReplicaStore) SetClusterTag(tag api.TransactionTag, key api.SigningKey) {
	for _, w := range s.workers {
		w.loop.Post(func() { w.resources.ClusterTag, w.resources.SigningKey = tag, key })
	}
}

// addIDHints adds to response what the client of c must know to choose its next transaction IDs.
func (c *call) addIDHints(response *api.Response) {
	r := c.replica
	if r == nil || r.leader == nil || r.leader.manager == nil {
		return
	}
	if r.leader.manager.NeedsResumedRoute(c.request) {
		response.Route = r.getRoute()
	}
	if response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_EXPIRED {
		watermark := r.state.State.ExpiryTimestamp
		response.ExpiryBound = &api.ExpiryBound{Watermark: watermark, StartTime: max(watermark, r.state.Outcomes.GetPurgeLimit()+int64(c.worker.resources.Settings.Retention))}
	} else if response.Outcome.GetState() == api.TransactionState_TRANSACTION_STATE_ABORTED {
		response.ExpiryBound = c.worker.replicaStore.GetAbortFenceBound()
	}
}

// GetAbortFenceBound returns what a client needs whose clock is behind the abort fence of one of
// the node's replicas, or nil if none has one. It is safe for concurrent use.
func (s *ReplicaStore) GetAbortFenceBound() *api.ExpiryBound {
	var fence int64
	for _, w := range s.workers {
		fence = max(fence, w.store.GetMaxAbortFence())
	}
	if fence == 0 {
		return nil
	}
	return &api.ExpiryBound{Watermark: fence, StartTime: max(fence+int64(s.Settings.AbortFenceDelay), s.GetClampedTime())}
}
