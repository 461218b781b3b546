package bench

import (
	"context"
	"fmt"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
)

// snapshotCounter sums the snapshots that local nodes have installed. A node's own
// counter restarts with its process, so the caller collects it before ending one.
type snapshotCounter struct {
	harness    *Harness
	countByPID map[int]uint64
	total      uint64
}

// startSnapshotCounter counts from now on.
func (h *Harness) startSnapshotCounter(ctx context.Context) (*snapshotCounter, error) {
	c := &snapshotCounter{harness: h, countByPID: map[int]uint64{}}
	err := c.collectCounts(ctx, h.nodeIDs...)
	c.total = 0
	return c, err
}

// collectCounts adds to total what the nodes have installed since they were last asked.
func (c *snapshotCounter) collectCounts(ctx context.Context, nodeIDs ...uint64) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	for _, nodeID := range nodeIDs {
		pid, err := c.harness.processes.GetPID(nodeID)
		if err != nil {
			return err
		}
		status, err := c.harness.admin.QueryNodeStatus(ctx, nodeID, &api.GetNodeStatus{})
		if err != nil {
			return fmt.Errorf("get the counters of node %d: %w", nodeID, err)
		}
		c.recordCount(pid, status.Counters[metrics.SnapshotsInstalled.GetName()])
	}
	return nil
}

func (c *snapshotCounter) recordCount(pid int, count uint64) {
	c.total += count - c.countByPID[pid]
	c.countByPID[pid] = count
}
