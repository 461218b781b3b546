// Package transport carries protobuf messages over TCP, optionally inside TLS.
//
// Clients and peers share one port. A connection begins with a handshake and
// continues with frames: a 4-byte big-endian length and one message. Clients
// call Dial. A node calls Accept, and passes connections of peers to its Network.
//
// Sending never blocks and normally wakes no goroutine: Flush writes on the
// caller's thread. All methods are safe for concurrent use, except that one
// goroutine at a time may call Conn.Receive. After Conn.SetReadScheduler, Receive
// returns on the thread of an event loop.
package transport

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
)

const (
	// maxBufferedBytes bounds the untransmitted bytes of a connection. It holds
	// two of the largest messages.
	maxBufferedBytes = 2 * api.MaxPeerMessageBytes
	// maxInlineBytes bounds the bytes that a caller of Flush transmits itself,
	// which takes about 100 microseconds. A goroutine transmits the rest.
	maxInlineBytes = 256 << 10
	// maxInlineWrites bounds how often a caller of Flush writes for others.
	maxInlineWrites = 4
	// closeTimeout bounds how long Close waits for a receiver that does not read.
	closeTimeout = time.Second
)

// ErrOverflow reports that the remote end reads too slowly.
var ErrOverflow = fmt.Errorf("send buffer exceeds %d bytes", maxBufferedBytes)

// Conn is a connection after its handshake. It implements env.Sender.
type Conn struct {
	remote Identity
	// affiliation is that of a dialed node.
	affiliation api.Affiliation
	// hello is the dialer's handshake message.
	hello hello
	// clientName is set on the accepted connection of a client.
	clientName string
	// handshakeIndex orders accepted connections by the time of their reply.
	handshakeIndex uint64
	// maxSendBytes bounds one outgoing message.
	maxSendBytes int
	reader       frameReader

	mutex sync.Mutex
	// socket is nil while a link is still dialing. stream is socket itself, or
	// TLS on top of it.
	socket *socket
	stream net.Conn
	// pending holds pendingBytes of encoded frames. A buffer takes no further frame once
	// it has maxInlineBytes, so that a sender never copies a long queue to grow it.
	pending      []*buffer
	pendingBytes int
	// recentWriteBytes is the size of the largest write, halved for each later one.
	recentWriteBytes int
	// isWriting is set while one goroutine has the right to write to stream.
	isWriting bool
	// isFlushRequested tells that goroutine to write pending as well.
	isFlushRequested bool
	// writeEnded, if set, is closed when isWriting is cleared.
	writeEnded chan struct{}
	// err is why the connection accepts no more messages.
	err error
	// charge, if set, has been told of chargedBytes. writingBytes have left pending,
	// and are being written to stream.
	charge                     func(byteCount int)
	chargedBytes, writingBytes int
}

// GetRemote returns the identity of the other end. That of a client is zero.
func (c *Conn) GetRemote() Identity { return c.remote }

// IsPeer reports whether both ends are nodes.
func (c *Conn) IsPeer() bool { return c.hello.Kind == kindPeer }

// GetTLSState returns the state of the TLS session, or nil without TLS.
func (c *Conn) GetTLSState() *tls.ConnectionState { return getTLSState(c.stream) }

// Receive blocks until it has decoded the next frame into message. After an
// error, the caller must close the connection.
func (c *Conn) Receive(message proto.Message) error {
	payload, err := c.ReceiveFrame()
	if err != nil {
		return err
	}
	if err := api.Unmarshal(payload, message); err != nil {
		return fmt.Errorf("decode frame of %d bytes: %w", len(payload), err)
	}
	return nil
}

// ReceiveFrame is Receive without the decoding. The payload is valid until the next read.
func (c *Conn) ReceiveFrame() (payload []byte, err error) {
	if payload, err = c.reader.readFrame(); err != nil {
		return nil, c.socket.explainError(err)
	}
	if len(payload) > maxInlineBytes {
		c.LeaveLoop()
	}
	return payload, nil
}

// Send encodes message into the buffer. If it cannot, it closes the connection,
// so that the other end does not wait for the message; Receive reports why.
func (c *Conn) Send(message proto.Message) {
	if err := c.Enqueue(message); err != nil && !errors.Is(err, net.ErrClosed) {
		c.abort(err)
	}
}

// Enqueue is like Send, but returns the error and leaves the connection open.
func (c *Conn) Enqueue(message proto.Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return c.err
	}
	if c.getBufferedBytesLocked() >= maxBufferedBytes {
		return ErrOverflow
	}
	if len(c.pending) == 0 || len(c.pending[len(c.pending)-1].data) >= maxInlineBytes {
		c.pending = append(c.pending, acquireBuffer(max(c.recentWriteBytes, c.pendingBytes)))
	}
	last := c.pending[len(c.pending)-1]
	data, err := appendFrame(last.data, message, c.maxSendBytes)
	c.pendingBytes += len(data) - len(last.data)
	last.data = data
	c.updateChargeLocked()
	return err
}

// GetBufferedBytes returns the number of bytes that wait for transmission.
func (c *Conn) GetBufferedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getBufferedBytesLocked()
}

func (c *Conn) getBufferedBytesLocked() int {
	byteCount := c.pendingBytes
	if c.socket != nil {
		byteCount += c.socket.getBacklogBytes()
	}
	return byteCount
}

// Flush starts to transmit the buffer. If another goroutine is writing, that one
// transmits it next, so concurrent senders share one system call.
func (c *Conn) Flush() {
	c.mutex.Lock()
	c.isFlushRequested = true
	if c.isWriting || c.socket == nil {
		c.mutex.Unlock()
		return
	}
	c.isWriting = true
	c.writePending(true)
}

// writePending writes until no flush is requested. It is entered with the mutex
// locked and isWriting set, and releases both.
func (c *Conn) writePending(isInline bool) {
	for writeCount := 0; c.isFlushRequested && len(c.pending) > 0; writeCount++ {
		if isInline && (writeCount == maxInlineWrites || c.pendingBytes > maxInlineBytes) {
			c.mutex.Unlock()
			go func() {
				c.mutex.Lock()
				c.writePending(false)
			}()
			return
		}
		batch := c.pending[0]
		c.pending, c.pendingBytes = slices.Delete(c.pending, 0, 1), c.pendingBytes-len(batch.data)
		c.isFlushRequested, c.writingBytes = len(c.pending) > 0, len(batch.data)
		c.recentWriteBytes = max(c.recentWriteBytes/2, len(batch.data))
		c.mutex.Unlock()
		if _, err := c.stream.Write(batch.data); err != nil {
			c.abort(err)
		}
		batch.release()
		c.mutex.Lock()
		c.writingBytes = 0
		c.updateChargeLocked()
	}
	c.isWriting, c.isFlushRequested = false, false
	if c.writeEnded != nil {
		close(c.writeEnded)
		c.writeEnded = nil
	}
	c.mutex.Unlock()
}

// Close transmits what is buffered, for at most closeTimeout, and closes the
// connection. A blocked Receive then returns.
func (c *Conn) Close() error {
	c.Flush()
	c.mutex.Lock()
	if c.err == nil {
		c.err = net.ErrClosed
	}
	c.updateChargeLocked()
	if c.isWriting && c.writeEnded == nil {
		c.writeEnded = make(chan struct{})
	}
	writeEnded, socket := c.writeEnded, c.socket
	c.mutex.Unlock()
	if writeEnded != nil {
		<-writeEnded
	}
	if socket == nil {
		return nil
	}
	return socket.Close()
}

// abort closes the connection at once, and discards what is buffered.
func (c *Conn) abort(cause error) {
	c.mutex.Lock()
	if c.err == nil {
		c.err = cause
	}
	c.pending, c.pendingBytes = nil, 0
	c.updateChargeLocked()
	socket := c.socket
	c.mutex.Unlock()
	if socket != nil {
		socket.abort(cause)
	}
}

// attach gives the connection its stream, after the handshake.
func (c *Conn) attach(session *session, maxReceiveBytes int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		session.socket.abort(c.err)
		return c.err
	}
	c.socket, c.stream, c.hello, c.remote = session.socket, session.stream, session.hello, session.remote
	c.affiliation = session.affiliation
	c.reader = frameReader{source: session.stream, maxBytes: maxReceiveBytes}
	return nil
}
