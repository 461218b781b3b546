package server

import (
	"context"
	"math/rand/v2"
	"net"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/bootstrap"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/storage"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
)

// bootstrapRequestTimeout frees the socket of a silent caller of a waiting node.
const bootstrapRequestTimeout = 10 * time.Second

// waitingNode serves the port while the node has no data.
type waitingNode struct {
	*bootstrap.Waiter
	acceptor transport.Acceptor
}

// establishMembership returns the node's cluster. A node without data waits until it is
// founded or has joined, or ctx ends. Flags no longer change the result once there is data.
func (s *Server) establishMembership(ctx context.Context, store engine.Engine) (*api.ClusterRecord, error) {
	isInitialized, err := storage.IsInitialized(store)
	if err == nil && !isInitialized {
		err = s.waitForCluster(ctx, store)
	}
	if err != nil {
		return nil, err
	}
	record := storage.LoadClusterRecord(store)
	if record == nil {
		// A build of format version 1 wrote the directory.
		record = &api.ClusterRecord{Lineage: api.NewRandomID(rand.Uint64)}
		if record.FoundingDigest, err = s.directory.LoadFoundingDigest(); err != nil {
			return nil, err
		}
		storage.SaveClusterRecord(store, record)
		store.Flush()
	}
	return record, s.directory.SaveClusterRecord(record)
}

func (s *Server) waitForCluster(ctx context.Context, store engine.Engine) error {
	waiter := bootstrap.NewWaiter(ctx, bootstrap.Config{
		Node: s.config.Node, ClusterName: s.config.ClusterID, Engine: store, Logger: s.logger,
		GetTLS: s.getTLSConfig,
		Call: func(ctx context.Context, address string, request *api.Bootstrap) (*api.BootstrapState, error) {
			return bootstrap.NewCall(s.getTLSConfig(), s.config.ClusterID)(ctx, address, request)
		},
	})
	waiting := &waitingNode{waiter, transport.Acceptor{Local: s.acceptor.Local, TLS: s.acceptor.TLS, Authorize: s.acceptor.Authorize}}
	waiting.acceptor.ExplainWaiting = func(dialer transport.Identity, affiliation api.Affiliation) string {
		if dialer.NodeID != 0 {
			waiter.ObserveDial(dialer.NodeID, affiliation)
		}
		return s.getStartError().Error()
	}
	s.waiting.Store(waiting)
	defer s.waiting.Store(nil)
	return waiter.Run()
}

// waitingError is errStarting with the reason of a node without data.
type waitingError string

func (e waitingError) Error() string { return string(e) }

func (waitingError) Unwrap() error { return errStarting }

// getStartError says why a node that is not ready does not serve.
func (s *Server) getStartError() error {
	if waiting := s.waiting.Load(); waiting != nil {
		if reason := waiting.GetReason(); reason != "" {
			return waitingError(reason)
		}
	}
	return errStarting
}

// serveBeforeReady lets a waiting node answer one request or refuse the handshake with its
// reason. Otherwise it closes tcp, so that the dialer turns to another node instead of
// waiting for the replay.
func (s *Server) serveBeforeReady(tcp *net.TCPConn, limited *connlimit.Conn) {
	defer limited.Close()
	waiting := s.waiting.Load()
	if waiting == nil || waiting.GetReason() == "" {
		return
	}
	conn, err := waiting.acceptor.Accept(context.Background(), tcp)
	if err != nil && !transport.IsWaiting(err) && !isDisconnect(err) {
		s.warn("refused connection", "remote", tcp.RemoteAddr(), "error", err)
	}
	if err != nil {
		return
	}
	defer conn.Close()
	defer time.AfterFunc(bootstrapRequestTimeout, func() { conn.Close() }).Stop()
	if conn.IsPeer() {
		return
	}
	received, err := s.newClientSession(conn, limited).receiveRequest()
	if err != nil {
		return
	}
	if received.release != nil {
		defer received.release()
	}
	response := received.refusal
	if response == nil {
		response = waiting.HandleRequest(received.request)
	}
	response.Id = received.request.Id
	conn.Send(response)
}
