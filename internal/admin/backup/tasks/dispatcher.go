package tasks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin"
	"github.com/handoffdb/handoffdb/internal/router"
)

const (
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// retryDelay follows a failure that is not the first in a row.
	retryDelay = 500 * time.Millisecond
	// avoidancePeriod is how long other nodes are preferred to one that has failed.
	avoidancePeriod = 30 * time.Second
)

// ErrUnreachable reports a node that does not answer, or has lost its task in a restart.
var ErrUnreachable = errors.New("node is unreachable")

// ErrStalled reports a task that waits for a partition or for the destination.
var ErrStalled = errors.New("task has made no progress")

// Task describes the work of a Dispatcher.
type Task struct {
	// ID lets another Dispatcher continue to poll the task.
	ID string
	// Index selects the first node, so that consecutive ones spread evenly.
	Index int
	// StallTimeout, if not 0, fails an attempt that records no step of package activity for so long. It doubles
	// with each consecutive stall, so that a step of any duration completes.
	StallTimeout time.Duration
	// NewSpec is called for each attempt, and continues from the reported progress.
	NewSpec func() *api.BackupTaskSpec
	// PreparePoll, if not nil, adds to each poll.
	PreparePoll func(*api.BackupTask)
	// HandleState, if not nil, gets the result of each poll.
	HandleState func(*api.BackupTaskState)
	// HandleFailure decides whether to make another attempt, unless the error is a RefusalError.
	HandleFailure func(error) (shouldRetry bool)
}

// Dispatcher runs tasks on the nodes. It is safe for concurrent use.
type Dispatcher struct {
	router  *router.Router
	getTime func() time.Duration
	// callTimeout is the silence after which a task moves to another node.
	callTimeout time.Duration

	mutex        sync.Mutex
	taskCounts   map[uint64]int
	failureTimes map[uint64]time.Duration
}

// NewDispatcher returns a Dispatcher for cluster.
func NewDispatcher(cluster *admin.Admin, callTimeout time.Duration) *Dispatcher {
	return &Dispatcher{
		router: cluster.GetRouter(), getTime: cluster.GetPlatform().GetMonotonicTime, callTimeout: callTimeout,
		taskCounts: map[uint64]int{}, failureTimes: map[uint64]time.Duration{},
	}
}

// AvoidNodes treats nodeIDs as if a task had just failed on them.
func (d *Dispatcher) AvoidNodes(nodeIDs []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, nodeID := range nodeIDs {
		d.failureTimes[nodeID] = d.getTime()
	}
}

// RunTask returns once task is done on one of nodeIDs. The end of ctx leaves it running, for up to its idle timeout.
func (d *Dispatcher) RunTask(ctx context.Context, nodeIDs []uint64, task Task) error {
	stalls := &stallDetector{}
	for attemptCount := 0; ; attemptCount++ {
		nodeID := d.acquireNode(nodeIDs, task.Index, attemptCount == 0)
		err := d.runAttempt(ctx, nodeID, task, stalls)
		d.releaseNode(nodeID, err != nil && ctx.Err() == nil)
		if err == nil || ctx.Err() != nil || IsRefusal(err) || !task.HandleFailure(err) {
			return err
		}
		if attemptCount > 0 {
			if err := d.router.Sleep(ctx, retryDelay); err != nil {
				return err
			}
		}
	}
}

// acquireNode prefers the node at index, and then the least busy one. It avoids those that have failed most recently.
func (d *Dispatcher) acquireNode(nodeIDs []uint64, index int, isFirstAttempt bool) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.getTime()
	getPenalty := func(nodeID uint64) time.Duration {
		if failureTime, hasFailed := d.failureTimes[nodeID]; hasFailed {
			return max(avoidancePeriod-(now-failureTime), 0)
		}
		return 0
	}
	nodeID := nodeIDs[index%len(nodeIDs)]
	if !isFirstAttempt || getPenalty(nodeID) > 0 {
		nodeID = slices.MinFunc(nodeIDs, func(a, b uint64) int {
			return cmp.Or(cmp.Compare(getPenalty(a), getPenalty(b)), cmp.Compare(d.taskCounts[a], d.taskCounts[b]))
		})
	}
	d.taskCounts[nodeID]++
	return nodeID
}

func (d *Dispatcher) releaseNode(nodeID uint64, hasFailed bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.taskCounts[nodeID]--; hasFailed {
		d.failureTimes[nodeID] = d.getTime()
	}
}

// ErrSuspended, as the cause of a context, leaves the task to another Dispatcher instead of ending it.
var ErrSuspended = errors.New("another node continues the task")

// RunOnNode makes one attempt.
func (d *Dispatcher) RunOnNode(ctx context.Context, nodeID uint64, task Task) error {
	return d.runAttempt(ctx, nodeID, task, &stallDetector{})
}

func (d *Dispatcher) runAttempt(ctx context.Context, nodeID uint64, task Task, stalls *stallDetector) error {
	request := &api.BackupTask{Id: task.ID, Spec: task.NewSpec()}
	stalls.startAttempt(d.getTime())
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		if task.PreparePoll != nil {
			task.PreparePoll(request)
		}
		state, err := d.callNode(ctx, nodeID, request)
		if err == nil {
			err = d.handleState(nodeID, task, state)
		}
		if err == nil && state.Phase == api.BackupTaskPhase_BACKUP_TASK_PHASE_RUNNING {
			if idleTime, isStalled := stalls.observeState(state, task.StallTimeout, d.getTime()); isStalled {
				err = fmt.Errorf("node %d: %w for %v", nodeID, ErrStalled, idleTime.Round(maxPollInterval))
			} else if request, err = (&api.BackupTask{Id: task.ID}), d.router.Sleep(ctx, interval); err == nil {
				continue
			}
		}
		if !errors.Is(err, ErrUnreachable) && !errors.Is(context.Cause(ctx), ErrSuspended) {
			// Without an answer, the task expires.
			_, _ = d.callNode(context.WithoutCancel(ctx), nodeID, &api.BackupTask{Id: task.ID, IsCanceled: true})
		}
		return err
	}
}

func (d *Dispatcher) handleState(nodeID uint64, task Task, state *api.BackupTaskState) error {
	if state.GetPhase() == api.BackupTaskPhase_BACKUP_TASK_PHASE_UNKNOWN {
		return fmt.Errorf("%w: node %d has lost its task", ErrUnreachable, nodeID)
	}
	if task.HandleState != nil {
		task.HandleState(state)
	}
	switch state.Phase {
	case api.BackupTaskPhase_BACKUP_TASK_PHASE_REFUSED:
		return NewRefusal(errors.New(state.Error))
	case api.BackupTaskPhase_BACKUP_TASK_PHASE_FAILED:
		return fmt.Errorf("node %d: %s", nodeID, state.Error)
	}
	return nil
}

func (d *Dispatcher) callNode(ctx context.Context, nodeID uint64, request *api.BackupTask) (*api.BackupTaskState, error) {
	response, err := d.router.CallNode(ctx, nodeID, &api.Request{Body: &api.Request_BackupTask{BackupTask: request}}, d.callTimeout)
	switch code := router.GetErrorCode(err); {
	case err == nil || ctx.Err() != nil:
		return response.GetBackupTaskState(), err
	case code == api.ErrorCode_ERROR_CODE_PERMISSION_DENIED || code == api.ErrorCode_ERROR_CODE_INVALID:
		return nil, NewRefusal(err)
	}
	return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
}

// ListNodeIDs returns the members of the cluster in ascending order.
func ListNodeIDs(ctx context.Context, routes *router.Router) (nodeIDs []uint64, err error) {
	nodes, err := routes.ListNodes(ctx)
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.Id)
	}
	return nodeIDs, err
}
