// Package tasks runs the long steps of archives and restores on the nodes of a cluster.
//
// A Dispatcher starts a task on some node's Host, polls it, and starts it again elsewhere if that node fails.
// A Host ends a task that nobody polls. Nothing excludes a second run of a task on a node that only seemed dead,
// so every task must be safe to repeat and to run twice at once, or be fenced in replicated state, as the writes of
// a restore are. That needs no lease, and no clock.
package tasks

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/admin/backup/activity"
)

const (
	// archiveIdleTimeout outlasts a failover of the metadata partition, whose next leader polls the same tasks.
	archiveIdleTimeout = time.Minute
	// restoreIdleTimeout frees the nodes soon after the command has died.
	restoreIdleTimeout = 10 * time.Second
)

// RefusalError is a failure that no further attempt can avoid.
type RefusalError struct{ error }

// NewRefusal marks err as a RefusalError.
func NewRefusal(err error) error { return RefusalError{err} }

func (e RefusalError) Unwrap() error { return e.error }

// IsRefusal reports whether err is a RefusalError.
func IsRefusal(err error) bool { return errors.As(err, &RefusalError{}) }

// ReportFunc lets update change the progress that polls return.
type ReportFunc func(update func(*api.BackupTaskState))

// Host executes the tasks of one node. It is safe for concurrent use.
type Host struct {
	Execute func(context.Context, *api.BackupTaskSpec, ReportFunc) error
	// GetTime returns the node's clamped clock.
	GetTime func() int64

	mutex     sync.Mutex
	tasksByID map[string]*task
	// rangeCopies has the ID of each task that is writing into a live cluster, until its Execute has returned.
	rangeCopies map[*task]string
}

type task struct {
	state     *api.BackupTaskState
	stepCount atomic.Uint64
	// runID is that of a range copy.
	runID       uint64
	cancel      context.CancelFunc
	idleTimer   *time.Timer
	idleTimeout time.Duration
}

// HandleRequest does not block.
func (h *Host) HandleRequest(request *api.BackupTask) *api.BackupTaskState {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	state := h.executeRequest(request)
	state.NodeTime = h.GetTime()
	return state
}

func (h *Host) executeRequest(request *api.BackupTask) *api.BackupTaskState {
	current := h.tasksByID[request.GetId()]
	switch {
	case request.GetId() == rangeCopiesID:
		return h.handleRangeCopies(request)
	case current != nil && request.IsCanceled:
		h.removeTask(request.Id, current)
	case current != nil:
		current.idleTimer.Reset(current.idleTimeout)
		current.state.MaxTimestamp, current.state.StepCount = request.MaxTimestamp, 1+current.stepCount.Load()
		return proto.CloneOf(current.state)
	case request.GetSpec() != nil:
		return proto.CloneOf(h.startTask(request.Id, request.Spec).state)
	}
	return &api.BackupTaskState{}
}

func (h *Host) removeTask(id string, removed *task) {
	removed.cancel()
	removed.idleTimer.Stop()
	if h.tasksByID[id] == removed {
		delete(h.tasksByID, id)
	}
}

func (h *Host) startTask(id string, spec *api.BackupTaskSpec) *task {
	ctx, cancel := context.WithCancel(context.Background())
	started := &task{state: &api.BackupTaskState{Phase: api.BackupTaskPhase_BACKUP_TASK_PHASE_RUNNING}, cancel: cancel, idleTimeout: archiveIdleTimeout}
	if spec.GetRestore() != nil {
		started.idleTimeout = restoreIdleTimeout
	}
	started.idleTimer = time.AfterFunc(started.idleTimeout, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.removeTask(id, started)
	})
	if h.tasksByID == nil {
		h.tasksByID, h.rangeCopies = map[string]*task{}, map[*task]string{}
	}
	h.tasksByID[id] = started
	if step := spec.GetRestore().GetStep(); step.GetRangeCopy() != nil && step.Action == api.RestoreAction_RESTORE_ACTION_WRITE {
		h.rangeCopies[started], started.runID = id, step.RangeCopy.RunId
	}
	report := func(update func(*api.BackupTaskState)) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		update(started.state)
	}
	go func() {
		err := h.Execute(activity.NewContext(ctx, func() { started.stepCount.Add(1) }), spec, report)
		report(func(state *api.BackupTaskState) {
			switch delete(h.rangeCopies, started); {
			case err == nil:
				state.Phase = api.BackupTaskPhase_BACKUP_TASK_PHASE_DONE
			case IsRefusal(err):
				state.Phase, state.Error = api.BackupTaskPhase_BACKUP_TASK_PHASE_REFUSED, FormatError(err)
			default:
				state.Phase, state.Error = api.BackupTaskPhase_BACKUP_TASK_PHASE_FAILED, FormatError(err)
			}
		})
	}()
	return started
}

// FormatError returns a short text that is valid in a protobuf string.
func FormatError(err error) string {
	const maxCharacterCount = 500
	characters := []rune(err.Error())
	return string(characters[:min(len(characters), maxCharacterCount)])
}
