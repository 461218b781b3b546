package server

import (
	"cmp"
	"crypto/sha256"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/env"
	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/format"
	"github.com/handoffdb/handoffdb/internal/protocol/requests"
	"github.com/handoffdb/handoffdb/internal/security"
	"github.com/handoffdb/handoffdb/internal/transport"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

const (
	// maxUnreadResponseBytes and maxDeferredCount pause the reader of a client that is slow
	// to take its responses. They are divided by pressureDivisor while the node's quota is full.
	maxUnreadResponseBytes = 4 * connectionResponseBytes
	maxDeferredCount       = 8192
	pressureDivisor        = 128
	pausePollInterval      = time.Millisecond
	// maxDeferredReadBytes bounds deferredRequestBytes for reads, which no other limit refuses.
	maxDeferredReadBytes = connectionRequestBytes
	// listingBytes is reserved for a request for routes, a status, transactions, feeds or a
	// split key. The true size of its answer counts from when that is sent.
	listingBytes = 256 << 10
	// maxHoldDuration is how long a handled request keeps its reservation while it is
	// unanswered. It may be waiting for a lock, which only a later request releases.
	maxHoldDuration = time.Second
)

var _ env.MeteredSender = (*clientSession)(nil)

// clientSession is a client's connection with its memory accounts. It implements
// env.MeteredSender.
type clientSession struct {
	*transport.Conn
	// Account meters the responses.
	*quota.Account
	server  *Server
	limited *connlimit.Conn
	caller  *security.Caller
	denials security.DenialLimiter

	requests, decodedRequests *quota.Account
	// renewedSessionID is 0 before the first renewal of a lease.
	renewedSessionID uint64
	// auditedCatalogHash is that of the last catalog of feeds or snapshots in the audit log.
	auditedCatalogHash [sha256.Size]byte
	// transactionSessionID is the first that a transaction on this connection has named, or 0.
	transactionSessionID uint64

	// deferredRequestBytes is the size of the requests whose responses wait for memory.
	deferredRequestBytes atomic.Int64
	// isReceiving is set while the reader holds a reservation for an incomplete request.
	isReceiving atomic.Bool
	// stalledReadBytes and stalledWrittenBytes belong to isStalled. They are the
	// transferred bytes at its previous call, or 0 if that found nothing to transfer.
	stalledReadBytes, stalledWrittenBytes int64
	// readStallDuration is how long stalledReadBytes has been unchanged and not 0. It counts
	// intervals, so a pause of the node does not add to it.
	readStallDuration time.Duration
}

func (s *Server) newClientSession(conn *transport.Conn, limited *connlimit.Conn) *clientSession {
	return &clientSession{
		Conn: conn, Account: s.limits.responses.NewAccount(), server: s, limited: limited, caller: security.GetCaller(conn.GetTLSState()),
		requests: s.limits.requests.NewAccount(), decodedRequests: s.limits.decodedRequests.NewAccount(),
	}
}

// serveClient passes requests to the node until the connection ends. hadIdentity is false if
// the handshake may precede the adoption of an identity by a cluster of format version 1.
func (s *Server) serveClient(conn *transport.Conn, limited *connlimit.Conn, hadIdentity bool) error {
	defer conn.Close()
	defer conn.LeaveLoop()
	c := s.newClientSession(conn, limited)
	conn.MeterSendBuffer(c.Charge)
	limited.SetStallCheck(c.isStalled)
	replays := conn.NewReplayFilter()
	for {
		received, err := c.receiveRequest()
		if err != nil {
			return err
		}
		request, release := received.request, received.release
		// A client learns the identity only in a handshake, and its IDs need the identity's tag for a definite
		// status. It resends these requests on a new connection, unlike those that address a node.
		if !hadIdentity && isUserTransaction(request) && s.hasClusterIdentity() {
			if release != nil {
				release()
			}
			return net.ErrClosed
		}
		limited.RecordActivity()
		c.waitForCapacity(request)
		var sender env.Sender = c
		if release != nil {
			sender = &releasingSender{c, release}
		}
		if unixSecond := request.GetGetNodeStatus().GetActivityAfter(); unixSecond != 0 {
			sender = &activitySender{sender, s.activity.ListAfter(unixSecond)}
		}
		response, isOneWay := received.refusal, request.Id == 0
		if response == nil && requests.Describe(request).Handler == requests.HandlerProcess {
			response = &api.Response{BackupTaskState: s.backupTasks.HandleRequest(request.GetBackupTask())}
		}
		switch {
		case !replays.AdmitRequest(request):
		case response == nil:
			s.node.HandleRequest(request, sender)
		case request.Id != 0:
			response.Id = request.Id
			sender.Send(response)
			sender.Flush()
		}
		if isOneWay {
			conn.AcknowledgeIfSparse()
		}
		if release != nil {
			s.node.CallAfterHandling(getLoopPartitionID(request), maxHoldDuration, release)
		}
	}
}

func isUserTransaction(request *api.Request) bool {
	return request.GetPartitionId() != api.MetadataPartitionID && (request.GetStatement() != nil || request.GetCommit() != nil)
}

// waitForCapacity blocks a client's reader, and through TCP the client, while
// the node or the client itself is behind.
func (c *clientSession) waitForCapacity(request *api.Request) {
	for c.isBehind(request) {
		c.LeaveLoop()
		time.Sleep(pausePollInterval)
	}
	s := c.server
	if c.transactionSessionID == 0 {
		c.transactionSessionID = cmp.Or(request.GetStatement().GetHeader(), request.GetCommit().GetHeader()).GetSessionId()
	}
	if !isBacklogged(s.node, request) {
		return
	}
	c.LeaveLoop()
	defer s.node.PauseLease(cmp.Or(c.renewedSessionID, c.transactionSessionID))()
	s.backlogMutex.Lock()
	defer s.backlogMutex.Unlock()
	for s.node.GetBacklog() > node.MaxBacklog {
		time.Sleep(pausePollInterval)
	}
}

func (c *clientSession) isBehind(request *api.Request) bool {
	if c.deferredRequestBytes.Load() > maxDeferredReadBytes && requests.Describe(request).Access == requests.AccessRead {
		return true
	}
	divisor := 1
	if c.server.limits.responses.IsFull() {
		divisor = pressureDivisor
	}
	return c.GetBufferedBytes() > maxUnreadResponseBytes/divisor || c.GetWaiterCount() > maxDeferredCount/divisor
}

// ReserveResponse implements env.MeteredSender.
func (c *clientSession) ReserveResponse(byteCount, requestBytes int, granted func()) (isGranted bool) {
	c.deferredRequestBytes.Add(int64(requestBytes))
	endDeferral := func() { c.deferredRequestBytes.Add(-int64(requestBytes)) }
	isGranted = c.Reserve(byteCount, func() {
		endDeferral()
		granted()
	})
	if isGranted {
		endDeferral()
	}
	return isGranted
}

// isStalled reports whether the connection holds memory of a full quota, and has not
// transferred a byte of it for too long. It must be called once per stallInterval.
func (c *clientSession) isStalled() bool {
	limits := &c.server.limits
	readBytes, writtenBytes := c.GetTransferredBytes()
	if !c.isReceiving.Load() {
		readBytes = 0
	}
	if c.GetBufferedBytes() < api.LargeMessageBytes {
		writtenBytes = 0
	}
	if c.readStallDuration += stallInterval; readBytes == 0 || readBytes != c.stalledReadBytes {
		c.readStallDuration = 0
	}
	isStalled := c.readStallDuration >= requestStallTimeout && limits.requests.IsFull() ||
		writtenBytes != 0 && writtenBytes == c.stalledWrittenBytes && limits.responses.IsFull()
	c.stalledReadBytes, c.stalledWrittenBytes = readBytes, writtenBytes
	return isStalled
}

// Send adds the process's resource usage and refusals to each NodeStatus, and the owner tag to routes.
// It omits what the caller may not know.
func (c *clientSession) Send(message proto.Message) {
	response := message.(*api.Response)
	if c.caller.IsRestricted() && response.Routes != nil {
		response.OwnerTag = uint32(c.caller.OwnerTag)
	}
	if response.SnapshotCatalog != nil && !c.caller.Role.CanAdminister() {
		response.SnapshotCatalog = omitIncompleteIDs(response.SnapshotCatalog)
	}
	if status := response.NodeStatus; status != nil {
		status.CpuNanoseconds, status.ResidentBytes = getCPUTime().Nanoseconds(), getResidentBytes()
		status.DiskCapacityBytes = uint64(c.server.runtime.disk.totalBytes.Load())
		status.BuildVersion = format.GetBuildVersion()
		status.CacheBytes = uint64(c.server.store.GetCacheBytes())
		status.WrittenBytes = c.server.log.GetPosition() + c.server.store.GetWrittenBytes()
		status.PeerRefusals = c.server.gate.listRefusals()
	}
	c.Conn.Send(message)
}

// releasingSender ends the reservation of one request with its response.
type releasingSender struct {
	*clientSession
	release func()
}

// GetConnection implements env.RequestSender.
func (s *releasingSender) GetConnection() env.Sender { return s.clientSession }

func (s *releasingSender) Send(message proto.Message) {
	s.clientSession.Send(message)
	s.release()
}
