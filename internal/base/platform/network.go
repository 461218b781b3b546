package platform

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// redialDelay is how long a failed connection answers in place of a new one,
	// which bounds the dials to a dead node at 100 per second.
	redialDelay = 10 * time.Millisecond
	// maxQueuedBytes bounds the requests that wait for a dial.
	maxQueuedBytes = 16 * api.MaxRequestBytes
	// closeDialTimeout bounds how long Close waits for a dial on which one-way
	// requests depend.
	closeDialTimeout = 500 * time.Millisecond
	// busyPendingCount is the number of unanswered requests from which a connection expects
	// other goroutines to be about to send.
	busyPendingCount = 32
)

// network multiplexes a client's requests over one connection per address. Renewals of leases and pings may have a second one.
type network struct {
	tlsConfig *tls.Config
	// socketAddresses and meter are those of system.
	socketAddresses map[string]string
	meter           *transferMeter
	// dialContext ends when the network is closed.
	dialContext context.Context
	cancelDials context.CancelFunc
	pin         *ClusterPin
	// isWatching is set while a task runs watchSilence.
	isWatching atomic.Bool

	mutex       sync.RWMutex
	connections map[connectionKey]*connection
	isClosed    bool
}

type connectionKey struct {
	address     string
	isDedicated bool
}

func newNetwork(tlsConfig *tls.Config) *network {
	n := &network{tlsConfig: tlsConfig, pin: NewClusterPin(""), connections: map[connectionKey]*connection{}}
	n.dialContext, n.cancelDials = context.WithCancel(context.Background())
	return n
}

func (n *network) NewMailbox() Mailbox {
	m := mailboxPool.Get().(*mailbox)
	m.network = n
	return m
}

func (n *network) SendOneWay(address string, request *api.Request) {
	_ = n.selectConnection(address, request).send(request, recipient{}) // One-way requests may be lost.
}

// selectConnection moves a renewal to a connection of its own if other requests could delay it.
func (n *network) selectConnection(address string, request *api.Request) *connection {
	renewal := request.GetRenewLease()
	if renewal != nil && !renewal.UsesDedicatedConnection {
		renewal.UsesDedicatedConnection = n.getConnection(connectionKey{address: address}).isBusy()
	}
	return n.getConnection(connectionKey{address, renewal.GetUsesDedicatedConnection() || request.GetGetRoutes().GetUsesDedicatedConnection()})
}

// isBusy reports whether c has many unanswered requests, or a large one that the node may not have read.
func (c *connection) isBusy() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending) >= busyPendingCount || c.largestUnreadBytes > 0
}

// getConnection returns a connection that may still be dialing, or have failed.
func (n *network) getConnection(key connectionKey) *connection {
	n.mutex.RLock()
	c := n.connections[key]
	n.mutex.RUnlock()
	if c != nil && !c.isReplaceable.Load() {
		return c
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isClosed {
		return &connection{err: net.ErrClosed}
	}
	if c = n.connections[key]; c == nil || c.isReplaceable.Load() {
		c = &connection{address: key.address, pending: map[uint64]recipient{}, dialEnded: make(chan struct{})}
		n.connections[key] = c
		go c.run(n)
	}
	return c
}

// dialNode refuses a node of another cluster, whose routes would otherwise be merged
// with this one's.
func (n *network) dialNode(c *connection, address string) (*transport.Conn, error) {
	conn, err := transport.Dial(n.dialContext, address, transport.DialOptions{TLS: n.tlsConfig, SocketAddress: n.socketAddresses[address], UsesRequestIDBase: true})
	if err != nil {
		return nil, err
	}
	remote := conn.GetRemote()
	c.lacksIdentity.Store(conn.GetAffiliation().Identity == "")
	isUpgrade, err := n.pin.Admit(NodeCluster{address, remote.ClusterID, remote.FoundingDigest, conn.GetAffiliation()})
	if err != nil {
		conn.Close()
		return nil, err
	}
	if isUpgrade {
		n.closeConnectionsWithoutIdentity()
	}
	return conn, nil
}

func (n *network) Close() {
	n.mutex.Lock()
	connections := n.connections
	n.connections, n.isClosed = nil, true
	n.mutex.Unlock()
	var group sync.WaitGroup
	for _, c := range connections {
		group.Go(c.close)
	}
	group.Wait()
	n.cancelDials()
}

// recipient is the destination of a response. It is zero for a one-way request.
type recipient struct {
	mailbox *mailbox
	tag     uint64
	// overdueID is the latest request at the time of this one's first omitted resend, or 0.
	overdueID uint64
}

// connection is one dial and the requests that are pending on its result.
type connection struct {
	address string
	silenceState
	dialEnded chan struct{}
	// dialErr may be read once dialEnded is closed.
	dialErr       error
	isReplaceable atomic.Bool
	// lastLarge is the latest large result, or nil.
	lastLarge     atomic.Pointer[largeResult]
	lacksIdentity atomic.Bool
	// decodedBytes is what the socket had read at the end of the last response.
	decodedBytes atomic.Int64
	// hasYieldingSender is set while a sender has yet to flush for all others.
	hasYieldingSender atomic.Bool

	// sendMutex lets one sender at a time compete for mutex. Otherwise the reader
	// would queue behind all senders for each response.
	sendMutex sync.Mutex

	mutex sync.Mutex
	// conn is nil during the dial, while requests wait in queue.
	conn            *transport.Conn
	queue           []*api.Request
	queuedBytes     int
	hasQueuedOneWay bool
	lastID          uint64
	pending         map[uint64]recipient
	err             error
	// longPollIDs are the pending requests whose silence says nothing about the connection.
	longPollIDs []uint64
	requestProgress
}

// send assigns request.Id. After an error, nothing is delivered to destination.
func (c *connection) send(request *api.Request, destination recipient) error {
	c.sendMutex.Lock()
	c.mutex.Lock()
	err := c.enqueue(request, destination)
	conn, isBusy := c.conn, len(c.pending) >= busyPendingCount
	c.mutex.Unlock()
	c.sendMutex.Unlock()
	switch {
	case err != nil || conn == nil:
	case !isBusy:
		conn.Flush()
	case c.hasYieldingSender.CompareAndSwap(false, true):
		// The runnable goroutines add their requests to this system call.
		runtime.Gosched()
		c.hasYieldingSender.Store(false)
		conn.Flush()
	}
	return err
}

func (c *connection) enqueue(request *api.Request, destination recipient) error {
	request.Id = 0
	if destination.mailbox != nil {
		c.lastID++
		request.Id = c.lastID
	}
	switch {
	case c.err != nil:
		return c.err
	case c.conn != nil:
		id := request.Id
		request.Id = addIDBase(c.conn, id)
		err := c.conn.Enqueue(request)
		if request.Id = id; err != nil {
			return err
		}
	case c.queuedBytes >= maxQueuedBytes:
		return transport.ErrOverflow
	default:
		c.queue = append(c.queue, proto.CloneOf(request))
		c.queuedBytes += proto.Size(request)
		c.hasQueuedOneWay = c.hasQueuedOneWay || request.Id == 0
	}
	if request.Id != 0 {
		c.pending[request.Id] = destination
		if request.IsLongPoll() {
			c.longPollIDs = append(c.longPollIDs, request.Id)
		} else {
			c.recordRequest(request)
		}
	}
	return nil
}

// addIDBase returns the transmitted form of id, which may have been assigned during the dial.
func addIDBase(conn *transport.Conn, id uint64) uint64 {
	if id == 0 {
		return 0
	}
	return conn.GetRequestIDBase() + id
}

func (c *connection) cancel(id uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.pending, id)
}

// run dials, and delivers responses until the connection fails.
func (c *connection) run(n *network) {
	conn, err := n.dialNode(c, c.address)
	if err == nil {
		defer conn.Close()
		err = c.attach(conn)
	}
	c.dialErr = err
	close(c.dialEnded)
	if err != nil {
		c.fail(err)
		return
	}
	conn.Flush()
	for {
		response := &api.Response{}
		if err := n.meter.receiveResponse(conn, response); err != nil {
			c.fail(fmt.Errorf("connection to %s: %w", c.address, err))
			return
		}
		c.decodedBytes.Store(getReadBytes(conn))
		response.Id -= conn.GetRequestIDBase()
		c.recordLargeResult(response)
		c.deliver(response)
	}
}

// attach moves the queued requests that were not cancelled to conn.
func (c *connection) attach(conn *transport.Conn) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range c.queue {
		if _, isPending := c.pending[request.Id]; isPending || request.Id == 0 {
			request.Id = addIDBase(conn, request.Id)
			conn.Send(request)
		}
	}
	c.conn, c.queue = conn, nil
	c.decodedBytes.Store(getReadBytes(conn))
	return c.err
}

func (c *connection) deliver(response *api.Response) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if destination, isPending := c.pending[response.Id]; isPending {
		delete(c.pending, response.Id)
		destination.mailbox.deliver(Delivery{Tag: destination.tag, Response: response})
	}
	c.longPollIDs = slices.DeleteFunc(c.longPollIDs, func(id uint64) bool { return c.pending[id].mailbox == nil })
	c.recordResponse(response.Id, len(c.pending) > len(c.longPollIDs))
}

// fail reports err to all pending and future requests.
func (c *connection) fail(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return
	}
	for _, destination := range c.pending {
		destination.mailbox.deliver(Delivery{Tag: destination.tag, Err: err, IsUnsent: c.conn == nil})
	}
	c.err, c.pending, c.queue = err, nil, nil
	time.AfterFunc(redialDelay, func() { c.isReplaceable.Store(true) })
}

func (c *connection) close() {
	c.mutex.Lock()
	hasQueuedOneWay := c.hasQueuedOneWay
	c.mutex.Unlock()
	if hasQueuedOneWay {
		select {
		case <-c.dialEnded:
		case <-time.After(closeDialTimeout):
		}
	}
	c.fail(net.ErrClosed)
	c.mutex.Lock()
	conn := c.conn
	c.mutex.Unlock()
	if conn != nil {
		conn.Close()
	}
}
