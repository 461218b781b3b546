package sim

import (
	"context"
	"crypto/tls"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/platform"
)

// errRunEnded unwinds a task when the run ends.
var errRunEnded = errors.New("simulation ended")

// Host is a client machine. It implements platform.Platform, and runs each of
// its tasks as a coroutine.
type Host struct {
	*Cluster
	ID uint64
	// Ctx makes the client use this platform. cancel ends it.
	Ctx         context.Context
	Cancel      context.CancelFunc
	ClockOffset time.Duration
	// MaxRouteCount, if not 0, shortens the pages of routes, whose memory limits the number of clients.
	MaxRouteCount int
	tasks         []*task
	// current is the running task.
	current *task
}

// task is a coroutine.
type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
	// wait is set while the task is blocked and no wakeup is scheduled.
	wait *wait
}

// wait is one blocking call of a task.
type wait struct {
	task *task
	ctx  context.Context
}

func (c *Cluster) AddHost() *Host {
	h := &Host{Cluster: c, ID: FirstHostID + uint64(len(c.hosts))}
	h.Ctx, h.Cancel = context.WithCancel(platform.NewContext(context.Background(), h))
	c.hosts = append(c.hosts, h)
	return h
}

func (h *Host) GetMonotonicTime() time.Duration { return h.Now }

func (h *Host) GetWallTime() int64 { return h.GetWallTimeAt(h.ClockOffset) }

func (h *Host) GetRandom() uint64 { return h.Random.Uint64() }

func (h *Host) Sleep(ctx context.Context, duration time.Duration) error {
	if ctx.Err() == nil {
		h.blockTask(&wait{h.current, ctx}, duration)
	}
	return ctx.Err()
}

func (h *Host) Go(body func()) {
	t := &task{}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer h.reportPanic()
		t.yield = yield
		body()
	})
	h.tasks = append(h.tasks, t)
	h.Schedule(0, func() { h.runTask(t) })
}

func (h *Host) NewNetwork(*tls.Config) platform.Network {
	created := &ClientNetwork{Host: h}
	h.ClientNetworks = append(h.ClientNetworks, created)
	return created
}

// blockTask suspends the current task until endWait is called with w, w.ctx
// ends or timeout passes.
func (h *Host) blockTask(w *wait, timeout time.Duration) {
	w.task.wait = w
	h.Schedule(min(timeout, MaxRunDuration), func() { h.endWait(w) })
	if !w.task.yield(struct{}{}) {
		panic(errRunEnded)
	}
}

// endWait resumes the task of w, unless w is nil or has already ended.
func (h *Host) endWait(w *wait) {
	if w != nil && w.task.wait == w {
		w.task.wait = nil
		h.Schedule(h.DrawDuration(time.Microsecond, maxTurnDelay), func() { h.runTask(w.task) })
	}
}

func (h *Host) runTask(t *task) {
	h.current = t
	if _, isBlocked := t.resume(); !isBlocked {
		h.tasks = slices.DeleteFunc(h.tasks, func(other *task) bool { return other == t })
	}
	h.current = nil
	h.WakeCancelledTasks()
}

// WakeCancelledTasks resumes the tasks whose context has ended.
func (h *Host) WakeCancelledTasks() {
	for _, t := range h.tasks {
		if t.wait != nil && t.wait.ctx.Err() != nil {
			h.endWait(t.wait)
		}
	}
}

// DeadlineContext has a deadline in simulated time, which it expresses as a Unix time.
type DeadlineContext struct {
	context.Context
	ExpiryTime time.Duration
}

func (c DeadlineContext) Deadline() (time.Time, bool) { return time.Unix(0, int64(c.ExpiryTime)), true }

func (h *Host) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if remaining, hasDeadline := h.GetRemainingTime(parent); hasDeadline {
		timeout = max(min(timeout, remaining), 0)
	}
	ctx, cancel := context.WithCancel(DeadlineContext{parent, h.Now + timeout})
	h.Schedule(timeout, func() {
		cancel()
		h.WakeCancelledTasks()
	})
	return ctx, cancel
}

func (h *Host) GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool) {
	deadline, hasDeadline := ctx.Deadline()
	return time.Duration(deadline.UnixNano()) - h.Now, hasDeadline
}

// NewTimeoutContext returns a context that ends after timeout of simulated time.
func (h *Host) NewTimeoutContext(timeout time.Duration) context.Context {
	ctx, _ := h.WithTimeout(h.Ctx, timeout) // The timeout cancels it.
	return ctx
}

// stopTasks releases the goroutines behind the host's coroutines.
func (h *Host) stopTasks() {
	for len(h.tasks) > 0 {
		h.current, h.tasks = h.tasks[0], h.tasks[1:]
		h.current.stop()
	}
}
