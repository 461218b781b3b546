package transport

import (
	"errors"

	"github.com/handoffdb/handoffdb/api"
)

// Gate keeps the nodes of other clusters out. Both ends of a connection between nodes
// consult theirs before the first message.
type Gate interface {
	// GetAffiliation returns what the local node states. It may change during a run.
	GetAffiliation() api.Affiliation
	// CheckNode returns why the node nodeID is refused, if it is. formatVersion is the highest
	// of its build, or 0 before version 4. It may block.
	CheckNode(nodeID uint64, remote api.Affiliation, formatVersion uint32) error
}

// GetAffiliation returns what the dialed node stated in the handshake.
func (c *Conn) GetAffiliation() api.Affiliation { return c.affiliation }

func getAffiliation(gate Gate) api.Affiliation {
	if gate == nil {
		return api.Affiliation{}
	}
	return gate.GetAffiliation()
}

// checkGate admits every client, which has no node ID and checks the node itself.
func checkGate(gate Gate, nodeID uint64, remote api.Affiliation, formatVersion uint32) error {
	if gate == nil || nodeID == 0 {
		return nil
	}
	if err := gate.CheckNode(nodeID, remote, formatVersion); err != nil {
		return &RefusedError{Reason: err.Error()}
	}
	return nil
}

// checkDialer decides on a hello that is well-formed and addressed to this node.
func (a *Acceptor) checkDialer(greeting *hello) error {
	if a.ExplainWaiting != nil && !greeting.AcceptsWaiting {
		return &RefusedError{Reason: a.ExplainWaiting(greeting.Source, greeting.Affiliation), IsWaiting: true}
	}
	return checkGate(a.Gate, greeting.Source.NodeID, greeting.Affiliation, greeting.FormatVersion)
}

// IsWaiting reports whether err is the refusal by a node without data.
func IsWaiting(err error) bool {
	refused, isRefused := errors.AsType[*RefusedError](err)
	return isRefused && refused.IsWaiting
}
