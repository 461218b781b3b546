package poller

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/eventloop"
)

const (
	// maxEventCount bounds the sockets that are read between two turns. The kernel rotates the others.
	maxEventCount = 512
	// A loop stops sharing its thread once it has run for maxSharedDuration, or has a backlog of
	// maxSharedBacklog callbacks, which take about as long. Waking a thread takes a quarter of that.
	maxSharedDuration = 200 * time.Microsecond
	maxSharedBacklog  = 16
)

// The values of Poller.state.
const (
	stateRunning int32 = iota
	stateWoken
	stateWaiting
)

// Poller drives one loop and the readers of its sockets. Wake and NewReader are safe for concurrent use.
type Poller struct {
	queue *eventQueue
	// file registers the queue with the runtime's network poller.
	file  *os.File
	raw   syscall.RawConn
	state atomic.Int32

	mutex        sync.Mutex
	readersByKey map[int32]*Reader

	// The remaining fields belong to Run.
	readyKeys     []int32
	timerDeadline time.Duration
	// resumeTime is when the goroutine last returned from the network poller.
	resumeTime time.Duration
	// isSharingThread is set from then until the loop has woken another thread.
	isSharingThread bool
	// attemptCount and isYielding are the state of checkQueue, which is bound once to spare an allocation.
	attemptCount int
	isYielding   bool
	checkQueue   func(uintptr) bool
}

// New returns a Poller whose descriptors stay open for the life of the process.
func New() (*Poller, error) {
	queue, err := newEventQueue()
	if err != nil {
		return nil, fmt.Errorf("create the event queue of a loop: %w", err)
	}
	p := &Poller{queue: queue, readersByKey: map[int32]*Reader{}, timerDeadline: eventloop.NoDeadline}
	p.checkQueue = func(uintptr) bool {
		if p.attemptCount++; p.isYielding && p.attemptCount == 1 {
			p.queue.signal()
			return false
		}
		return p.collectEvents()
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

// Wake is the wake function of the loop. It makes a system call only if the loop is waiting.
func (p *Poller) Wake() {
	if p.state.Swap(stateWoken) == stateWaiting {
		p.queue.signal()
	}
}

// Run alternates between a turn of loop and the readers that have input, until ctx ends.
func (p *Poller) Run(ctx context.Context, loop *eventloop.Loop) {
	defer context.AfterFunc(ctx, p.Wake)()
	for ctx.Err() == nil {
		p.waitForEvents(loop, loop.RunTurn())
		p.runReaders()
		if p.isSharingThread && (loop.GetBacklog() >= maxSharedBacklog || loop.ReadClock()-p.resumeTime >= maxSharedDuration) {
			// Gosched wakes a thread if a processor is idle, and that thread then polls the network.
			p.isSharingThread = false
			runtime.Gosched()
		}
		// The next turn takes all callbacks for which Wake has been called.
		p.state.Store(stateRunning)
	}
}

// waitForEvents fills readyKeys. It returns at deadline or after Wake, if no socket has input before.
func (p *Poller) waitForEvents(loop *eventloop.Loop, deadline time.Duration) {
	now := loop.ReadClock()
	isIdle := deadline > now && p.state.CompareAndSwap(stateRunning, stateWaiting)
	p.attemptCount, p.isYielding = 0, now-p.resumeTime >= yieldInterval
	if !isIdle && !p.isYielding {
		p.collectEvents()
		return
	}
	if p.timerDeadline <= now {
		p.timerDeadline = eventloop.NoDeadline
	}
	if isIdle && deadline < p.timerDeadline {
		p.timerDeadline = deadline
		p.queue.setTimer(deadline - now)
	}
	requireSuccess("wait for events", p.raw.Read(p.checkQueue))
	p.state.Store(stateRunning)
	if p.attemptCount > 1 {
		p.resumeTime, p.isSharingThread = loop.ReadClock(), true
	}
}

func (p *Poller) collectEvents() (hasEvents bool) {
	p.readyKeys, hasEvents = p.queue.appendReadyKeys(p.readyKeys[:0])
	return hasEvents
}

func (p *Poller) runReaders() {
	for _, key := range p.readyKeys {
		p.mutex.Lock()
		reader := p.readersByKey[key]
		p.mutex.Unlock()
		if reader != nil {
			reader.resumeOnLoop()
		}
	}
}

// requireSuccess is for operations on the poller's own descriptors, which only a bug can make fail.
func requireSuccess(operation string, err error) {
	if err != nil {
		panic(fmt.Sprintf("poller: %s: %v", operation, err))
	}
}
