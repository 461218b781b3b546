package liveness

// Peer is what one node believes about another. The zero value is a node that
// has never answered.
type Peer struct {
	// Incarnation changes when the peer's process restarts.
	Incarnation uint64
	// IsReachable is set while pings get through in both directions.
	IsReachable bool
	// IsStalled is set while the peer reports a stalled or full disk.
	IsStalled  bool
	IsDraining bool
	// IsDead is set once the peer has not been healthy for the dead timeout.
	IsDead bool
}

// IsHealthy reports whether the peer can replicate and lead.
func (p Peer) IsHealthy() bool { return p.IsReachable && !p.IsStalled }

// AcceptsLeaders reports whether leadership may move to the peer.
func (p Peer) AcceptsLeaders() bool { return p.IsHealthy() && !p.IsDraining }

// View maps node IDs, this node's included, to their state. It is immutable.
type View map[uint64]Peer

// hasMajority reports whether more than half of nodeIDs satisfy predicate.
func (v View) hasMajority(nodeIDs []uint64, predicate func(Peer) bool) bool {
	count := 0
	for _, id := range nodeIDs {
		if predicate(v[id]) {
			count++
		}
	}
	return count > len(nodeIDs)/2
}

// CanReachMajority reports whether more than half of nodeIDs are reachable.
func (v View) CanReachMajority(nodeIDs []uint64) bool {
	return v.hasMajority(nodeIDs, func(peer Peer) bool { return peer.IsReachable })
}
