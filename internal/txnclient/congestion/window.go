package congestion

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/platform"
	"github.com/handoffdb/handoffdb/internal/router/permits"
)

const (
	noLimit = math.MaxInt64
	// maxReservedTime bounds the part of a call's remaining time, otherwise half, that is kept for its execution.
	maxReservedTime = 2 * time.Second
	// maxSleepDuration is the timer of a waiting call without a deadline.
	maxSleepDuration = time.Minute
)

var errCongested = &permits.RefusalError{Reason: "the client's own link or processors cannot carry more transactions", RetryAfter: maxFreshWait}

// Routes is the client's view of the cluster. *router.Router implements it.
type Routes interface {
	NewMailbox() platform.Mailbox
	ProbeNode(mailbox platform.Mailbox, tag, nodeID, partitionID uint64)
	GetRoute(partitionID uint64) *api.Route
	// CheckUsable returns an error once the client is closed or ctx has ended.
	CheckUsable(ctx context.Context) error
	// GetDeadline returns the deadline of ctx as a monotonic time, or 0.
	GetDeadline(ctx context.Context) time.Duration
}

// Window limits the exchanges of one client.
type Window struct {
	platform platform.Platform
	routes   Routes
	// background bounds the task that probes.
	background context.Context

	exchangeCount, limit atomic.Int64
	refusalCount         atomic.Uint64
	delayMonitor

	// mutex guards queue, and the changes of limit.
	mutex sync.Mutex
	queue waitQueue
}

// NewWindow returns a Window without a limit. background must end when the client is closed.
func NewWindow(background context.Context, host platform.Platform, routes Routes) *Window {
	w := &Window{platform: host, routes: routes, background: background}
	w.limit.Store(noLimit)
	w.baseRoundTrip.Store(int64(api.MaxTimeout))
	return w
}

// GetRefusalCount returns how many calls of StartFirstExchange have returned a *permits.RefusalError.
func (w *Window) GetRefusalCount() uint64 { return w.refusalCount.Load() }

// StartExchange counts an exchange of a transaction that may hold locks, until EndExchange.
func (w *Window) StartExchange() { w.exchangeCount.Add(1) }

// EndExchange lets the next waiting call start.
func (w *Window) EndExchange() {
	if w.exchangeCount.Add(-1) < w.limit.Load() && w.queue.length.Load() > 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.admitWaiters()
	}
}

// StartFirstExchange is StartExchange once the window has room. It returns a *permits.RefusalError
// if there is none in time for ctx and the monotonic time deadline. After an error nothing is counted.
func (w *Window) StartFirstExchange(ctx context.Context, deadline time.Duration) (waitDuration time.Duration, err error) {
	if w.queue.length.Load() == 0 && w.exchangeCount.Load() < w.limit.Load() {
		w.StartExchange()
		return 0, nil
	}
	now := w.platform.GetMonotonicTime()
	if callerDeadline := w.routes.GetDeadline(ctx); callerDeadline != 0 {
		deadline = min(deadline, callerDeadline)
	}
	maxWait := deadline - now - min((deadline-now)/2, maxReservedTime)
	if err = errCongested; api.GetPriority(ctx) == api.PriorityBatch || !w.queue.isFull(now, maxWait) {
		err = w.waitForRoom(ctx, now, maxWait)
	}
	if errors.Is(err, errCongested) {
		w.refusalCount.Add(1)
	}
	return w.platform.GetMonotonicTime() - now, err
}

func (w *Window) waitForRoom(ctx context.Context, now, maxWait time.Duration) (err error) {
	entry := &waiter{mailbox: w.routes.NewMailbox(), joinTime: now, staleTime: now + getFreshWait(maxWait)}
	defer entry.mailbox.Close()
	w.mutex.Lock()
	w.queue.pushWaiter(entry)
	w.admitWaiters()
	w.mutex.Unlock()
	for endTime := now + maxWait; ; now = w.platform.GetMonotonicTime() {
		// A client that is short of processor time can resume an admitted call after endTime.
		if err = w.routes.CheckUsable(ctx); err == nil && now >= endTime {
			err = errCongested
		}
		if err != nil || entry.isAdmitted.Load() {
			break
		}
		entry.mailbox.Receive(ctx, min(endTime-now, maxSleepDuration))
	}
	// The mutex also ends the use of the mailbox by admitWaiters.
	w.mutex.Lock()
	w.queue.removeWaiter(entry)
	w.mutex.Unlock()
	if err != nil && entry.isAdmitted.Load() {
		w.EndExchange()
	}
	return err
}

// admitWaiters requires the mutex.
func (w *Window) admitWaiters() {
	for w.queue.length.Load() > 0 && w.exchangeCount.Load() < w.limit.Load() {
		entry := w.queue.findNext(w.platform.GetMonotonicTime())
		w.queue.removeWaiter(entry)
		w.StartExchange()
		entry.isAdmitted.Store(true)
		entry.mailbox.Wake()
	}
}

func (w *Window) setLimit(limit int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.limit.Store(limit)
	w.admitWaiters()
}
