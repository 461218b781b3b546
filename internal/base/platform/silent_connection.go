package platform

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/util/wait"
)

const (
	silenceCheckInterval = time.Second
	// pingDelay is the silence after which a connection sends a request that a node answers
	// at once. The others may be waiting for locks.
	pingDelay = 2 * silenceCheckInterval
	// silenceTimeout is the silence after which a connection fails. TCP's own timeouts do not
	// detect it if a proxy acknowledges the data.
	silenceTimeout = 10 * time.Second
	// minBytesPerSecond extends silenceTimeout for a large request that precedes the ping.
	minBytesPerSecond = 64 << 10
	// uploadProgressBytes is the part of a large request that counts as progress.
	uploadProgressBytes = 4 << 10
)

// silenceState belongs to the task of watchSilence.
type silenceState struct {
	silence, transferTime time.Duration
	previousReadBytes     int64
	// isTestingPath is set while a task runs replaceAfterCut.
	isTestingPath atomic.Bool
}

// startSilenceWatch follows each request whose response is due.
func (n *network) startSilenceWatch() {
	if !n.isWatching.Load() && n.isWatching.CompareAndSwap(false, true) {
		go n.watchSilence()
	}
}

// watchSilence checks all connections in one wakeup per interval, and ends once no response is due.
func (n *network) watchSilence() {
	for wait.Sleep(n.dialContext, silenceCheckInterval) == nil {
		for _, c := range n.listConnections() {
			c.checkSilence(n.dialContext)
		}
		// A request that has seen the task running is due by now.
		n.isWatching.Store(false)
		if !slices.ContainsFunc(n.listConnections(), (*connection).awaitsResponse) || !n.isWatching.CompareAndSwap(false, true) {
			return
		}
	}
}

func (n *network) listConnections() []*connection {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return slices.Collect(maps.Values(n.connections))
}

// findConn returns the ordinary connection to address, or nil before its dial has succeeded.
func (n *network) findConn(address string) (conn *transport.Conn, hasLargeRequest bool) {
	n.mutex.RLock()
	c := n.connections[connectionKey{address: address}]
	n.mutex.RUnlock()
	if c == nil {
		return nil, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.conn, c.largestUnreadBytes > 0
}

func (n *network) IsLosingPackets(address string) bool {
	conn, _ := n.findConn(address)
	return conn != nil && conn.IsLosingPackets()
}

func (n *network) GetProgress(address string) int64 {
	switch conn, hasLargeRequest := n.findConn(address); {
	case conn == nil:
		return 0
	case hasLargeRequest:
		// The unit exceeds the pings, which a proxy may acknowledge during a cut.
		return getReadBytes(conn) + conn.GetAcknowledgedBytes()/uploadProgressBytes
	default:
		return getReadBytes(conn)
	}
}

func (c *connection) awaitsResponse() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isResponseDue && c.err == nil
}

// checkSilence closes the attached connection once it has received nothing for silenceTimeout
// although a response is due. It counts intervals, so a pause of this process adds no silence.
func (c *connection) checkSilence(ctx context.Context) {
	c.mutex.Lock()
	conn, isResponseDue, largestBytes := c.conn, c.isResponseDue && c.err == nil, c.largestUnreadBytes
	c.mutex.Unlock()
	if conn == nil {
		return
	}
	if readBytes, _ := conn.GetTransferredBytes(); !isResponseDue || readBytes != c.previousReadBytes {
		c.silence, c.previousReadBytes = 0, readBytes
		return
	}
	if conn.IsBackingOff() && !c.isTestingPath.Swap(true) {
		go c.replaceAfterCut(ctx, conn)
	}
	switch c.silence += silenceCheckInterval; {
	case c.silence == pingDelay:
		c.transferTime = time.Duration(largestBytes) * time.Second / minBytesPerSecond
		c.sendPing()
	case c.silence >= silenceTimeout+c.transferTime:
		c.fail(fmt.Errorf("connection to %s: no response for %v", c.address, c.silence))
		// Close waits for buffered requests, which must not delay the checks of other connections.
		go conn.Close()
	}
}

// replaceAfterCut closes conn once a new connection would not wait for its next retransmission.
func (c *connection) replaceAfterCut(ctx context.Context, conn *transport.Conn) {
	defer c.isTestingPath.Store(false)
	if conn.WaitForPath(ctx) {
		c.fail(fmt.Errorf("connection to %s: replaced after a cut of its link", c.address))
		conn.Reset()
	}
}

// sendPing sends a request whose response has no recipient.
func (c *connection) sendPing() {
	c.mutex.Lock()
	c.lastID++
	// An error means that the connection has failed, or that its buffer is full of other requests.
	_ = c.conn.Enqueue(&api.Request{
		Id: addIDBase(c.conn, c.lastID), Body: &api.Request_GetRoutes{GetRoutes: &api.GetRoutes{PartitionId: api.MetadataPartitionID}},
	})
	c.mutex.Unlock()
	c.conn.Flush()
}

// requestProgress records how far the node has got with a connection's requests, including
// the cancelled ones.
type requestProgress struct {
	// isResponseDue is set from a request until a response leaves none pending.
	isResponseDue bool
	// highestAnsweredID is the latest request that the node is known to have read.
	highestAnsweredID uint64
	// largestUnreadBytes bounds the size of the large requests after it. The last is lastLargeID.
	largestUnreadBytes int
	lastLargeID        uint64
}

func (p *requestProgress) recordRequest(request *api.Request) {
	p.isResponseDue = true
	if byteCount := request.SizeVT(); byteCount >= api.LargeMessageBytes {
		p.largestUnreadBytes, p.lastLargeID = max(p.largestUnreadBytes, byteCount), request.Id
	}
}

func (p *requestProgress) recordResponse(id uint64, hasPendingRequests bool) {
	p.isResponseDue, p.highestAnsweredID = hasPendingRequests, max(p.highestAnsweredID, id)
	if p.highestAnsweredID >= p.lastLargeID {
		p.largestUnreadBytes = 0
	}
}
