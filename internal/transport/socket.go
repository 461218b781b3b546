package transport

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// socket is a TCP connection whose Write never blocks: what the kernel does not
// take at once goes to a backlog, which a temporary goroutine transmits. It lies
// beneath tls.Conn, which cannot resume a partial write.
type socket struct {
	net.Conn
	raw syscall.RawConn
	systemCalls

	// backlogBytes is read without the mutex, which is held during writes. It is
	// negative once the socket is closed.
	backlogBytes atomic.Int64
	// readBytes and writtenBytes count what the kernel has delivered and taken.
	readBytes, writtenBytes atomic.Int64
	input                   inputHistory
	// awaitsAnswers is set on the dialer's end of a connection whose messages are answered on it.
	awaitsAnswers bool

	// polling is nil unless a loop reads the socket. It belongs to the reader, but abort reads its scheduler.
	polling *polledInput

	mutex   sync.Mutex
	backlog net.Buffers
	// drained is set while a goroutine transmits the backlog, and closed after.
	drained chan struct{}
	// transmitted, if set, is called without the mutex after the backlog has shrunk.
	transmitted func()
	// err is why the socket was closed.
	err error
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		conn.Close()
		return nil, err
	}
	s := &socket{Conn: conn, raw: raw}
	s.bindSocket()
	return s, nil
}

// Read blocks until data has arrived. It is not safe for concurrent use.
func (s *socket) Read(data []byte) (byteCount int, err error) {
	if len(data) == 0 {
		return 0, nil
	}
	if s.polling != nil {
		byteCount, err = s.readPolled(data)
	} else {
		byteCount, err = s.readDirectly(data)
	}
	if s.readBytes.Add(int64(byteCount)); byteCount > 0 {
		s.input.recordRead()
	}
	return byteCount, err
}

// Write accepts all of data, unless the socket has failed.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	remainder := data
	if s.drained == nil && len(data) > 0 {
		s.prepareForAnswer()
		// The backlog would need a copy of the rest, and of all later writes until it is empty.
		for chunk := range slices.Chunk(data, maxInlineBytes) {
			byteCount, err := s.writeDirectly(chunk)
			if err != nil {
				return 0, err
			}
			s.writtenBytes.Add(int64(byteCount))
			if remainder = remainder[byteCount:]; byteCount < len(chunk) {
				break
			}
		}
	}
	if len(remainder) > 0 {
		for chunk := range slices.Chunk(remainder, maxInlineBytes) {
			s.backlog = append(s.backlog, bytes.Clone(chunk))
		}
		s.backlogBytes.Add(int64(len(remainder)))
		if s.drained == nil {
			s.drained = make(chan struct{})
			go s.transmitBacklog()
		}
	}
	return len(data), nil
}

func (s *socket) getBacklogBytes() int { return int(max(s.backlogBytes.Load(), 0)) }

func (s *socket) transmitBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		chunks, transmitted := s.takeChunks(), s.transmitted
		s.mutex.Unlock()
		byteCount, err := chunks.WriteTo(s.Conn)
		s.backlogBytes.Add(-byteCount)
		s.writtenBytes.Add(byteCount)
		if err != nil {
			s.abort(err)
		}
		if transmitted != nil {
			transmitted()
		}
		s.mutex.Lock()
	}
	close(s.drained)
	s.drained = nil
}

// takeChunks removes about maxInlineBytes from the backlog, so that progress is
// reported, and memory freed, in steps of that size.
func (s *socket) takeChunks() (chunks net.Buffers) {
	for byteCount := 0; len(s.backlog) > 0 && byteCount < maxInlineBytes; {
		chunks, byteCount = append(chunks, s.backlog[0]), byteCount+len(s.backlog[0])
		s.backlog[0], s.backlog = nil, s.backlog[1:]
	}
	return chunks
}

// Close waits at most closeTimeout for the backlog, and closes the socket.
func (s *socket) Close() error {
	s.mutex.Lock()
	drained := s.drained
	s.mutex.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(closeTimeout):
		}
	}
	s.abort(net.ErrClosed)
	return nil
}

// abort closes the socket at once.
func (s *socket) abort(cause error) {
	s.mutex.Lock()
	if s.err == nil {
		s.err = cause
	}
	s.backlog = nil
	s.backlogBytes.Store(-1)
	polling := s.polling
	s.mutex.Unlock()
	s.Conn.Close()
	if polling != nil {
		polling.scheduler.Interrupt()
	}
}

// explainError replaces the error of a read that abort interrupted by its cause.
func (s *socket) explainError(err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil && errors.Is(err, net.ErrClosed) {
		return s.err
	}
	return err
}
