package partition

import (
	"slices"

	"github.com/handoffdb/handoffdb/api"
)

// statusStepCount is the number of replicas whose status takes about a millisecond.
const statusStepCount = 512

// CollectStatus calls done, on some loop, with the status of all replicas. Each loop
// contributes the replicas that it has at its last step.
func (s *ReplicaStore) CollectStatus(done func([]*api.ReplicaStatus)) {
	results := make([][]*api.ReplicaStatus, len(s.workers))
	s.runOnWorkers(func(index int, w *worker, finished func()) {
		collection := &statusCollection{worker: w, statusByReplica: make(map[*replica]*api.ReplicaStatus, w.replicas.Len())}
		collection.done = func(statuses []*api.ReplicaStatus) {
			results[index] = statuses
			finished()
		}
		collection.runStep(slices.Clone(w.replicas.Members()))
	}, func() { done(slices.Concat(results...)) })
}

// statusCollection is the part of one CollectStatus on one worker.
type statusCollection struct {
	worker          *worker
	statusByReplica map[*replica]*api.ReplicaStatus
	done            func([]*api.ReplicaStatus)
}

// runStep describes statusStepCount of pending, and continues in the next turn. The steps are
// urgent, since health checks and drains must get an answer from a loop with a backlog.
func (c *statusCollection) runStep(pending []*replica) {
	count := min(len(pending), statusStepCount)
	for _, r := range pending[:count] {
		if r.IsLinked() {
			c.statusByReplica[r] = r.getStatus()
		}
	}
	if count < len(pending) {
		c.worker.loop.Post(func() { c.runStep(pending[count:]) })
		return
	}
	statuses := make([]*api.ReplicaStatus, c.worker.replicas.Len())
	for index, r := range c.worker.replicas.Members() {
		// A replica that was added or reopened between two steps has no status yet.
		if statuses[index] = c.statusByReplica[r]; statuses[index] == nil {
			statuses[index] = r.getStatus()
		}
	}
	c.done(statuses)
}
