package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
)

const (
	// handshakeTimeout frees the socket of a silent dialer. It allows for
	// thousands of clients that begin TLS at once.
	handshakeTimeout = 10 * time.Second
	// clientUserTimeout is how long a client's data may stay unacknowledged. It
	// exceeds the pauses in which an overloaded node does not read.
	clientUserTimeout = 10 * time.Second
)

// session is the result of a handshake.
type session struct {
	socket      *socket
	stream      net.Conn
	hello       hello
	remote      Identity
	affiliation api.Affiliation
	// handshakeDuration is at least one round trip on the dialer's side.
	handshakeDuration time.Duration
}

// DialOptions are the optional parameters of Dial.
type DialOptions struct {
	// TLS enables TLS. Its ServerName defaults to the host of the address.
	TLS *tls.Config
	// SocketAddress, if set, is dialed in place of the address, which then only names the node for TLS.
	SocketAddress string
	// ClusterID and NodeID, if set, make any other node refuse the connection.
	ClusterID string
	NodeID    uint64
	// AcceptsWaiting permits a node without data, which answers only api.Bootstrap.
	AcceptsWaiting bool
	// UsesRequestIDBase promises that request IDs count up from Conn.GetRequestIDBase instead of 0.
	UsesRequestIDBase bool
}

// Dial opens a client connection, which sends *api.Request and receives
// *api.Response. ctx bounds the dial and the handshake only.
func Dial(ctx context.Context, address string, options DialOptions) (*Conn, error) {
	return dialClient(ctx, cmp.Or(options.SocketAddress, address), addServerName(options.TLS, address), hello{
		Source: Identity{ClusterID: options.ClusterID}, DestinationID: options.NodeID, AcceptsWaiting: options.AcceptsWaiting,
		UsesRequestIDBase: options.UsesRequestIDBase,
	})
}

func dialClient(ctx context.Context, address string, config *tls.Config, greeting hello) (*Conn, error) {
	greeting.Kind, greeting.Program = kindClient, programName
	session, err := dialSession(ctx, connectAsClient, address, config, greeting)
	if err != nil {
		return nil, err
	}
	conn := &Conn{maxSendBytes: api.MaxRequestBytes}
	return conn, conn.attach(session, api.MaxResponseBytes)
}

func newDialer(connectTimeout, userTimeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: connectTimeout, Control: func(_, _ string, raw syscall.RawConn) error { return SetUserTimeout(raw, userTimeout) }}
}

// SetUserTimeout makes the kernel close socket once transmitted data has been unacknowledged for timeout.
func SetUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) { optionErr = setUserTimeout(descriptor, timeout) })
	return errors.Join(err, optionErr)
}

func dialSession(ctx context.Context, connect connectFunction, address string, config *tls.Config, greeting hello) (*session, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	hostAddresses, err := systemResolver.resolveHost(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	var addresses []string
	for _, hostAddress := range hostAddresses {
		addresses = append(addresses, net.JoinHostPort(hostAddress, port))
	}
	greeting.MinVersion, greeting.MaxVersion, greeting.FormatVersion = minWireVersion, maxWireVersion, format.LatestVersion
	race := addressRace{connect: connect, maxHandshakeCount: len(addresses)}
	if greeting.Kind == kindPeer {
		// The handshake that loses would replace the winner's connection on the peer.
		race.maxHandshakeCount = 1
	}
	race.startSession = func(ctx context.Context, tcp *net.TCPConn) (*session, error) {
		s, err := runHandshake(ctx, tcp, func(s *session) error {
			if config != nil {
				s.stream = tls.Client(s.socket, addServerName(config, address))
			}
			s.hello, s.socket.awaitsAnswers = greeting, greeting.Kind == kindClient
			return classifyTLSError(s.sendHello())
		})
		if err != nil {
			return nil, fmt.Errorf("connect to %s: %w", address, err)
		}
		return s, nil
	}
	return race.dialAddresses(ctx, addresses)
}

// addServerName returns config, which may be nil, with the host of address as the default of ServerName.
func addServerName(config *tls.Config, address string) *tls.Config {
	if config != nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	return config
}

// runHandshake runs exchange on a new session, until ctx ends or for at most
// handshakeTimeout. It closes tcp on error.
func runHandshake(ctx context.Context, tcp *net.TCPConn, exchange func(*session) error) (*session, error) {
	socket, err := newSocket(tcp)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, func() { socket.abort(ctx.Err()) })
	s := &session{socket: socket, stream: socket}
	startTime := time.Now()
	err = exchange(s)
	s.handshakeDuration = time.Since(startTime)
	if !stop() {
		err = fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		socket.Close()
		return nil, err
	}
	return s, nil
}

func (s *session) sendHello() error {
	s.hello.Affiliation = getAffiliation(s.hello.gate)
	if err := writeHandshake(s.stream, s.hello); err != nil {
		return err
	}
	var answer reply
	if err := readHandshake(s.stream, &answer); err != nil {
		return err
	}
	if answer.Conflict != nil {
		return answer.Conflict
	}
	if answer.Refusal != "" {
		return &RefusedError{Reason: answer.Refusal, IsWaiting: answer.IsWaiting}
	}
	if answer.Version < minWireVersion || answer.Version > maxWireVersion {
		return newRefusedError("node chose wire version %d, expected %d to %d", answer.Version, minWireVersion, maxWireVersion)
	}
	if s.hello.UsesRequestIDBase && answer.RequestIDBase == 0 {
		return NewUnsupportedNodeError(answer.Node.NodeID)
	}
	s.remote, s.affiliation, s.hello.requestIDBase = answer.Node, answer.Affiliation, answer.RequestIDBase
	return checkGate(s.hello.gate, s.remote.NodeID, s.affiliation, answer.FormatVersion)
}

// classifyTLSError turns a dialer's permanent TLS failures into a RefusedError.
func classifyTLSError(err error) error {
	var header tls.RecordHeaderError
	var verification *tls.CertificateVerificationError
	var operation *net.OpError
	switch {
	case errors.As(err, &header):
		return newRefusedError("dialer uses TLS, but the node does not")
	case errors.As(err, &verification):
		return newRefusedError("the node's certificate is not trusted: %v", verification.Err)
	case errors.As(err, &operation) && operation.Op == "remote error":
		return newRefusedError("the node rejects the dialer's TLS credentials: %v", operation.Err)
	}
	return err
}

// Acceptor performs a node's side of handshakes.
type Acceptor struct {
	Local Identity
	// TLS, if set, is required of every connection.
	TLS *tls.Config
	// Authorize, if set, may refuse a TLS connection. isPeer is set if the dialer claims to be a node.
	Authorize func(state *tls.ConnectionState, isPeer bool) error
	// Gate, if set, may refuse a dialer that is a node.
	Gate Gate
	// ExplainWaiting is set on a node without data. It returns the refusal for dialer.
	ExplainWaiting func(dialer Identity, affiliation api.Affiliation) string
	// Admit, if set, may delay or refuse the connection of a peer.
	Admit func(remote Identity) error

	handshakeCount atomic.Uint64
}

// Accept performs the handshake on tcp, and closes tcp on error. The connection
// of a client receives *api.Request and sends *api.Response. That of a peer must
// be passed to Network.Serve.
func (a *Acceptor) Accept(ctx context.Context, tcp *net.TCPConn) (*Conn, error) {
	conn := &Conn{maxSendBytes: api.MaxResponseBytes}
	s, err := runHandshake(ctx, tcp, func(s *session) error {
		if a.TLS != nil {
			s.stream = tls.Server(s.socket, a.TLS)
		}
		version, err := a.receiveHello(s)
		if err == nil {
			err = a.checkDialer(&s.hello)
		}
		if err == nil && s.hello.Kind == kindPeer && a.Admit != nil {
			err = a.Admit(s.hello.Source)
		}
		if err != nil {
			s.refuse(err)
			return err
		}
		conn.handshakeIndex = a.handshakeCount.Add(1)
		if s.hello.UsesRequestIDBase {
			s.hello.requestIDBase = drawRequestIDBase()
		}
		return writeHandshake(s.stream, reply{
			Version: version, Node: a.Local, Affiliation: getAffiliation(a.Gate), RequestIDBase: s.hello.requestIDBase, FormatVersion: format.LatestVersion,
		})
	})
	if err != nil {
		return nil, err
	}
	if s.hello.Kind == kindClient {
		conn.clientName = s.describeClient(tcp.RemoteAddr().String())
		return conn, conn.attach(s, api.MaxRequestBytes)
	}
	s.remote = s.hello.Source
	return conn, conn.attach(s, api.MaxPeerMessageBytes)
}

func (a *Acceptor) receiveHello(s *session) (version int, err error) {
	if err := readHandshake(s.stream, &s.hello); err != nil {
		if errors.As(err, new(tls.RecordHeaderError)) {
			s.stream = s.socket
			return 0, newRefusedError("the node requires TLS, but the dialer does not use it")
		}
		return 0, err
	}
	if state := getTLSState(s.stream); state != nil && a.Authorize != nil {
		if err := a.Authorize(state, s.hello.Kind == kindPeer || s.hello.Source.NodeID != 0); err != nil {
			return 0, &RefusedError{Reason: err.Error()}
		}
	}
	local := a.Local
	if a.ExplainWaiting != nil {
		// A node without data has no founding to compare.
		local.FoundingDigest = s.hello.Source.FoundingDigest
	}
	return s.hello.negotiate(local)
}

// refuse tells the dialer why its handshake failed, unless TLS has done so. It
// then reads briefly, because closing with unread input would reset the
// connection and could discard the explanation. Errors leave nothing to do.
func (s *session) refuse(cause error) {
	var refused *RefusedError
	if errors.As(cause, &refused) {
		_ = writeHandshake(s.stream, reply{Refusal: refused.Reason, IsWaiting: refused.IsWaiting})
	} else if conflict, isConflict := errors.AsType[*processepoch.Conflict](cause); isConflict {
		_ = writeHandshake(s.stream, reply{Refusal: conflict.Error(), Conflict: conflict})
	}
	_ = s.socket.SetReadDeadline(time.Now().Add(closeTimeout))
	_, _ = io.CopyN(io.Discard, s.socket, pooledBytes)
}

func getTLSState(stream net.Conn) *tls.ConnectionState {
	secure, isSecure := stream.(*tls.Conn)
	if !isSecure {
		return nil
	}
	state := secure.ConnectionState()
	return &state
}
