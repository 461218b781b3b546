package partition

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
)

// A partition's only voter has no other voter to ask after a restart. Its disk may
// nevertheless be empty or old, and the partition may have gained voters since. It
// therefore gives the other nodes time to show it a newer descriptor, and discards
// its replica if one arrives after that.
const (
	// contactTimeout covers the pings that a dead node receives every 300 ms.
	contactTimeout = 600 * time.Millisecond
	// gossipTimeout replaces it once another node has made contact. It covers that
	// node's introduction, and a pull of its directory.
	gossipTimeout = 3 * time.Second
)

// isAwaitingGossip reports whether recovery, which has no voter to ask, must continue.
func (r *replica) isAwaitingGossip() bool {
	timeout := contactTimeout
	if len(r.host.view) > 1 {
		timeout = gossipTimeout
	}
	return len(r.recovery.replies) == 0 && r.host.Loop.Now()-r.recovery.startTime < timeout
}

// isSoleVoter reports whether no other replica can have led or extended the log,
// unless this replica's disk was old.
func (r *replica) isSoleVoter() bool {
	isSole := func(partition *api.Descriptor) bool {
		return slices.Equal(partition.Voters, []uint64{r.host.set.NodeID})
	}
	return r.raft != nil && r.state != nil && isSole(r.descriptor) && len(r.recovery.replies) == 0 && len(r.listPendingDescriptors()) == 0
}

// hasDiverged reports whether successor proves that this replica has served from an
// old disk. Its log may then differ from the partition's at equal terms and indexes.
func (r *replica) hasDiverged(successor *api.Descriptor) bool {
	return successor.Generation > r.descriptor.Generation && len(successor.Voters) > 1 && r.isSoleVoter()
}
