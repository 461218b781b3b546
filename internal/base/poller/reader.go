package poller

import (
	"errors"
	"iter"
	"net"
	"sync/atomic"
	"syscall"
)

// suspension is why a reader's coroutine has yielded.
type suspension int

const (
	suspensionInput suspension = iota
	suspensionLeave
)

// Reader is a coroutine that reads one socket. WaitForInput and LeaveLoop must be called by
// that coroutine, and Interrupt is safe for concurrent use.
type Reader struct {
	poller *Poller
	socket syscall.RawConn
	// isWaiting is set while the coroutine is suspended in WaitForInput. The goroutine that
	// clears it must resume the coroutine, and owns the fields below isInterrupted.
	isWaiting     atomic.Bool
	isInterrupted atomic.Bool

	resume   func() (suspension, bool)
	suspend  func(suspension) bool
	isOnLoop bool
	// key is the socket's descriptor, which another socket may reuse once this one is closed.
	key int32
	// err is why the socket could not be added to the event queue.
	err error
}

// NewReader returns the reader of socket, which must be non-blocking.
func (p *Poller) NewReader(socket syscall.RawConn) *Reader { return &Reader{poller: p, socket: socket} }

// Start runs read as the coroutine. It begins outside the loop.
func (r *Reader) Start(read func()) {
	r.resume, _ = iter.Pull(func(suspend func(suspension) bool) {
		r.suspend = suspend
		read()
	})
	go r.resumeOffLoop()
}

// WaitForInput returns nil, on the loop, once the socket probably has input or has ended. The
// caller must not block from then until LeaveLoop. After Interrupt it returns net.ErrClosed.
func (r *Reader) WaitForInput() error {
	if r.suspend(suspensionInput); r.isInterrupted.Load() {
		return net.ErrClosed
	}
	return r.err
}

// LeaveLoop continues the coroutine on a goroutine of its own until the next WaitForInput.
func (r *Reader) LeaveLoop() {
	if r.isOnLoop {
		r.suspend(suspensionLeave)
	}
}

// Interrupt must follow the closing of the socket, for which the kernel reports no event.
func (r *Reader) Interrupt() {
	r.isInterrupted.Store(true)
	if r.isWaiting.CompareAndSwap(true, false) {
		go r.resumeOffLoop()
	}
}

// resumeOnLoop requires that the poller has cleared isWaiting.
func (r *Reader) resumeOnLoop() {
	r.isOnLoop = true
	switch reason, isRunning := r.resume(); {
	case !isRunning:
		r.unregisterSocket()
	case reason == suspensionLeave:
		// The queue is level-triggered, so unread input would keep the loop from waiting.
		r.unregisterSocket()
		go r.resumeOffLoop()
	default:
		r.markWaiting()
	}
}

func (r *Reader) resumeOffLoop() {
	r.isOnLoop = false
	for {
		if _, isRunning := r.resume(); !isRunning {
			r.unregisterSocket()
			return
		}
		if err := r.registerSocket(); err != nil {
			r.err = err
			continue
		}
		return
	}
}

func (r *Reader) markWaiting() {
	if r.isWaiting.Store(true); r.isInterrupted.Load() {
		r.Interrupt()
	}
}

// registerSocket passes the coroutine to the loop, unless it fails. The mutex keeps the loop
// from seeing the socket's first event before the reader is waiting.
func (r *Reader) registerSocket() error {
	p := r.poller
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var addErr error
	err := r.socket.Control(func(descriptor uintptr) { r.key, addErr = int32(descriptor), p.queue.addSocket(int(descriptor)) })
	if err = errors.Join(err, addErr); err == nil {
		p.readersByKey[r.key] = r
		r.markWaiting()
	}
	return err
}

func (r *Reader) unregisterSocket() {
	p := r.poller
	if p == nil {
		return // The reader belongs to a Waiter that has joined no poller.
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.readersByKey[r.key] == r {
		delete(p.readersByKey, r.key)
		// Control fails for a closed socket, which the kernel has removed.
		_ = r.socket.Control(func(descriptor uintptr) { p.queue.removeSocket(int(descriptor)) })
	}
}
