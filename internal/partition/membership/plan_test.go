package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

// zoneTable holds the zones of nodes 1 to 6.
type zoneTable map[uint64]string

func (z zoneTable) GetNode(nodeID uint64) *api.NodeInfo {
	if nodeID > 6 {
		return nil
	}
	return &api.NodeInfo{Id: nodeID, Zone: z[nodeID]}
}

type ids = []uint64

// planInput holds the arguments of PlanChange. Unless an option says otherwise, node 1 leads, and
// all members are healthy and have caught up.
type planInput struct {
	policy   Policy
	progress Progress
	health   Liveness
}

type option func(*planInput)

func newPlanInput(partition *api.Descriptor, options ...option) planInput {
	input := planInput{Policy{3, zoneTable{}}, Progress{LeaderID: 1, AdditionIndex: 5}, Liveness{View: liveness.View{}}}
	for _, id := range partition.ListReplicas() {
		if input.health.View[id] = (liveness.Peer{IsReachable: true}); id != 1 {
			input.progress.Followers = append(input.progress.Followers, FollowerProgress{NodeID: id, AppliedIndex: 9, HasResponded: true, HasCaughtUp: true})
		}
	}
	for _, apply := range options {
		apply(&input)
	}
	return input
}

func withFollower(nodeID uint64, update func(*FollowerProgress)) option {
	return func(input *planInput) {
		followers := input.progress.Followers
		update(&followers[slices.IndexFunc(followers, func(f FollowerProgress) bool { return f.NodeID == nodeID })])
	}
}

func withBacklog(nodeID uint64) option {
	return withFollower(nodeID, func(f *FollowerProgress) { f.HasCaughtUp, f.IsFarBehind = false, true })
}

func withLostData(nodeID uint64) option {
	return withFollower(nodeID, func(f *FollowerProgress) { f.HasLostData = true })
}

func withAppliedIndex(nodeID, index uint64) option {
	return withFollower(nodeID, func(f *FollowerProgress) { f.AppliedIndex = index })
}

func withoutResponse(nodeID uint64) option {
	return withFollower(nodeID, func(f *FollowerProgress) { *f = FollowerProgress{NodeID: nodeID} })
}

func withDeadNode(nodeID uint64) option {
	return func(input *planInput) { input.health.View[nodeID] = liveness.Peer{IsDead: true} }
}

func withExhaustedDisk(nodeID uint64) option {
	return func(input *planInput) {
		input.health.View[nodeID] = liveness.Peer{IsReachable: true, DiskState: api.DiskState_DISK_STATE_EXHAUSTED}
	}
}

func withDiskShortage(input *planInput) { input.progress.HasDiskShortage = true }

func withLaggingVoter(nodeID uint64) option {
	return func(input *planInput) { input.progress.LaggingIDs = ids{nodeID} }
}

func withPolicy(voterCount int, zones zoneTable) option {
	return func(input *planInput) { input.policy = Policy{voterCount, zones} }
}

func withResponse(responderID uint64, deadIDs ...uint64) option {
	return func(input *planInput) {
		if input.health.ResponderID = responderID; len(deadIDs) > 0 {
			input.health.Report = &peerpb.LivenessReport{UnhealthyIds: deadIDs, DeadIds: deadIDs}
		}
	}
}

// The moves are from node 3 to node 4.
var (
	stable       = &api.Descriptor{Voters: ids{1, 2, 3}}
	demoted      = &api.Descriptor{Voters: ids{1, 2}, Learners: ids{3}, Demoted: ids{3}}
	moveStarted  = &api.Descriptor{Voters: ids{1, 2, 3}, Learners: ids{4}, Leaving: 3}
	movePromoted = &api.Descriptor{Voters: ids{1, 2, 3, 4}, Leaving: 3}
	moveJoint    = &api.Descriptor{Voters: ids{1, 2, 3, 4}, Leaving: 3, Incoming: 4}
	moveDemoted  = &api.Descriptor{Voters: ids{1, 2, 4}, Learners: ids{3}, Demoted: ids{3}, Leaving: 3}
)

func TestPlanChange(t *testing.T) {
	testCases := []struct {
		name      string
		partition *api.Descriptor
		options   []option
		expected  Plan
	}{
		{"healthy voters", stable, nil, Plan{}},
		{"dead voter without a report", stable, []option{withDeadNode(3)}, Plan{AwaitsReport: true}},
		{"dead voter in both views", stable, []option{withDeadNode(3), withResponse(2, 3)}, Plan{Change: Change{DemoteVoter, 3, 0}}},
		{"dead voter in the leader's view only", stable, []option{withDeadNode(3), withResponse(2)}, Plan{}},
		{"dead voter in the report only", stable, []option{withResponse(2, 3)}, Plan{}},
		{"dead voter beside a lagging one", stable, []option{withDeadNode(3), withResponse(2, 3), withLaggingVoter(2)}, Plan{}},
		{"two dead voters of three", stable, []option{withDeadNode(2), withDeadNode(3)}, Plan{}},
		{"dead voter of two", demoted, []option{withDeadNode(2), withDeadNode(3)}, Plan{}},
		{"leader that has applied its own demotion", &api.Descriptor{Voters: ids{2, 3}, Learners: ids{1}, Demoted: ids{1}}, []option{withExhaustedDisk(1)}, Plan{}},
		{"exhausted voter", stable, []option{withExhaustedDisk(3), withResponse(2)}, Plan{Change: Change{DemoteVoter, 3, 0}}},
		{"exhausted voter without writes", stable, []option{withExhaustedDisk(3), withResponse(2), withDiskShortage}, Plan{}},
		{"exhausted voter beside one far behind", stable, []option{withExhaustedDisk(3), withResponse(2), withBacklog(2)}, Plan{}},

		{"returned learner", demoted, nil, Plan{Change: Change{PromoteLearner, 3, 0}}},
		{"returned learner far behind", demoted, []option{withBacklog(3), withAppliedIndex(3, 1), withResponse(3)}, Plan{Change: Change{PromoteLearner, 3, 0}, IsEarlyPromotion: true}},
		{"returned learner that has not answered", demoted, []option{withoutResponse(3)}, Plan{AwaitsLearner: true}},
		{"returned learner that has lost data", demoted, []option{withLostData(3)}, Plan{AwaitsLearner: true}},
		{"exhausted learner", demoted, []option{withExhaustedDisk(3)}, Plan{}},

		{"fourth voter far behind", moveStarted, []option{withBacklog(4)}, Plan{AwaitsLearner: true}},
		{"learner before its addition", moveStarted, []option{withAppliedIndex(4, 4)}, Plan{UnconfirmedIDs: ids{4}, AwaitsLearner: true}},
		{"move without zones", moveStarted, nil, Plan{Change: Change{PromoteLearner, 4, 3}}},
		{"move between zones", moveStarted, []option{withPolicy(3, zoneTable{3: "a", 4: "b"})}, Plan{Change: Change{PromoteLearner, 4, 3}}},
		{"move within a zone", moveStarted, []option{withPolicy(3, zoneTable{3: "a", 4: "a"})}, Plan{Change: Change{EnterJointQuorum, 4, 3}}},
		{"move within a region", moveStarted, []option{withPolicy(3, zoneTable{3: "a/1", 4: "a/2"})}, Plan{Change: Change{EnterJointQuorum, 4, 3}}},
		{"complete move", movePromoted, nil, Plan{Change: Change{RemoveReplica, 3, 0}}},
		{"move beside a lagging voter", movePromoted, []option{withLaggingVoter(2)}, Plan{}},
		{"move beside a voter that has lost data", movePromoted, []option{withLostData(2)}, Plan{}},
		{"move of the leader", &api.Descriptor{Voters: ids{1, 2, 3, 4}, Leaving: 1}, nil, Plan{NeedsSwitch: true}},
		{"complete joint move", moveJoint, nil, Plan{Change: Change{LeaveJointQuorum, 3, 3}}},
		{"dead voter in a joint quorum", moveJoint, []option{withDeadNode(2), withResponse(4, 2)}, Plan{Change: Change{LeaveJointQuorum, 3, 3}}},
		{"demoted source", moveDemoted, nil, Plan{Change: Change{RemoveReplica, 3, 0}}},
		{"demoted source beside a dead voter", moveDemoted, []option{withDeadNode(2)}, Plan{AwaitsReport: true}},
		{"dead source beside a dead voter", moveDemoted, []option{withDeadNode(2), withDeadNode(3)}, Plan{Change: Change{RemoveReplica, 3, 0}, AwaitsReport: true}},
		{"demoted source as the third voter", ApplyChange(moveDemoted, Change{DemoteVoter, 2, 3}, 1), []option{withDeadNode(2)}, Plan{Change: Change{PromoteLearner, 3, 3}}},

		{"two dead voters of five", &api.Descriptor{Voters: ids{1, 2, 3, 4, 5}},
			[]option{withPolicy(5, nil), withDeadNode(4), withDeadNode(5), withResponse(2, 4, 5)}, Plan{Change: Change{DemoteVoter, 4, 0}}},
		{"move of one of five within a zone", &api.Descriptor{Voters: ids{1, 2, 3, 5, 6}, Learners: ids{4}, Leaving: 3},
			[]option{withPolicy(5, zoneTable{3: "a", 4: "a"})}, Plan{Change: Change{EnterJointQuorum, 4, 3}}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			input := newPlanInput(testCase.partition, testCase.options...)
			actual := PlanChange(testCase.partition, input.policy, input.progress, input.health)
			require.Equal(t, testCase.expected, actual)
			if IsStable(testCase.partition, input.health.View) {
				require.Zero(t, actual, "plan of a stable partition")
			}
		})
	}
}

func TestApplyChange(t *testing.T) {
	testCases := []struct {
		partition *api.Descriptor
		change    Change
		expected  *api.Descriptor
	}{
		{stable, Change{DemoteVoter, 3, 0}, demoted},
		{demoted, Change{PromoteLearner, 3, 0}, stable},
		{stable, Change{AddLearner, 4, 3}, moveStarted},
		{moveStarted, Change{SetLeaving, 4, 4}, &api.Descriptor{Voters: ids{1, 2, 3}, Learners: ids{4}, Leaving: 4}},
		{moveStarted, Change{PromoteLearner, 4, 3}, movePromoted},
		{moveStarted, Change{EnterJointQuorum, 4, 3}, moveJoint},
		{moveJoint, Change{LeaveJointQuorum, 3, 3}, moveDemoted},
		{moveDemoted, Change{RemoveReplica, 3, 0}, &api.Descriptor{Voters: ids{1, 2, 4}}},
	}
	for _, testCase := range testCases {
		expected := proto.CloneOf(testCase.expected)
		expected.Generation, expected.ChangeGeneration, expected.ChangeTerm = 1, 1, 7
		if actual := ApplyChange(testCase.partition, testCase.change, 7); !proto.Equal(actual, expected) {
			t.Errorf("ApplyChange(%v, %+v) = %v, expected %v", testCase.partition, testCase.change, actual, expected)
		}
	}
}

func TestPlanMove(t *testing.T) {
	testCases := []struct {
		name          string
		partition     *api.Descriptor
		voterCount    int
		fromID, toID  uint64
		expected      Change
		expectedError string
	}{
		{"new move", stable, 3, 3, 4, Change{AddLearner, 4, 3}, ""},
		{"repeated move", moveStarted, 3, 3, 4, Change{}, ""},
		{"reversed move", moveStarted, 3, 4, 3, Change{SetLeaving, 4, 4}, ""},
		{"addition below the voter count", stable, 5, 0, 4, Change{AddLearner, 4, 0}, ""},
		{"addition at the voter count", stable, 3, 0, 4, Change{}, "already has 3 replicas"},
		{"move below the voter count", &api.Descriptor{Voters: ids{1, 3}}, 5, 3, 4, Change{}, "only once it has 3 replicas"},
		{"removal", &api.Descriptor{Voters: ids{1, 2, 3, 4}}, 5, 4, 0, Change{SetLeaving, 4, 4}, ""},
		{"repeated removal", stable, 5, 4, 0, Change{}, ""},
		{"removal of the third replica", stable, 5, 3, 0, Change{}, "must keep 3 replicas"},
		{"second move", moveStarted, 3, 2, 5, Change{}, "already moving its replica from node 3"},
		{"joint quorum", moveJoint, 3, 4, 3, Change{}, "is changing"},
		{"unknown source", stable, 3, 5, 4, Change{}, "node 5 has no replica"},
		{"unknown destination", stable, 3, 3, 9, Change{}, "node 9 is not a member"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			move := &api.MoveReplica{FromNodeId: testCase.fromID, ToNodeId: testCase.toID}
			actual, err := PlanMove(testCase.partition, Policy{testCase.voterCount, zoneTable{}}, move, false)
			require.Equal(t, testCase.expected, actual)
			if testCase.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, testCase.expectedError)
			}
		})
	}
}
