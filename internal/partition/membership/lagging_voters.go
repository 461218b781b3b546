package membership

import (
	"slices"
	"sync"
	"time"

	"github.com/handoffdb/handoffdb/internal/util/pacing"
)

// laggingLeaseDuration is how long a follower keeps the list without a message from a
// leader. It spans an election.
const laggingLeaseDuration = 2 * time.Second

// LaggingRegistry publishes the lagging voters of a node's replicas to other goroutines.
type LaggingRegistry struct {
	// lists holds the non-empty lists of node IDs, by partition ID.
	lists sync.Map
}

// IsLagging reports whether nodeID votes in a partition with which it has not caught up.
func (r *LaggingRegistry) IsLagging(partitionID, nodeID uint64) bool {
	nodeIDs, found := r.lists.Load(partitionID)
	return found && slices.Contains(nodeIDs.([]uint64), nodeID)
}

// NewList returns the empty list of a replica of partitionID, which must be emptied when that closes.
func (r *LaggingRegistry) NewList(partitionID uint64) LaggingVoters {
	return LaggingVoters{registry: r, partitionID: partitionID}
}

// LaggingVoters is a replica's copy of the leader's list.
type LaggingVoters struct {
	registry    *LaggingRegistry
	partitionID uint64
	// nodeIDs is immutable, since messages and other loops share it.
	nodeIDs []uint64
	// age sums the ticks since the list was set.
	age time.Duration
}

// ListIDs returns the list, which the caller must not modify.
func (v *LaggingVoters) ListIDs() []uint64 { return v.nodeIDs }

// Contains reports whether nodeID is a lagging voter.
func (v *LaggingVoters) Contains(nodeID uint64) bool { return slices.Contains(v.nodeIDs, nodeID) }

// SetIDs retains nodeIDs and renews the lease. It reports whether the list is new and not empty.
func (v *LaggingVoters) SetIDs(nodeIDs []uint64) (needsTicks bool) {
	if v.age = 0; slices.Equal(v.nodeIDs, nodeIDs) {
		return false
	}
	if v.nodeIDs = nodeIDs; len(nodeIDs) == 0 {
		v.registry.lists.Delete(v.partitionID)
		return false
	}
	v.registry.lists.Store(v.partitionID, nodeIDs)
	return true
}

// Tick ends the lease of a follower, which may have missed the empty list.
func (v *LaggingVoters) Tick(interval time.Duration, isLeader bool) (isBusy bool) {
	if v.age += interval; !isLeader && v.age > laggingLeaseDuration {
		v.SetIDs(nil)
	}
	return len(v.nodeIDs) > 0
}

// PlanAnnouncement returns the leader's list without the nodes that satisfy isObsolete. It is due
// if it is shorter, or to renew the followers' leases: as often as pacer allows, and in time.
func (v *LaggingVoters) PlanAnnouncement(isObsolete func(nodeID uint64) bool, pacer *pacing.Pacer, now time.Duration) (nodeIDs []uint64, isDue bool) {
	if len(v.nodeIDs) == 0 {
		return nil, false
	}
	nodeIDs = slices.DeleteFunc(slices.Clone(v.nodeIDs), isObsolete)
	return nodeIDs, len(nodeIDs) < len(v.nodeIDs) || v.age >= laggingLeaseDuration/2 || pacer.AllowRetry(now, now-v.age)
}
