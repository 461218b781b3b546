package transport

import (
	"errors"
	"net"
	"syscall"

	"github.com/handoffdb/handoffdb/internal/base/env"
)

// These bound what one connection reads between two turns of a loop. That of a client holds
// about one turn of payments. A peer's messages are for all loops, and complete admitted work.
const clientReadBudgetBytes, peerReadBudgetBytes = 128 << 10, 1 << 20

// ReadScheduler runs the reader of a connection on an event loop. *poller.Reader implements it.
type ReadScheduler interface {
	WaitForInput() error
	LeaveLoop()
	Interrupt()
}

// polledInput is the state of a socket that has a ReadScheduler.
type polledInput struct {
	scheduler ReadScheduler
	// remainingBytes may be read before the next WaitForInput, which resets it to budgetBytes.
	budgetBytes, remainingBytes int
}

// GetClass returns the class of a peer's connection.
func (c *Conn) GetClass() env.Class { return c.hello.Class }

// SetReadScheduler makes the connection wait for input in scheduler. It must precede the first
// Receive. The reader must then call LeaveLoop before it blocks in anything else.
func (c *Conn) SetReadScheduler(scheduler ReadScheduler) {
	polling := &polledInput{scheduler: scheduler, budgetBytes: clientReadBudgetBytes}
	if c.IsPeer() {
		polling.budgetBytes = peerReadBudgetBytes
	}
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	c.socket.polling = polling
}

// LeaveLoop lets the reader block until its next read. Only the reader may call it.
func (c *Conn) LeaveLoop() {
	if polling := c.socket.polling; polling != nil {
		polling.scheduler.LeaveLoop()
	}
}

// RemoveReadScheduler is LeaveLoop for all further reads.
func (c *Conn) RemoveReadScheduler() {
	c.LeaveLoop()
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	c.socket.polling = nil
}

// Abort closes the connection at once, and discards what is buffered.
func (c *Conn) Abort() { c.abort(net.ErrClosed) }

func (s *socket) readPolled(data []byte) (int, error) {
	for input := s.polling; ; {
		if input.remainingBytes <= 0 {
			if err := input.scheduler.WaitForInput(); err != nil {
				return 0, err
			}
			input.remainingBytes = input.budgetBytes
		}
		byteCount, err := s.readDirectly(data)
		// After a short read, another would only return EAGAIN.
		if input.remainingBytes -= byteCount; byteCount < len(data) {
			input.remainingBytes = 0
		}
		if !errors.Is(err, syscall.EAGAIN) {
			return byteCount, err
		}
	}
}
