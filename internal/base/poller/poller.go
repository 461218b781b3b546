package poller

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

// maxEventCount bounds the sockets that one poll reports. The kernel rotates the others.
const maxEventCount = 512

// task is a turn of a loop, or one read of a socket. Exactly one field is set.
type task struct {
	loop   *loopTask
	reader *Reader
}

// Poller drives some loops, and the readers of their sockets, on as few threads as their load needs.
// NewLoop must precede Run. The other methods are safe for concurrent use.
type Poller struct {
	clock func() time.Duration
	queue *eventQueue
	// file registers the queue with the runtime's network poller.
	file  *os.File
	raw   syscall.RawConn
	loops []*loopTask
	// workers has one element per loop and per Waiter that joins, so one that blocks leaves each of the others a worker.
	workers []*worker
	// busySignals passes from WatchWorkers to PaceRuntimeMonitor.
	busySignals chan struct{}

	mutex        sync.Mutex
	readersByKey map[int32]*Reader
	// ready[firstReadyIndex:] holds the tasks that wait for a worker, oldest first.
	ready           []task
	firstReadyIndex int
	// isPolling is set while one worker waits for the queue.
	//
	// Invariant: a worker joins idleWorkers only while isPolling is set and no task is ready. Some
	// worker is therefore always polling, or will look at ready after its task.
	isPolling   bool
	idleWorkers []*worker
	// timerDeadline is when the queue's timer fires, and startTime when the latest task began.
	timerDeadline, startTime time.Duration
	isStopped                bool
}

// New returns a Poller whose descriptors stay open for the life of the process. clock is monotonic, and
// workerCount is the number of its loops and Waiters.
func New(clock func() time.Duration, workerCount int) (*Poller, error) {
	queue, err := newEventQueue()
	if err != nil {
		return nil, fmt.Errorf("create the event queue of the loops: %w", err)
	}
	p := &Poller{clock: clock, queue: queue, busySignals: make(chan struct{}, 1), readersByKey: map[int32]*Reader{}, timerDeadline: eventloop.NoDeadline}
	for range workerCount {
		w, err := newWorker(p)
		if err != nil {
			return nil, err
		}
		p.workers = append(p.workers, w)
	}
	p.file, p.raw, err = registerDescriptor(queue.descriptor, "event queue")
	return p, err
}

// registerDescriptor adds descriptor to the runtime's network poller. The file owns it.
func registerDescriptor(descriptor int, name string) (*os.File, syscall.RawConn, error) {
	// A kqueue reports ENOTTY, but keeps the flag. SetReadDeadline fails unless the registration succeeded.
	_ = syscall.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), name)
	if err := file.SetReadDeadline(time.Time{}); err != nil {
		return nil, nil, fmt.Errorf("register the %s with the network poller: %w", name, err)
	}
	raw, err := file.SyscallConn()
	return file, raw, err
}

// Run runs turns and readers until ctx ends.
func (p *Poller) Run(ctx context.Context) {
	defer context.AfterFunc(ctx, p.stopWorkers)()
	var group sync.WaitGroup
	for _, w := range p.workers {
		group.Go(w.runTasks)
	}
	group.Wait()
}

func (p *Poller) stopWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStopped = true
	p.queue.signal()
	for len(p.idleWorkers) > 0 {
		p.wakeIdleWorkerLocked()
	}
}

// WakeWorkerIfStalled lets another worker poll if none does, and the latest task has taken long.
// It must be called periodically, since a worker cannot foresee that a task will block.
func (p *Poller) WakeWorkerIfStalled() {
	p.mutex.Lock()
	isStalled := (!p.isPolling || p.hasReadyTaskLocked()) && p.clock()-p.startTime >= maxSharedDuration
	needsThread := isStalled && p.requestWorkerLocked()
	p.mutex.Unlock()
	if needsThread {
		wakeThread()
	}
}

// requestWorkerLocked makes another worker take the ready tasks, and then poll. It reports whether it has woken an idle one.
func (p *Poller) requestWorkerLocked() (needsThread bool) {
	switch {
	case p.isPolling && p.hasReadyTaskLocked():
		p.queue.signal()
	case !p.isPolling && len(p.idleWorkers) > 0:
		p.wakeIdleWorkerLocked()
		return true
	}
	return false
}

// wakeThread wakes a thread if a processor is idle, and that thread then polls the network.
func wakeThread() { runtime.Gosched() }

// wakeIdleWorkerLocked takes the one that ran last.
func (p *Poller) wakeIdleWorkerLocked() {
	last := len(p.idleWorkers) - 1
	w := p.idleWorkers[last]
	p.idleWorkers = p.idleWorkers[:last]
	w.isIdle.Store(false)
	w.waiter.Signal()
}

func (p *Poller) hasReadyTaskLocked() bool { return p.firstReadyIndex < len(p.ready) }

func (p *Poller) popTaskLocked() task {
	first := p.ready[p.firstReadyIndex]
	if p.firstReadyIndex++; 2*p.firstReadyIndex >= len(p.ready) {
		length := copy(p.ready, p.ready[p.firstReadyIndex:])
		clear(p.ready[length:])
		p.ready, p.firstReadyIndex = p.ready[:length], 0
	}
	return first
}

// queueReadersLocked ignores a reader that is queued or running. The queue is level-triggered,
// so a later poll reports the input that it leaves.
func (p *Poller) queueReadersLocked(keys []int32) {
	for _, key := range keys {
		if reader := p.readersByKey[key]; reader != nil && reader.isWaiting.CompareAndSwap(true, false) {
			p.ready = append(p.ready, task{reader: reader})
		}
	}
}

// queueReader requires that the caller has cleared the isWaiting of reader.
func (p *Poller) queueReader(reader *Reader) {
	p.mutex.Lock()
	p.ready = append(p.ready, task{reader: reader})
	needsSignal := p.isPolling
	p.mutex.Unlock()
	if needsSignal {
		p.queue.signal()
	}
}

// queueDueLoopsLocked also sets the timer for the other loops, unless a task is ready.
func (p *Poller) queueDueLoopsLocked(now time.Duration) {
	earliest := eventloop.NoDeadline
	for _, t := range p.loops {
		if t.deadline <= now {
			t.queueLocked()
		}
		earliest = min(earliest, t.deadline)
	}
	if p.timerDeadline <= now {
		p.timerDeadline = eventloop.NoDeadline
	}
	if earliest < p.timerDeadline && !p.hasReadyTaskLocked() {
		p.timerDeadline = earliest
		p.queue.setTimer(earliest - now)
	}
}

// requireSuccess is for operations on the poller's own descriptors, which only a bug can make fail.
func requireSuccess(operation string, err error) {
	if err != nil {
		panic(fmt.Sprintf("poller: %s: %v", operation, err))
	}
}
