package logpb

import (
	"slices"

	api "github.com/handoffdb/handoffdb/api"
)

// maxHistoryPointCount bounds PartitionState.HistoryPoints.
const maxHistoryPointCount = 8

// AddHistoryPoint dates and appends point, and drops the oldest one beyond maxHistoryPointCount. A point
// beside a learner is also kept permanently: old disks can elect a leader only while a replica is
// not needed for their recovery, and that replica may return at any time.
func (s *PartitionState) AddHistoryPoint(point *HistoryPoint) {
	point.Clock = s.Clock
	s.HistoryPoints = append(s.HistoryPoints[max(len(s.HistoryPoints)+1-maxHistoryPointCount, 0):], point)
	if len(s.Partition.Learners) > 0 {
		s.PermanentPoints = append(s.PermanentPoints, point)
	}
}

// InheritHistory gives the first state of a split's child the last point of parent. Children of
// diverged logs then conflict, even if they have the same ID.
func (s *PartitionState) InheritHistory(parent *PartitionState) {
	if history := parent.DescribeHistory(); history.PointIndex != 0 {
		s.HistoryPoints = []*HistoryPoint{{Index: s.AppliedIndex, Term: s.AppliedTerm, Nonce: history.PointNonce}}
	}
}

// DescribeHistory returns the summary of the applied entries.
func (s *PartitionState) DescribeHistory() *History {
	history := &History{Generation: s.Partition.Generation, AppliedIndex: s.AppliedIndex, AppliedTerm: s.AppliedTerm, Clock: s.Clock}
	if count := len(s.HistoryPoints); count > 0 {
		history.PointIndex, history.PointNonce = s.HistoryPoints[count-1].Index, s.HistoryPoints[count-1].Nonce
	}
	if count := len(s.PermanentPoints); count > 0 {
		history.PermanentPointIndex, history.PermanentPointNonce = s.PermanentPoints[count-1].Index, s.PermanentPoints[count-1].Nonce
	}
	return history
}

// ConflictsWith reports whether s and other cannot result from prefixes of one log. It is
// false across an unsafe recovery, which replaces the log.
func (s *PartitionState) ConflictsWith(other *History) bool {
	if other.Generation/api.GenerationsPerUnsafeRecovery != s.Partition.GetUnsafeRecoveryCount() {
		return false
	}
	// Neither terms nor generations decrease along a log.
	if s.AppliedIndex <= other.AppliedIndex && (s.AppliedTerm > other.AppliedTerm || s.Partition.Generation > other.Generation) ||
		s.AppliedIndex >= other.AppliedIndex && (s.AppliedTerm < other.AppliedTerm || s.Partition.Generation < other.Generation) {
		return true
	}
	mayBeDropped := len(s.HistoryPoints) == maxHistoryPointCount && other.PointIndex < s.HistoryPoints[0].Index
	return !mayBeDropped && s.lacksPoint(s.HistoryPoints, other.PointIndex, other.PointNonce) || other.lacksAnyPoint(s.HistoryPoints, other.PointIndex) ||
		s.lacksPoint(s.PermanentPoints, other.PermanentPointIndex, other.PermanentPointNonce) || other.lacksAnyPoint(s.PermanentPoints, other.PermanentPointIndex)
}

// lacksPoint reports whether s has applied index, which may be 0, although points has no such point.
func (s *PartitionState) lacksPoint(points []*HistoryPoint, index, nonce uint64) bool {
	isSame := func(point *HistoryPoint) bool { return point.Index == index && point.Nonce == nonce }
	return index != 0 && index <= s.AppliedIndex && !slices.ContainsFunc(points, isSame)
}

// lacksAnyPoint reports whether the log of h, whose last point of that list is at lastIndex, contradicts one of points.
func (h *History) lacksAnyPoint(points []*HistoryPoint, lastIndex uint64) bool {
	return slices.ContainsFunc(points, func(point *HistoryPoint) bool {
		return lastIndex < point.Index && point.Index <= h.AppliedIndex || h.AppliedIndex == point.Index-1 && h.AppliedTerm != point.Term ||
			h.contradictsClock(point)
	})
}

// contradictsClock distinguishes two logs whose positions agree up to the entry before point. The clock never decreases along a log.
func (h *History) contradictsClock(point *HistoryPoint) bool {
	return h.Clock != 0 && point.Clock != 0 && (h.AppliedIndex < point.Index && h.Clock > point.Clock || h.AppliedIndex >= point.Index-1 && h.Clock < point.Clock)
}

// DescribeResumedHistory returns the Descriptor.ResumedHistory of an unsafe recovery from s, which also
// follows the points with otherNonces.
func (s *PartitionState) DescribeResumedHistory(otherNonces []uint64) *api.ResumedHistory {
	history := &api.ResumedHistory{Nonces: slices.Clone(otherNonces)}
	for _, point := range slices.Concat(s.HistoryPoints, s.PermanentPoints) {
		history.Nonces = append(history.Nonces, point.Nonce)
	}
	history.Nonces = slices.Compact(slices.Sorted(slices.Values(history.Nonces)))
	if len(s.HistoryPoints) == maxHistoryPointCount {
		history.MinIndex = s.HistoryPoints[0].Index
	}
	return history
}

// LacksPointOf reports whether the log of other has a history point after initialIndex that the
// resumed log has never had. It is false if h is nil.
func LacksPointOf(h *api.ResumedHistory, other *History, initialIndex uint64) bool {
	if h == nil {
		return false
	}
	return other.PointIndex > initialIndex && other.PointIndex >= h.MinIndex && !slices.Contains(h.Nonces, other.PointNonce) ||
		other.PermanentPointIndex != 0 && !slices.Contains(h.Nonces, other.PermanentPointNonce)
}
