package server

import (
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// maxBacklog is the number of queued callbacks above which client readers
	// pause: some tens of milliseconds of work. Peers are never paused, since
	// their messages complete the work that was already admitted.
	maxBacklog = 4096
	// maxUnreadResponseBytes pauses the reader of a client that is slow to take
	// its responses, well before its send buffer overflows.
	maxUnreadResponseBytes = 8 << 20
	pausePollInterval      = time.Millisecond
	// acceptRetryInterval keeps a shortage of file descriptors from using a core.
	acceptRetryInterval = 50 * time.Millisecond
)

func (s *Server) listen(address *net.TCPAddr) error {
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	go func() {
		for {
			tcp, err := listener.AcceptTCP()
			switch {
			case err != nil:
				s.warn("accept failed", "error", err)
				time.Sleep(acceptRetryInterval)
			case !s.isReady.Load() || s.checkRefusal() != nil:
				// The dialer turns to another node instead of waiting for the replay.
				tcp.Close()
			default:
				go s.acceptConnection(tcp)
			}
		}
	}()
	return nil
}

func (s *Server) acceptConnection(tcp *net.TCPConn) {
	conn, err := s.acceptor.Accept(context.Background(), tcp)
	if err != nil {
		if !isDisconnect(err) {
			s.warn("refused connection", "remote", tcp.RemoteAddr(), "error", err)
		}
		return
	}
	// A new goroutine leaves the handshake's large stack behind.
	go func() {
		serve := s.serveClient
		if conn.IsPeer() {
			serve = s.network.Serve
		}
		if err := serve(conn); !isDisconnect(err) {
			s.warn("closed connection", "remote", tcp.RemoteAddr(), "peer", conn.GetRemote().NodeID, "error", err)
		}
	}()
}

// serveClient passes requests to the node until the connection ends.
func (s *Server) serveClient(conn *transport.Conn) error {
	defer conn.Close()
	role := security.GetRole(conn.GetTLSState())
	sender := clientSender{conn}
	for {
		request := &api.Request{}
		if err := conn.Receive(request); err != nil {
			return err
		}
		s.waitForCapacity(conn)
		if err := security.AuthorizeRequest(role, request); err == nil {
			s.node.HandleRequest(request, sender)
		} else if request.Id != 0 {
			response := api.NewErrorResponse(api.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "%v", err)
			response.Id = request.Id
			conn.Send(response)
			conn.Flush()
		}
	}
}

// waitForCapacity blocks a client's reader, and through TCP the client, while
// the node or the client itself is behind.
func (s *Server) waitForCapacity(conn *transport.Conn) {
	for conn.GetBufferedBytes() > maxUnreadResponseBytes {
		time.Sleep(pausePollInterval)
	}
	if s.node.GetBacklog() <= maxBacklog {
		return
	}
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	for s.node.GetBacklog() > maxBacklog {
		time.Sleep(pausePollInterval)
	}
}

// clientSender adds the process's resource usage to each NodeStatus.
type clientSender struct{ *transport.Conn }

func (c clientSender) Send(message proto.Message) {
	if status := message.(*api.Response).NodeStatus; status != nil {
		status.CpuNanoseconds, status.ResidentBytes = getCPUTime().Nanoseconds(), getResidentBytes()
	}
	c.Conn.Send(message)
}

// isDisconnect reports whether err is an ordinary end of a connection.
func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (s *Server) warn(message string, attributes ...any) {
	if s.warnings.Allow() {
		s.logger.Warn(message, attributes...)
	}
}
