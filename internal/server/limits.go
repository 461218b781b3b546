package server

import (
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/poller"
	"github.com/handoffdb/handoffdb/internal/server/exporter"
	"github.com/handoffdb/handoffdb/internal/transport/connlimit"
	"github.com/handoffdb/handoffdb/internal/util/quota"
)

const (
	// Accepted connections get half of the process's descriptors, less the node's fixed ones, and the
	// engine's open tables a quarter. The rest is for peers and the node's own clients.
	connectionDivisor, engineFileDivisor = 2, 4
	// baseDescriptorCount covers the listeners, locks and logs, and the files of running compactions.
	baseDescriptorCount = 40
	// minDescriptorCount leaves the engine the least that it uses.
	minDescriptorCount = 256
	// minConnectionCount is the least that the fixed descriptors must leave to accepted connections.
	minConnectionCount = 32
	// maxConnectionCount bounds the memory of idle connections to about 1 GB.
	maxConnectionCount = 100_000

	// nodeQuotaBytes bounds a node's large requests, and separately its large responses.
	nodeQuotaBytes = 128 << 20
	// These are one connection's parts. The responses' fills a link of 2 GB/s at a round
	// trip of 2 ms. The requests' is larger, since small requests queue behind one that waits.
	connectionRequestBytes, connectionResponseBytes = 32 << 20, 4 << 20
	// stallInterval is how long a connection may hold memory of responses without
	// transferring a byte, while others wait for that memory.
	stallInterval = time.Second
	// requestStallTimeout is the same for an incomplete request, for which only other large
	// requests wait. A client that encodes many at once pauses for seconds inside each.
	requestStallTimeout = api.IdleTimeout
)

// clientLimits bounds the descriptors and the memory that a node's clients take.
type clientLimits struct {
	connections         *connlimit.Limiter
	requests, responses *quota.Pool
	// decodedRequests holds what requests with many elements take beyond their encoding.
	decodedRequests *quota.Pool
	engineFileCount int

	idleCloseCount, stalledCloseCount atomic.Uint64
}

// startLimits divides the process's descriptors. Go has raised their limit to the hard one.
func (s *Server) startLimits() error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit of open files: %w", err)
	}
	loopCount := s.config.Node.LoopCount
	fixedCount := baseDescriptorCount + countEventQueues(loopCount)*poller.MaxDescriptorsPerQueue
	if minCount := max(minDescriptorCount, connectionDivisor*(fixedCount+minConnectionCount)); limit.Cur < uint64(minCount) {
		return fmt.Errorf("the limit of open files (ulimit -n) is %d, expected at least %d with --loops %d", limit.Cur, minCount, loopCount)
	}
	descriptorCount, l := int(min(limit.Cur, uint64(connectionDivisor*(fixedCount+maxConnectionCount)))), &s.limits
	connectionCount := descriptorCount/connectionDivisor - fixedCount
	l.engineFileCount = descriptorCount / engineFileDivisor
	l.connections = connlimit.NewLimiter(connectionCount, func(remote net.Addr) {
		l.idleCloseCount.Add(1)
		s.warn("too many connections: closed an idle one; look for a client that leaks them, or raise the limit of open files",
			"remote", remote, "max_count", connectionCount)
	})
	l.requests, l.responses = quota.NewPool(nodeQuotaBytes, connectionRequestBytes), quota.NewPool(nodeQuotaBytes, connectionResponseBytes)
	l.decodedRequests = quota.NewPool(nodeQuotaBytes, connectionRequestBytes)
	go s.closeStalledConnections()
	return nil
}

// closeStalledConnections keeps clients that have stopped from holding all of a quota.
func (s *Server) closeStalledConnections() {
	for {
		// A ticker would shorten the interval after a delayed check.
		time.Sleep(stallInterval)
		for _, remote := range s.limits.connections.CloseStalled() {
			s.limits.stalledCloseCount.Add(1)
			s.warn("closed a connection that has stopped transferring large messages while others wait", "remote", remote)
		}
	}
}

func (l *clientLimits) getConnectionStatistics() (statistics exporter.Connections) {
	statistics.Count, statistics.MaxCount = l.connections.GetUsage()
	statistics.IdleCloseCount, statistics.StalledCloseCount = l.idleCloseCount.Load(), l.stalledCloseCount.Load()
	return statistics
}
