package admin

import (
	"context"
	"fmt"
	"math"

	"github.com/handoffdb/handoffdb/api"
)

// DrainForStop is Drain, and then waits until the other healthy replicas have the node's
// handoffs, for which commits would otherwise wait once it has stopped. That wait ends
// after api.DrainTimeout without progress.
func (a *Admin) DrainForStop(ctx context.Context, nodeID uint64) error {
	if err := a.Drain(ctx, nodeID); err != nil {
		return err
	}
	if err := a.waitForHandoffBacklog(ctx, nodeID); err != nil {
		return fmt.Errorf("node %d leads no partition, but other replicas may still lack its handoffs: %w", nodeID, err)
	}
	return nil
}

func (a *Admin) waitForHandoffBacklog(ctx context.Context, nodeID uint64) error {
	lowestCount, progressTime := uint64(math.MaxUint64), a.platform.GetMonotonicTime()
	for a.platform.GetMonotonicTime()-progressTime <= api.DrainTimeout {
		request := &api.Request{Body: &api.Request_GetNodeStatus{GetNodeStatus: &api.GetNodeStatus{LeadersOnly: true, DiagnosticsLimit: 1, MinPartitionId: 1}}}
		response, err := a.router.CallNode(ctx, nodeID, request, NodeTimeout)
		entryCount := response.GetDiagnostics().GetHandoffBacklogEntryCount()
		if err != nil || entryCount == 0 {
			return err
		}
		if entryCount < lowestCount {
			lowestCount, progressTime = entryCount, a.platform.GetMonotonicTime()
		}
		if err := a.platform.Sleep(ctx, drainPollInterval); err != nil {
			return err
		}
	}
	return nil
}
