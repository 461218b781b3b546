package server

import (
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/internal/node"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/transport"
)

const (
	drainPollInterval = 5 * time.Millisecond
	// successorTimeout is how long a ping shows that its sender is alive.
	successorTimeout = time.Second
)

// Drain hands the node's leaders to other nodes, before the process exits. It
// returns once the drain is complete or has timed out, or no peer could take the leaders.
func (s *Server) Drain() {
	startTime := time.Now()
	s.logger.Info("draining", "leader_count", s.node.GetLeaderCount())
	drain := s.node.StartShutdownDrain()
	if s.gateway != nil {
		var stopping sync.WaitGroup
		defer stopping.Wait()
		stopping.Go(func() { s.gateway.Stop(gatewayGracePeriod) })
	}
	var busyDuration time.Duration
	for ; ; time.Sleep(drainPollInterval) {
		elapsed, hasSuccessor := time.Since(startTime), !s.successors.isEmpty()
		switch state := drain.PollState(elapsed); {
		case state == node.DrainComplete:
			s.logger.Info("drained", "duration", busyDuration)
			s.storeReceipt()
			return
		case state == node.DrainTimedOut || state == node.DrainRunning && !hasSuccessor:
			s.logger.Warn("drain is incomplete", "leader_count", s.node.GetLeaderCount(), "has_successor", hasSuccessor)
			return
		case state == node.DrainRunning:
			busyDuration = elapsed
		}
	}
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

func (h peerHandler) HandlePeerMessage(fromNodeID uint64, message *peerpb.PeerMessage) {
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
