package gateway

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/peer"

	"github.com/handoffdb/handoffdb/internal/connlimit"
	"github.com/handoffdb/handoffdb/internal/quota"
)

// meteredListener gives each connection its shares of limits.
type meteredListener struct {
	net.Listener
	limits *limits
	ctx    context.Context
}

func (l meteredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{
		Conn: conn, limits: l.limits,
		requests: newShare(l.limits.requests), responses: newShare(l.limits.responses), scans: newShare(l.limits.scans),
		healthRequests: newShare(l.limits.healthRequests), reflectionRequests: newShare(l.limits.reflectionRequests),
		decodedRequests: l.limits.decodedRequests.NewAccount(), partialResults: l.limits.partialResults.NewAccount(),
	}
	c.ctx, c.cancel = context.WithCancel(l.ctx)
	context.AfterFunc(c.ctx, func() { conn.Close() })
	if limited, isLimited := conn.(*connlimit.Conn); isLimited {
		shares := []*share{c.requests, c.responses, c.scans, c.healthRequests, c.reflectionRequests}
		limited.SetStallCheck(func() bool { return slices.ContainsFunc(shares, (*share).isStalled) })
	}
	return c, nil
}

// connection is a caller's connection.
type connection struct {
	net.Conn
	limits                             *limits
	requests, responses, scans         *share
	healthRequests, reflectionRequests *share
	decodedRequests, partialResults    *quota.Account
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc
}

// localAddress carries its connection into the calls, to which gRPC passes only addresses.
type localAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) LocalAddr() net.Addr { return localAddress{c.Conn.LocalAddr(), c} }

func (c *connection) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// getConnection returns the connection of a call.
func getConnection(ctx context.Context) *connection {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(localAddress).connection
}

// share is a connection's account, with the transfers for which it waits on the caller.
type share struct {
	*quota.Account
	pool                 *quota.Pool
	startCount, endCount atomic.Uint64
	// isStalled records the counts at its previous call.
	stalledStartCount, stalledEndCount uint64
}

func newShare(pool *quota.Pool) *share { return &share{Account: pool.NewAccount(), pool: pool} }

// runTransfer returns the result of transfer, which waits for the caller.
func (s *share) runTransfer(transfer func() error) error {
	s.startCount.Add(1)
	defer s.endCount.Add(1)
	return transfer()
}

// isStalled reports whether the pool is full, and the transfers that were in progress
// at the previous call all still are.
func (s *share) isStalled() bool {
	endCount := s.endCount.Load()
	isStalled := endCount == s.stalledEndCount && s.stalledStartCount > endCount
	s.stalledStartCount, s.stalledEndCount = s.startCount.Load(), endCount
	return isStalled && s.pool.IsFull()
}
