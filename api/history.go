package api

import "slices"

// maxHistoryPointCount bounds the size of a PartitionState.
const maxHistoryPointCount = 8

// AddHistoryPoint appends point, and drops the oldest one beyond maxHistoryPointCount.
func (s *PartitionState) AddHistoryPoint(point *HistoryPoint) {
	s.HistoryPoints = append(s.HistoryPoints[max(len(s.HistoryPoints)+1-maxHistoryPointCount, 0):], point)
}

// InheritHistory gives the first state of a split's child the last point of parent. Children of
// diverged logs then conflict, even if they have the same ID.
func (s *PartitionState) InheritHistory(parent *PartitionState) {
	if history := parent.DescribeHistory(); history.PointIndex != 0 {
		s.AddHistoryPoint(&HistoryPoint{Index: s.AppliedIndex, Term: s.AppliedTerm, Nonce: history.PointNonce})
	}
}

// DescribeHistory returns the summary of the applied entries.
func (s *PartitionState) DescribeHistory() *History {
	history := &History{Generation: s.Partition.Generation, AppliedIndex: s.AppliedIndex, AppliedTerm: s.AppliedTerm}
	if count := len(s.HistoryPoints); count > 0 {
		history.PointIndex, history.PointNonce = s.HistoryPoints[count-1].Index, s.HistoryPoints[count-1].Nonce
	}
	return history
}

// ConflictsWith reports whether s and other cannot result from prefixes of one log. It is
// false across a resumption, which replaces the log.
func (s *PartitionState) ConflictsWith(other *History) bool {
	if other.Generation/GenerationsPerResumption != s.Partition.GetResumptionCount() {
		return false
	}
	// Neither terms nor generations decrease along a log.
	if s.AppliedIndex <= other.AppliedIndex && (s.AppliedTerm > other.AppliedTerm || s.Partition.Generation > other.Generation) ||
		s.AppliedIndex >= other.AppliedIndex && (s.AppliedTerm < other.AppliedTerm || s.Partition.Generation < other.Generation) {
		return true
	}
	isLastOfOther := func(point *HistoryPoint) bool {
		return point.Index == other.PointIndex && point.Nonce == other.PointNonce
	}
	mayBeDropped := len(s.HistoryPoints) == maxHistoryPointCount && other.PointIndex < s.HistoryPoints[0].Index
	if other.PointIndex != 0 && other.PointIndex <= s.AppliedIndex && !mayBeDropped && !slices.ContainsFunc(s.HistoryPoints, isLastOfOther) {
		return true
	}
	return slices.ContainsFunc(s.HistoryPoints, func(point *HistoryPoint) bool {
		return other.PointIndex < point.Index && point.Index <= other.AppliedIndex || other.AppliedIndex == point.Index-1 && other.AppliedTerm != point.Term
	})
}
