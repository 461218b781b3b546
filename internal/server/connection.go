package server

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
)

// acceptRetryInterval keeps a shortage of file descriptors from using a core.
const acceptRetryInterval = 50 * time.Millisecond

// listen also opens a port on loopback for the clients inside the process, with the same authentication.
func (s *Server) listen(address *net.TCPAddr) error {
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return err
	}
	loopback, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	s.loopbackAddress = loopback.Addr().String()
	go s.acceptConnections(listener)
	go s.acceptConnections(loopback)
	return nil
}

func (s *Server) acceptConnections(listener *net.TCPListener) {
	for {
		tcp, err := listener.AcceptTCP()
		switch {
		case err != nil:
			s.warn("accept failed", "error", err)
			time.Sleep(acceptRetryInterval)
		case !s.isReady.Load():
			go s.serveBeforeReady(tcp, s.limits.connections.Add(tcp))
		case s.checkRefusal() != nil:
			tcp.Close()
		default:
			go s.acceptConnection(tcp, s.limits.connections.Add(tcp))
		}
	}
}

// acceptConnection serves tcp, which counts as limited until it has ended or proved to be a peer's.
func (s *Server) acceptConnection(tcp *net.TCPConn, limited *connlimit.Conn) {
	hadIdentity := s.hasClusterIdentity()
	conn, err := s.acceptor.Accept(context.Background(), tcp)
	if err == nil {
		err = s.watchConnection(limited, conn.GetTLSState())
	}
	socket, socketErr := tcp.SyscallConn()
	if err = cmp.Or(err, socketErr); err != nil {
		limited.Close()
		if !isDisconnect(err) {
			s.audit.RecordDenial(&security.Caller{}, tcp.RemoteAddr().String(), connectionRequest, err)
			s.warn("refused connection", "remote", tcp.RemoteAddr(), "error", err)
		}
		return
	}
	context.AfterFunc(limited.Context, conn.Abort)
	// The reader's coroutine leaves the handshake's large stack behind.
	reader := s.runtime.selectPoller(conn).NewReader(socket)
	if conn.GetClass() != env.ClassBulk {
		conn.SetReadScheduler(reader)
	}
	reader.Start(func() {
		defer limited.Close()
		serve := func(conn *transport.Conn) error { return s.serveClient(conn, limited, hadIdentity) }
		if conn.IsPeer() {
			limited.Exempt()
			serve = s.network.Serve
		}
		err := serve(conn)
		if conn.LeaveLoop(); !isDisconnect(err) {
			s.warn("closed connection", "remote", tcp.RemoteAddr(), "peer", conn.GetRemote().NodeID, "error", err)
		}
	})
}

func (s *Server) hasClusterIdentity() bool { return s.node.GetClusterRecord().GetIdentity() != "" }

// isDisconnect reports whether err is an ordinary end of a connection.
func isDisconnect(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, net.ErrClosed) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (s *Server) warn(message string, attributes ...any) {
	if s.warnings.Allow() {
		s.logger.Warn(message, attributes...)
	}
}
