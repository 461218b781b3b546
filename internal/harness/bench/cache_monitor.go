package bench

import (
	"context"
	"sync"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

// cacheMonitor holds the size of the caches that each local node has last reported. It is
// safe for concurrent use.
type cacheMonitor struct {
	harness    *Harness
	mutex      sync.Mutex
	bytesByPID map[int]uint64
}

// startCacheMonitor polls each node by itself, so that a paused or cut-off one delays no other.
// It returns after the first sample of each.
func (h *Harness) startCacheMonitor(ctx context.Context) (monitor *cacheMonitor, stop func()) {
	monitor = &cacheMonitor{harness: h, bytesByPID: map[int]uint64{}}
	for _, nodeID := range h.nodeIDs {
		monitor.sampleNode(ctx, nodeID)
	}
	return monitor, h.startTask(ctx, func(ctx context.Context) {
		var pollers sync.WaitGroup
		for _, nodeID := range h.nodeIDs {
			pollers.Go(func() {
				for wait.Sleep(ctx, memorySampleInterval) == nil {
					monitor.sampleNode(ctx, nodeID)
				}
			})
		}
		pollers.Wait()
	})
}

// sampleNode keeps the previous size of a node that does not answer.
func (m *cacheMonitor) sampleNode(ctx context.Context, nodeID uint64) {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	// The status of 1,000 replicas, 20 times a second, would take a fifth of a core from the node.
	status, err := m.harness.admin.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{LoadOnly: true})
	if err != nil {
		return
	}
	if pid, err := m.harness.processes.GetPID(nodeID); err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.bytesByPID[pid] = status.CacheBytes
	}
}

// getCacheBytes returns 0 for a process that has not answered yet.
func (m *cacheMonitor) getCacheBytes(pid int) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.bytesByPID[pid]
}
