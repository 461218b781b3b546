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

// host is a client machine. It implements platform.Platform, and runs each of
// its tasks as a coroutine.
type host struct {
	*cluster
	id uint64
	// ctx makes the client use this platform. cancel ends it.
	ctx         context.Context
	cancel      context.CancelFunc
	clockOffset time.Duration
	tasks       []*task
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

func (c *cluster) addHost() *host {
	h := &host{cluster: c, id: firstHostID + uint64(len(c.hosts))}
	h.ctx, h.cancel = context.WithCancel(platform.NewContext(context.Background(), h))
	c.hosts = append(c.hosts, h)
	return h
}

func (h *host) GetMonotonicTime() time.Duration { return h.now }
func (h *host) GetWallTime() int64              { return h.getWallTime(h.clockOffset) }
func (h *host) GetRandom() uint64               { return h.random.Uint64() }

func (h *host) Sleep(ctx context.Context, duration time.Duration) error {
	if ctx.Err() == nil {
		h.blockTask(&wait{h.current, ctx}, duration)
	}
	return ctx.Err()
}

func (h *host) Go(body func()) {
	t := &task{}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer h.reportPanic()
		t.yield = yield
		body()
	})
	h.tasks = append(h.tasks, t)
	h.schedule(0, func() { h.runTask(t) })
}

func (h *host) NewNetwork(*tls.Config) platform.Network {
	created := &clientNetwork{host: h}
	h.clientNetworks = append(h.clientNetworks, created)
	return created
}

// blockTask suspends the current task until endWait is called with w, w.ctx
// ends or timeout passes.
func (h *host) blockTask(w *wait, timeout time.Duration) {
	w.task.wait = w
	h.schedule(min(timeout, maxRunDuration), func() { h.endWait(w) })
	if !w.task.yield(struct{}{}) {
		panic(errRunEnded)
	}
}

// endWait resumes the task of w, unless w is nil or has already ended.
func (h *host) endWait(w *wait) {
	if w != nil && w.task.wait == w {
		w.task.wait = nil
		h.schedule(h.drawDuration(time.Microsecond, maxTurnDelay), func() { h.runTask(w.task) })
	}
}

func (h *host) runTask(t *task) {
	h.current = t
	if _, isBlocked := t.resume(); !isBlocked {
		h.tasks = slices.DeleteFunc(h.tasks, func(other *task) bool { return other == t })
	}
	h.current = nil
	h.wakeCancelledTasks()
}

// wakeCancelledTasks resumes the tasks whose context has ended.
func (h *host) wakeCancelledTasks() {
	for _, t := range h.tasks {
		if t.wait != nil && t.wait.ctx.Err() != nil {
			h.endWait(t.wait)
		}
	}
}

// deadlineContext has a deadline in simulated time, which it expresses as a Unix time.
type deadlineContext struct {
	context.Context
	deadline time.Duration
}

func (c deadlineContext) Deadline() (time.Time, bool) { return time.Unix(0, int64(c.deadline)), true }

func (h *host) WithTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if remaining, hasDeadline := h.GetRemainingTime(parent); hasDeadline {
		timeout = max(min(timeout, remaining), 0)
	}
	ctx, cancel := context.WithCancel(deadlineContext{parent, h.now + timeout})
	h.schedule(timeout, func() {
		cancel()
		h.wakeCancelledTasks()
	})
	return ctx, cancel
}

func (h *host) GetRemainingTime(ctx context.Context) (remaining time.Duration, hasDeadline bool) {
	deadline, hasDeadline := ctx.Deadline()
	return time.Duration(deadline.UnixNano()) - h.now, hasDeadline
}

// newTimeoutContext returns a context that ends after timeout of simulated time.
func (h *host) newTimeoutContext(timeout time.Duration) context.Context {
	ctx, _ := h.WithTimeout(h.ctx, timeout) // The timeout cancels it.
	return ctx
}

// stopTasks releases the goroutines behind the host's coroutines.
func (h *host) stopTasks() {
	for len(h.tasks) > 0 {
		h.current, h.tasks = h.tasks[0], h.tasks[1:]
		h.current.stop()
	}
}
