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

// minProgressBytes is the least transfer between two stall checks that counts as progress.
// HTTP/2's pings and window updates stay below it.
const minProgressBytes = 4 << 10

// callOverheadBytes estimates the HTTP/2 headers, trailers, pings and window updates of a call.
const callOverheadBytes = 96

// payloadBytesPerFramingByte estimates the HTTP/2 frame headers and TLS records of a large message.
const payloadBytesPerFramingByte = 512

// maxBacklogCount is the number of consecutive stall checks, each with more unrelated than
// transferred bytes, at which a share is stalled. A burst of responses can span two.
const maxBacklogCount = 3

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
		decodedRequests: l.limits.decodedRequests.NewAccount(), partialResults: l.limits.partialResults.NewAccount(),
	}
	c.requests = newShare(l.limits.requests, &c.readBytes)
	c.healthRequests, c.reflectionRequests = newShare(l.limits.healthRequests, &c.readBytes), newShare(l.limits.reflectionRequests, &c.readBytes)
	c.responses, c.scans = newShare(l.limits.responses, &c.writtenBytes), newShare(l.limits.scans, &c.writtenBytes)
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
	readBytes, writtenBytes            atomic.Int64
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

func (c *connection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.readBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c *connection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.writtenBytes.Add(int64(byteCount))
	return byteCount, err
}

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
	// transferredBytes is the connection's count for the direction of the transfers.
	transferredBytes *atomic.Int64
	// unrelatedBytes estimates the messages outside this share that were queued since the last isStalled.
	unrelatedBytes atomic.Int64
	// isStalled records the counts at its previous call.
	stalledStartCount, stalledEndCount uint64
	stalledBytes                       int64
	backlogCount                       int
}

func newShare(pool *quota.Pool, transferredBytes *atomic.Int64) *share {
	return &share{Account: pool.NewAccount(), pool: pool, transferredBytes: transferredBytes}
}

// runTransfer returns the result of transfer, which waits for the caller.
func (s *share) runTransfer(transfer func() error) error {
	s.startCount.Add(1)
	defer s.endCount.Add(1)
	return transfer()
}

// excludeMessage keeps a queued message of byteCount bytes from counting as progress of this share.
func (s *share) excludeMessage(byteCount int) {
	s.unrelatedBytes.Add(int64(byteCount + byteCount/payloadBytesPerFramingByte + callOverheadBytes))
}

// isStalled reports whether the pool is full, and the transfers that were in progress
// at the previous call all still are, and have advanced by less than minProgressBytes.
// Their advance is unknown while more unrelated bytes are queued than are transferred.
func (s *share) isStalled() bool {
	endCount, transferredBytes := s.endCount.Load(), s.transferredBytes.Load()
	isPending := endCount == s.stalledEndCount && s.stalledStartCount > endCount
	intervalBytes := transferredBytes - s.stalledBytes
	ownBytes := intervalBytes - s.unrelatedBytes.Swap(0)
	s.stalledStartCount, s.stalledEndCount, s.stalledBytes = s.startCount.Load(), endCount, transferredBytes
	if !isPending || ownBytes >= minProgressBytes {
		s.backlogCount = 0
		return false
	}
	s.backlogCount++
	isBurst := intervalBytes >= minProgressBytes && ownBytes <= -minProgressBytes && s.backlogCount < maxBacklogCount
	return !isBurst && s.pool.IsFull()
}
