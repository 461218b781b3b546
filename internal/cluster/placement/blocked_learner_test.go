package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

const blockedNodeID, blockedLearnerCount = 5, 8

// newBlockedModel returns a cluster whose partitions node 1 leads. Each has a learner on
// blockedNodeID, except the last, which has the only replica of node 3.
func newBlockedModel(t *testing.T) *model {
	m := &model{State: State{FormatVersion: 1}, t: t}
	for range blockedNodeID {
		m.addNode("")
	}
	for id := range uint64(blockedLearnerCount) {
		m.Partitions = append(m.Partitions, Partition{LeaderID: 1, Descriptor: &api.Descriptor{Id: id + 1, Voters: []uint64{1, 2}, Learners: []uint64{blockedNodeID}}})
	}
	m.Partitions = append(m.Partitions, Partition{LeaderID: 1, Descriptor: &api.Descriptor{Id: blockedLearnerCount + 1, Voters: []uint64{1, 2, 3}}})
	return m
}

func reportFullDisk(observed observation) { observed.reports[blockedNodeID].Stalled = true }

func reportCutLink(observed observation) {
	for _, replica := range observed.reports[1].Replicas[:blockedLearnerCount] {
		replica.FollowerLags = []*api.FollowerLag{{NodeId: blockedNodeID, Unreachable: true}}
	}
}

// listMovesAfter returns the evacuations that are due once the fault has been reported for duration.
func (m *model) listMovesAfter(duration time.Duration, reportFault func(observation)) (moves []Action) {
	history := newTracker(DefaultSettings())
	for _, now := range []time.Duration{time.Hour, time.Hour + duration} {
		observed := m.buildObservation(now)
		reportFault(observed)
		moves = history.listDueActions(observed)
	}
	return slices.DeleteFunc(moves, func(action Action) bool { return action.Kind != ActionMoveReplica || action.IsBalancing })
}

func TestBlockedLearnersDoNotStopEvacuationOfOtherNode(t *testing.T) {
	for name, testCase := range map[string]struct {
		duration    time.Duration
		reportFault func(observation)
	}{
		"full disk":     {0, reportFullDisk},
		"cut link":      {0, reportCutLink},
		"unknown cause": {DefaultSettings().ReplaceAfter, func(observation) {}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newBlockedModel(t)
			m.getNode(3).State = api.MemberState_MEMBER_STATE_DECOMMISSIONING
			require.Empty(t, m.listMovesAfter(0, func(observation) {}), "moves beside learners that can catch up")
			expected := []Action{{Kind: ActionMoveReplica, PartitionID: blockedLearnerCount + 1, FromID: 3, ToID: 4}}
			require.Equal(t, expected, m.listMovesAfter(testCase.duration, testCase.reportFault))
		})
	}
}

func TestLearnersOnFullDiskAreReplacedAfterTimeout(t *testing.T) {
	m, settings := newBlockedModel(t), DefaultSettings()
	m.Partitions[0].Voters, m.Partitions[0].Learners = []uint64{1, 2, blockedNodeID}, nil
	require.Empty(t, m.listMovesAfter(settings.ReplaceAfter-1, reportFullDisk))
	moves := m.listMovesAfter(settings.ReplaceAfter, reportFullDisk)
	require.Len(t, moves, settings.MaxMovesPerNode)
	for _, move := range moves {
		require.EqualValues(t, blockedNodeID, move.FromID)
		require.NotEqualValues(t, 1, move.PartitionID, "a current voter is moved")
	}
}

func TestFullNodeIsDecommissioned(t *testing.T) {
	m := newBlockedModel(t)
	m.getNode(blockedNodeID).State = api.MemberState_MEMBER_STATE_DECOMMISSIONING
	require.Len(t, m.listMovesAfter(0, reportFullDisk), DefaultSettings().MaxMovesPerNode)
}

func TestMoveToFullDiskIsReversed(t *testing.T) {
	m := newBlockedModel(t)
	m.Partitions = m.Partitions[:1]
	m.Partitions[0].Voters, m.Partitions[0].Leaving = []uint64{1, 2, 3}, 3
	expected := []Action{{Kind: ActionMoveReplica, PartitionID: 1, FromID: blockedNodeID, ToID: 3}}
	require.Equal(t, expected, m.listMovesAfter(DefaultSettings().ReplaceAfter, reportFullDisk))
}
