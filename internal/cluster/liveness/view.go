package liveness

import "github.com/handoffdb/handoffdb/api"

// Peer is what one node believes about another. The zero value is a node that
// has never answered.
type Peer struct {
	// Incarnation changes when the peer's process restarts.
	Incarnation uint64
	// IsReachable is set while pings get through in both directions.
	IsReachable bool
	// IsConnecting is set while a newly monitored peer, or a new process of a peer, has not yet been reachable, and
	// has neither refused a connection nor exceeded its connect timeout. It may be running and reachable.
	IsConnecting bool
	// IsStalled is set while the peer reports that its disk or a loop makes no progress.
	IsStalled bool
	// IsDegraded is set while the peer reports that its CPU, disk or links are much
	// slower than those of its own peers.
	IsDegraded bool
	// IsCongested is set while a peer whose commits are slow, or whose handoffs preempt its requests, hands
	// off its leaders. Appends to it would delay the acknowledgements that it waits for.
	IsCongested bool
	// IsStarved is set while a drained or degraded node has leaders and lacks CPU time, and only in its own entry.
	IsStarved  bool
	IsDraining bool
	// IsStopping is set once the peer's process has announced its exit.
	IsStopping bool
	DiskState  api.DiskState
	// IsDead is set once the peer has not been healthy for the dead timeout.
	IsDead bool
	// IsDisconnected is set if the peer's connection has closed since its last ping, or none
	// has arrived for the dead timeout. Unlike the fields above, delayed pings do not affect it.
	IsDisconnected bool
	// LeaderRank is lower in a more preferred region, and AttractsLeaders makes leaders with a
	// higher rank move to the peer. Package preference sets both.
	LeaderRank      int
	AttractsLeaders bool
	// Timings is set only in a node's own entry.
	Timings *Timings
}

// IsProcessConnected reports whether the peer's process with incarnation can still send messages, however late.
func (p Peer) IsProcessConnected(incarnation uint64) bool {
	return p.Incarnation == incarnation && !p.IsDisconnected
}

// IsHealthy reports whether the peer can replicate and lead.
func (p Peer) IsHealthy() bool { return p.IsReachable && !p.IsStalled }

// MayBeHealthy reports whether the peer is healthy, or has had no time to show that.
func (p Peer) MayBeHealthy() bool { return p.IsHealthy() || p.IsConnecting }

// AcceptsLeaders reports whether leadership may move to the peer.
func (p Peer) AcceptsLeaders() bool { return p.IsHealthy() && !p.IsDraining && !p.IsDiskFull() }

// IsPreferredLeader reports whether the peer keeps leaders that another voter could take.
func (p Peer) IsPreferredLeader() bool { return p.AcceptsLeaders() && !p.IsDegraded }

// IsDiskFull reports whether the peer has begun to use its reserve of disk space.
func (p Peer) IsDiskFull() bool { return p.DiskState != api.DiskState_DISK_STATE_NORMAL }

// IsDiskExhausted reports whether the peer drops appends while it is a learner.
func (p Peer) IsDiskExhausted() bool { return p.DiskState == api.DiskState_DISK_STATE_EXHAUSTED }

// View maps node IDs, this node's included, to their state. It is immutable.
type View map[uint64]Peer

// ListConnectingPeers returns the peers with IsConnecting, in any order.
func (v View) ListConnectingPeers() (nodeIDs []uint64) {
	for id, peer := range v {
		if peer.IsConnecting {
			nodeIDs = append(nodeIDs, id)
		}
	}
	return nodeIDs
}

// CanReachMajority reports whether a quorum of partition is reachable.
func (v View) CanReachMajority(partition *api.Descriptor) bool {
	return v.CanReachMajorityWithout(partition, 0)
}

// CanReachMajorityWithout is CanReachMajority as if excludedID were unreachable.
func (v View) CanReachMajorityWithout(partition *api.Descriptor, excludedID uint64) bool {
	return partition.HasQuorum(func(id uint64) bool { return v[id].IsReachable && id != excludedID })
}

// CanReachCopies reports whether the reachable replicas other than excludedID can acknowledge a commit.
func (v View) CanReachCopies(partition *api.Descriptor, excludedID uint64) bool {
	return partition.CanAcknowledge(func(id uint64) bool { return v[id].IsReachable && id != excludedID })
}

// NeedsDegradedNode reports whether each reachable quorum of partition has a degraded node.
func (v View) NeedsDegradedNode(partition *api.Descriptor) bool {
	return v.CanReachMajority(partition) && !partition.HasQuorum(func(id uint64) bool { return v[id].IsReachable && !v[id].IsDegraded })
}
