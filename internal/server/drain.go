package server

import (
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	// drainTimeout is how long a drain may go without moving a leader. Its total
	// time grows with the open transactions, so that is not limited.
	drainTimeout      = 10 * time.Second
	drainPollInterval = 5 * time.Millisecond
	// redirectGracePeriod lets the redirects reach clients, and lets the new leaders
	// commit their first entries with this node's acknowledgement.
	redirectGracePeriod = 250 * time.Millisecond
	// successorTimeout is how long a ping shows that its sender is alive.
	successorTimeout = time.Second
)

// Drain hands the node's leaders to other nodes, before the process exits. It
// returns once there are none, no peer could take them, or none has moved for
// drainTimeout.
func (s *Server) Drain() {
	startTime := time.Now()
	s.logger.Info("draining", "leader_count", s.node.GetLeaderCount())
	s.node.StartShutdownDrain()
	if s.gateway != nil {
		var stopping sync.WaitGroup
		defer stopping.Wait()
		stopping.Go(func() { s.gateway.Stop(gatewayGracePeriod) })
	}
	lowestCount, progressTime := s.node.GetLeaderCount(), startTime
	for ; s.node.GetLeaderCount() > 0; time.Sleep(drainPollInterval) {
		if count := s.node.GetLeaderCount(); count < lowestCount {
			lowestCount, progressTime = count, time.Now()
		}
		if hasSuccessor := !s.successors.isEmpty(); !hasSuccessor || time.Since(progressTime) > drainTimeout {
			s.logger.Warn("drain is incomplete", "leader_count", s.node.GetLeaderCount(), "has_successor", hasSuccessor)
			return
		}
	}
	s.logger.Info("drained", "duration", time.Since(startTime))
	time.Sleep(redirectGracePeriod)
}

// successorSet tracks the peers that could take over leaders.
type successorSet struct {
	// pingTimes maps the ID of such a peer to the time.Time of its last ping.
	pingTimes sync.Map
}

func (s *successorSet) isEmpty() bool {
	for _, pingTime := range s.pingTimes.Range {
		if time.Since(pingTime.(time.Time)) < successorTimeout {
			return false
		}
	}
	return true
}

// peerHandler updates a successorSet from the events that it passes on.
type peerHandler struct {
	next       transport.PeerHandler
	successors *successorSet
}

func (h peerHandler) HandlePeerMessage(fromNodeID uint64, message *api.PeerMessage) {
	if ping := message.GetPing(); ping.GetDraining() || ping.GetStalled() {
		h.successors.pingTimes.Delete(fromNodeID)
	} else if ping != nil {
		h.successors.pingTimes.Store(fromNodeID, time.Now())
	}
	h.next.HandlePeerMessage(fromNodeID, message)
}

func (h peerHandler) HandlePeerDisconnect(nodeID uint64) {
	h.successors.pingTimes.Delete(nodeID)
	h.next.HandlePeerDisconnect(nodeID)
}
