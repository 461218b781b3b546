package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
)

func TestCatchUpDependsOnAppliedIndexAndNotOnVote(t *testing.T) {
	const leaderIndex, term = 5000, 7
	asVoter := &api.Descriptor{Id: 2, Voters: []uint64{1, 2}}
	asLearner := &api.Descriptor{Id: 2, Voters: []uint64{1}, Learners: []uint64{2}}
	testCases := []struct {
		name                          string
		descriptor                    *api.Descriptor
		term, appliedIndex            uint64
		isCaughtUp, isFullyReplicated bool
	}{
		{"current voter", asVoter, term, leaderIndex - maxAppliedLag, true, true},
		{"current learner", asLearner, term, leaderIndex, true, false},
		{"lagging voter", asVoter, term, leaderIndex - maxAppliedLag - 1, false, false},
		{"voter in an earlier term", asVoter, term - 1, leaderIndex, false, false},
		{"missing replica", asVoter, 0, 0, false, false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			leader := &api.ReplicaStatus{Route: &api.Route{Partition: testCase.descriptor, Term: term}, State: api.ReplicaState_REPLICA_STATE_LEADER, AppliedIndex: leaderIndex}
			status := clusterStatus{{Node: &api.NodeInfo{Id: 1}, Replicas: []*api.ReplicaStatus{leader}}, {Node: &api.NodeInfo{Id: 2}}}
			if testCase.term > 0 {
				status[1].Replicas = []*api.ReplicaStatus{{Route: &api.Route{Partition: testCase.descriptor, Term: testCase.term}, AppliedIndex: testCase.appliedIndex}}
			}
			require.Equal(t, testCase.isCaughtUp, checkCaughtUp(status, status) == nil)
			require.Equal(t, testCase.isFullyReplicated, CheckFullReplication(status) == nil)

			leader.State = api.ReplicaState_REPLICA_STATE_SWITCHING
			require.ErrorContains(t, checkCaughtUp(status, status), "without a serving leader")
		})
	}
}
