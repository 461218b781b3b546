package bench

import (
	"context"
	"errors"
	"time"
)

// The faults of RunFailover.
const (
	FaultKill  = "kill"
	FaultPause = "pause"
	// FaultCut silences a node's links to its peers. Clients still reach it.
	FaultCut = "cut"
	// FaultDelay adds faultDelay to everything that a node sends.
	FaultDelay = "delay"
	// FaultSecondCrash kills a node just after another one has returned.
	FaultSecondCrash = "second-crash"
	// FaultOutage kills two nodes, so that about half the partitions have no majority.
	FaultOutage = "outage"
	// FaultCPU saturates this machine's processors. No node fails.
	FaultCPU = "cpu"
)

// faultDelay is that of a degraded link, and far below any timeout.
const faultDelay = 50 * time.Millisecond

var errRemoteCluster = errors.New("requires a temporary cluster or a local cluster directory")

// injectFault starts a fault that lasts until healFault or Close. Only one fault
// is active at a time.
func (h *Harness) injectFault(fault string, nodeID uint64) error {
	switch fault {
	case FaultKill:
		return h.killNodes(nodeID)
	case FaultDelay:
		h.undoFault = func() error { h.mesh.Heal(); return nil }
		h.mesh.DelayNode(nodeID, faultDelay)
		return nil
	case FaultPause:
		h.undoFault = func() error { return h.processes.Resume(nodeID) }
		return h.processes.Pause(nodeID)
	default:
		h.undoFault = func() error { h.mesh.Heal(); return nil }
		h.mesh.Isolate(nodeID)
		return nil
	}
}

// killNodes is injectFault with FaultKill, for any number of nodes.
func (h *Harness) killNodes(nodeIDs ...uint64) error {
	applyToNodes := func(action func(uint64) error) (err error) {
		for _, nodeID := range nodeIDs {
			err = errors.Join(err, action(nodeID))
		}
		return err
	}
	h.undoFault = func() error { return applyToNodes(h.processes.Restart) }
	return applyToNodes(h.processes.Kill)
}

// endFault ends the active fault, if any.
func (h *Harness) endFault() error {
	undoFault := h.undoFault
	if undoFault == nil {
		return nil
	}
	h.undoFault = nil
	return undoFault()
}

// healFault ends the active fault, if any, and waits until every replica is a
// voter that has caught up.
func (h *Harness) healFault(ctx context.Context) error {
	if h.undoFault == nil {
		return nil
	}
	if err := h.endFault(); err != nil {
		return err
	}
	return h.waitForFullReplication(ctx)
}
