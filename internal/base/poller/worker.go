package poller

import (
	"sync/atomic"
	"time"
)

const (
	// A worker requests another one after each maxSharedDuration of work, and before a turn with
	// maxSharedBacklog callbacks, which take about as long. Waking a thread takes an eighth of that.
	maxSharedDuration = 400 * time.Microsecond
	maxSharedBacklog  = 32
	// pollInterval is how long a worker runs turns without a look at the sockets.
	pollInterval = 100 * time.Microsecond
)

// worker is a goroutine that runs a Poller's tasks.
type worker struct {
	poller *Poller
	// waiter suspends the worker while isIdle is set.
	waiter *Waiter
	isIdle atomic.Bool

	events    eventBuffer
	readyKeys []int32
	// These are when the goroutine last returned from the network poller, did that or requested
	// another worker, and polled.
	resumeTime, shareTime, pollTime time.Duration
	// checkQueue and isWoken are bound once, to spare allocations.
	checkQueue func(uintptr) bool
	isWoken    func() bool
}

func newWorker(p *Poller) (w *worker, err error) {
	w = &worker{poller: p}
	w.isWoken = func() bool { return !w.isIdle.Load() }
	w.checkQueue = func(uintptr) bool {
		w.pollAndLock()
		defer p.mutex.Unlock()
		return p.hasReadyTaskLocked() || p.isStopped
	}
	w.waiter, err = NewWaiter()
	return w, err
}

// runTasks holds the poller's mutex between two steps.
func (w *worker) runTasks() {
	p := w.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.isStopped {
		switch {
		case p.hasReadyTaskLocked():
			w.runTaskLocked(p.popTaskLocked())
		case p.isPolling:
			w.suspendLocked()
		default:
			p.isPolling = true
			p.mutex.Unlock()
			requireSuccess("wait for events", p.raw.Read(w.checkQueue))
			w.recordResumption()
			p.mutex.Lock()
			p.isPolling = false
		}
	}
}

func (w *worker) recordResumption() {
	w.resumeTime = w.poller.clock()
	w.shareTime = w.resumeTime
}

// pollAndLock queues the tasks that have input or a due timer, and returns with the mutex locked.
func (w *worker) pollAndLock() {
	p := w.poller
	w.readyKeys = p.queue.appendReadyKeys(w.readyKeys[:0], &w.events)
	w.pollTime = p.clock()
	p.mutex.Lock()
	p.queueReadersLocked(w.readyKeys)
	p.queueDueLoopsLocked(w.pollTime)
}

// suspendLocked first polls, since the polling worker learns neither of input that a reader has
// left nor of a new deadline.
func (w *worker) suspendLocked() {
	p := w.poller
	p.mutex.Unlock()
	if w.pollAndLock(); p.hasReadyTaskLocked() || !p.isPolling || p.isStopped {
		return
	}
	w.isIdle.Store(true)
	p.idleWorkers = append(p.idleWorkers, w)
	p.mutex.Unlock()
	w.waiter.WaitUntil(w.isWoken)
	w.recordResumption()
	p.mutex.Lock()
}

func (w *worker) runTaskLocked(next task) {
	p := w.poller
	p.startTime = p.clock()
	needsThread := false
	if p.startTime-w.shareTime >= maxSharedDuration || next.loop != nil && next.loop.GetBacklog() >= maxSharedBacklog {
		// Without another worker, the thread is for the log's writer and other goroutines.
		needsThread, w.shareTime = p.requestWorkerLocked() || !p.isPolling, p.startTime
	}
	p.mutex.Unlock()
	if needsThread {
		wakeThread()
	}
	if next.loop == nil {
		next.reader.resumeOnLoop()
		p.mutex.Lock()
		return
	}
	deadline := next.loop.RunTurn()
	now := p.clock()
	if now-w.resumeTime >= yieldInterval {
		w.waiter.Yield()
		w.recordResumption()
	}
	// The readers go before the loop's next turn. A worker without a task polls anyway.
	if p.mutex.Lock(); now-w.pollTime >= pollInterval && (p.hasReadyTaskLocked() || deadline <= now || next.loop.GetBacklog() > 0) {
		p.mutex.Unlock()
		w.pollAndLock()
	}
	next.loop.endTurnLocked(deadline, now)
}
