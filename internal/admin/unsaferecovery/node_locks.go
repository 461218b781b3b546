package unsaferecovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
)

// firstLockCheckDelay is how long a step waits for partitions before the locks are checked. It doubles up to resumeTimeout.
const firstLockCheckDelay = 4 * time.Second

// lockNodes excludes all other runs. It fails if one has begun or resumed anything since the
// survey, or if a node has restarted, perhaps from another disk. The order lets one of two simultaneous runs succeed.
func (r *Runner) lockNodes(ctx context.Context, s *admin.Survey, runID uint64) (clockOffsets, error) {
	offsets := clockOffsets{}
	for _, nodeID := range slices.Sorted(maps.Keys(s.Nodes)) {
		wallTime, err := r.lockNode(ctx, s, nodeID, runID)
		if err != nil {
			return nil, err
		}
		offsets[nodeID] = time.Duration(wallTime - r.platform.GetWallTime())
	}
	return offsets, nil
}

// lockNode returns the node's wall time. It has no effect if runID has the lock already, and is refused if it has lost it.
func (r *Runner) lockNode(ctx context.Context, s *admin.Survey, nodeID, runID uint64) (wallTime int64, err error) {
	request := &api.Request{Body: &api.Request_LockRecovery{LockRecovery: &api.LockRecovery{RunId: runID, Version: s.Nodes[nodeID].RecoveryLock.Version}}}
	response, err := r.router.CallNode(ctx, nodeID, request, admin.NodeTimeout)
	return response.GetTimestamp(), err
}

// repeatWhileLocked repeats step, which must be idempotent, until it ends within its timeout. It fails if a node with a
// planned replica has lost its lock, or is silent after resumeTimeout. A restarted one waits for the lost nodes again.
func (r *Runner) repeatWhileLocked(ctx context.Context, plan *Plan, runID uint64, step func(context.Context) error) error {
	for timeout := firstLockCheckDelay; ; timeout = min(2*timeout, resumeTimeout) {
		stepContext, cancel := r.platform.WithTimeout(ctx, timeout)
		err := step(stepContext)
		hasTimedOut := stepContext.Err() != nil && ctx.Err() == nil
		if cancel(); err == nil || !hasTimedOut {
			return err
		}
		for _, nodeID := range plan.listReplicaNodes() {
			_, err := r.lockNode(ctx, plan.survey, nodeID, runID)
			if router.GetErrorCode(err) == api.ErrorCode_ERROR_CODE_REFUSED || err != nil && timeout == resumeTimeout {
				return fmt.Errorf("node %d: %w", nodeID, err)
			}
		}
	}
}

// listReplicaNodes returns, in ID order, the nodes that have reported a replica of a planned partition.
func (p *Plan) listReplicaNodes() (nodeIDs []uint64) {
	for _, recovery := range p.Partitions {
		nodeIDs = slices.AppendSeq(nodeIDs, maps.Keys(p.survey.Replicas[recovery.Partition.Id]))
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}
