package gateway

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

// minProgressBytes is the least transfer between two stall checks that counts as progress.
// HTTP/2's pings and window updates stay below it.
const minProgressBytes = 4 << 10

// maxHoldingCheckCount is the number of stall checks for which an incomplete request may hold memory of a full
// pool. gRPC reports no progress of a single request, so the bytes of others can hide that it has stopped.
const maxHoldingCheckCount = 15

// userTimeout frees the calls and reservations of a caller whose host has vanished. It is gRPC's default.
const userTimeout = 20 * time.Second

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
		Conn: conn, socket: conn, limits: l.limits, batchSlots: make(chan struct{}, maxStreamsPerConnection),
		decodedRequests: l.limits.decodedRequests.NewAccount(), partialResults: l.limits.partialResults.NewAccount(),
	}
	c.requests = newShare(l.limits.requests, &c.readBytes)
	c.healthRequests, c.reflectionRequests = newShare(l.limits.healthRequests, &c.readBytes), newShare(l.limits.reflectionRequests, &c.readBytes)
	c.responses, c.scans = newResponseShare(l.limits.responses, &c.responseCount), newResponseShare(l.limits.scans, &c.responseCount)
	c.ctx, c.cancel = context.WithCancel(l.ctx)
	context.AfterFunc(c.ctx, func() { conn.Close() })
	if limited, isLimited := conn.(*connlimit.Conn); isLimited {
		c.socket = limited.Conn
		limited.SetStallCheck(c.isStalled)
	}
	if socket, isTCP := c.socket.(*net.TCPConn); isTCP && setUserTimeout(socket) != nil {
		c.Close()
	}
	return c, nil
}

// setUserTimeout does what gRPC does only for an unwrapped *net.TCPConn.
func setUserTimeout(socket *net.TCPConn) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return transport.SetUserTimeout(rawSocket, userTimeout)
}

// connection is a caller's connection.
type connection struct {
	net.Conn
	limits                             *limits
	requests                           *share
	responses, scans                   *responseShare
	healthRequests, reflectionRequests *share
	decodedRequests, partialResults    *quota.Account
	readBytes                          atomic.Int64
	// batchSlots has an element for each call of the connection's Batch streams.
	batchSlots chan struct{}
	// socket is the connection below the limiter.
	socket         net.Conn
	socketProgress socketProgress
	// responseCount numbers the responses and pages in the order of their encoding.
	responseCount atomic.Uint64
	// caller is set by the first call over TLS.
	caller  atomic.Pointer[security.Caller]
	denials security.DenialLimiter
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

// GetContext tells the callbacks of Config.TLS when the connection is closed.
func (c *connection) GetContext() context.Context { return c.ctx }

func (c *connection) Read(data []byte) (int, error) {
	c.denials.PauseReader()
	byteCount, err := c.Conn.Read(data)
	c.readBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.socketProgress.writtenBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func (c *connection) isStalled() bool {
	c.socketProgress.recordCheck(c.socket)
	return c.requests.isStalled() || c.responses.isStalled(&c.socketProgress) || c.scans.isStalled(&c.socketProgress) ||
		c.healthRequests.isStalled() || c.reflectionRequests.isStalled()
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
	// transferredBytes counts the progress of the transfers. For requests, that is all that the connection reads.
	transferredBytes *atomic.Int64
	// isBlocked records the counts at its previous call.
	stalledStartCount, stalledEndCount uint64
	stalledBytes                       int64
	// pendingCounts has the transfers in progress by the parity of the epoch in which they began.
	// An epoch ends once those of the previous one have.
	epoch         atomic.Uint64
	pendingCounts [2]atomic.Int64
	// earlierCount is that of the previous epoch at the last check.
	earlierCount int64
	holdingCount int
}

func newShare(pool *quota.Pool, transferredBytes *atomic.Int64) *share {
	return &share{Account: pool.NewAccount(), pool: pool, transferredBytes: transferredBytes}
}

// runTransfer returns the result of transfer, which waits for the caller.
func (s *share) runTransfer(transfer func() error) error {
	pendingCount := &s.pendingCounts[s.epoch.Load()%2]
	pendingCount.Add(1)
	defer pendingCount.Add(-1)
	s.startCount.Add(1)
	defer s.endCount.Add(1)
	return transfer()
}

// isBlocked reports whether the transfers that were in progress at the previous call all
// still are, and have advanced by less than minProgressBytes.
func (s *share) isBlocked() bool {
	endCount, transferredBytes := s.endCount.Load(), s.transferredBytes.Load()
	isBlocked := endCount == s.stalledEndCount && s.stalledStartCount > endCount && transferredBytes-s.stalledBytes < minProgressBytes
	s.stalledStartCount, s.stalledEndCount, s.stalledBytes = s.startCount.Load(), endCount, transferredBytes
	return isBlocked
}

// isHoldingFullPool counts the checks with a full pool since a transfer of the previous epoch last ended.
func (s *share) isHoldingFullPool() bool {
	switch earlierCount := s.pendingCounts[(s.epoch.Load()+1)%2].Load(); {
	case earlierCount == 0:
		s.epoch.Add(1)
		s.earlierCount, s.holdingCount = 0, 0
	case earlierCount != s.earlierCount:
		s.earlierCount, s.holdingCount = earlierCount, 0
	case s.pool.IsFull():
		s.holdingCount++
	}
	return s.holdingCount >= maxHoldingCheckCount
}

func (s *share) isStalled() bool { return s.isHoldingFullPool() || s.isBlocked() && s.pool.IsFull() }
