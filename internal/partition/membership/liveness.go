package membership

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// linkCutTimeout is how long a voter must reach a replica that the leader lacks before it
// becomes the leader. It exceeds the time in which all peers notice the return of a node.
const linkCutTimeout = time.Second

// DescribeLiveness returns a follower's report for its leader, which is nil if all replicas are healthy.
func DescribeLiveness(partition *api.Descriptor, view liveness.View) *peerpb.LivenessReport {
	if !hasMatchingReplica(partition, func(id uint64) bool { return !view[id].IsHealthy() }) {
		return nil
	}
	return &peerpb.LivenessReport{
		UnhealthyIds: slices.DeleteFunc(partition.ListReplicas(), func(id uint64) bool { return view[id].IsHealthy() }),
		DeadIds:      slices.DeleteFunc(partition.ListReplicas(), func(id uint64) bool { return !view[id].IsDead }),
	}
}

// HasLivenessChange reports whether a replica has died or returned between the two views.
func HasLivenessChange(partition *api.Descriptor, previous, current liveness.View) bool {
	return hasMatchingReplica(partition, func(id uint64) bool { return current[id].IsDead != previous[id].IsDead })
}

// LinkEvent is the result of one report about the links of the leader.
type LinkEvent int

const (
	// LinkUnchanged needs no action.
	LinkUnchanged LinkEvent = iota
	// LinkSuspected asks the leader to poll the voter while LinkMonitor.IsSuspecting holds.
	LinkSuspected
	// LinkCut asks the leader to switch to the voter. The unreachable replica would otherwise get
	// no entries, and as a learner no promotion.
	LinkCut
)

// LinkMonitor finds a voter that reaches more replicas than the leader, among them one that the leader finds dead
// or needs for an acknowledgement. Each such switch raises the number of reached replicas, so they come to an end.
// The zero value is ready.
type LinkMonitor struct {
	// startTimes holds, by node ID, since when a voter has reported that.
	startTimes map[uint64]time.Duration
}

// RecordReport takes the answer of a voter to a heartbeat.
func (m *LinkMonitor) RecordReport(partition *api.Descriptor, health Liveness, now time.Duration) LinkEvent {
	isHealthy := func(id uint64) bool { return health.View[id].IsHealthy() }
	isReached := func(id uint64) bool { return !slices.Contains(health.Report.GetUnhealthyIds(), id) }
	isNeeded := hasMatchingReplica(partition, func(id uint64) bool { return health.View[id].IsDead && isReached(id) }) ||
		!partition.CanAcknowledge(isHealthy) && partition.CanAcknowledge(isReached)
	switch voterID := health.ResponderID; {
	case !isNeeded || partition.CountReplicas(isReached) <= partition.CountReplicas(isHealthy):
		m.ForgetReplica(voterID)
	case !m.IsSuspecting(voterID):
		if m.startTimes == nil {
			m.startTimes = make(map[uint64]time.Duration)
		}
		m.startTimes[voterID] = now
		return LinkSuspected
	case now-m.startTimes[voterID] >= linkCutTimeout:
		return LinkCut
	}
	return LinkUnchanged
}

// IsSuspecting reports whether the last report of voterID contradicts the leader's view.
func (m *LinkMonitor) IsSuspecting(voterID uint64) bool { return m.startTimes[voterID] != 0 }

// ForgetReplica discards the reports of nodeID.
func (m *LinkMonitor) ForgetReplica(nodeID uint64) { delete(m.startTimes, nodeID) }
