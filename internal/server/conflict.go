package server

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/fence"
	"github.com/handoffdb/handoffdb/internal/metrics"
)

// refusalLifetime exceeds the time between two refusals by a peer that keeps refusing.
const refusalLifetime = time.Second

// SupersededError reports that another process has run as this node. The replicas may
// lack what that process acknowledged, so the node must start again, which repeats
// their recovery.
type SupersededError struct {
	// MinEpoch is the Config.MinEpoch of that start.
	MinEpoch uint64
	cause    error
}

func (e *SupersededError) Error() string { return e.cause.Error() }

// refusal is a peer's report of another running process of this node.
type refusal struct {
	err  error
	time time.Time
}

// GetConflicts delivers the reason for which the process must not continue: a
// *SupersededError, or an error that names the process which runs as this node.
func (s *Server) GetConflicts() <-chan error { return s.conflicts }

// handleConflict decides which of two processes of this node gives up. Only one that
// was started beside a running process does. The other waits, and returns unattended.
func (s *Server) handleConflict(peerID uint64, conflict *fence.Conflict, wasAdmitted bool) {
	err := fmt.Errorf("node %d refuses this process as node %d: %w", peerID, s.config.Node.Node.Id, conflict)
	isSuperseded := conflict.NewerEpoch != 0
	wasMember := s.config.MinEpoch != 0 || isSuperseded && wasAdmitted
	switch {
	case !isSuperseded && s.node.GetMetrics().Get(metrics.Recoveries) > 0:
		// The other voters of a partition have accepted this process, so the rival yields.
		return
	case conflict.RunningAddress != "" && !wasMember:
		err = fmt.Errorf("%w; stop that process first, or join with a new --node-id and an empty --data-dir", err)
	case isSuperseded:
		err = &SupersededError{MinEpoch: conflict.NewerEpoch + 1, cause: err}
	default:
		s.refusal.Store(&refusal{fmt.Errorf("%w; waiting until that process stops", err), time.Now()})
		return
	}
	select {
	case s.conflicts <- err:
	default:
	}
}

// checkRefusal fails while the process waits for another one of its node to stop. It
// then accepts no connection, so that nobody takes it for the node.
func (s *Server) checkRefusal() error {
	if last := s.refusal.Load(); last != nil && time.Since(last.time) < refusalLifetime {
		return last.err
	}
	return nil
}
