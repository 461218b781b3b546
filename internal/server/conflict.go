package server

import (
	"fmt"
	"time"

	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/processepoch"
)

// refusalLifetime exceeds the time between two refusals by a peer that keeps refusing.
const refusalLifetime = time.Second

// SupersededError reports that another process has run as this node, which must
// therefore start again.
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

func (s *Server) handleConflict(peerID uint64, conflict *processepoch.Conflict, wasAdmitted bool) {
	err := fmt.Errorf("node %d refuses this process as node %d: %w", peerID, s.config.Node.Node.Id, conflict)
	switch conflict.SelectAction(processepoch.History{
		WasSuperseded: s.config.MinEpoch != 0, WasAdmitted: wasAdmitted, HasRecovered: s.node.GetMetrics().Get(metrics.Recoveries) > 0,
	}) {
	case processepoch.ActionContinue:
		return
	case processepoch.ActionWait:
		s.refusal.Store(&refusal{fmt.Errorf("%w; waiting until that process stops", err), time.Now()})
		return
	case processepoch.ActionRestart:
		err = &SupersededError{MinEpoch: conflict.NewerEpoch + 1, cause: err}
	case processepoch.ActionExit:
		err = fmt.Errorf("%w; stop that process first, or join with a new --node-id and an empty --data-dir", err)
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
