package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/base/eventloop"
	"github.com/handoffdb/handoffdb/internal/base/metrics"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

func startGroup(nodeID uint64, partition *api.Descriptor, term uint64) *Group {
	state, log := &logpb.PartitionState{Partition: partition, AppliedIndex: 1, AppliedTerm: term}, &raftlog.Log{}
	log.AlignWith(state)
	group := NewGroup(nodeID, partition.Id, log, func() *logpb.PartitionState { return state })
	group.Start()
	return &group
}

func drawHealthyDelay(group *Group, partition *api.Descriptor) time.Duration {
	view := liveness.View{1: {IsReachable: true}, 2: {IsReachable: true}, 3: {IsReachable: true}}
	election := NewElection(group, &Scheduler{Loop: eventloop.New(func() time.Duration { return 0 }, func() {}), Metrics: &metrics.Counters{}})
	return election.drawDelay(Electorate{Partition: partition, View: view})
}

func TestFirstCandidateRotatesWithPartition(t *testing.T) {
	var delays []time.Duration
	for _, partitionID := range []uint64{3, 1, 2} {
		partition := &api.Descriptor{Id: partitionID, Voters: []uint64{1, 2, 3}}
		delays = append(delays, drawHealthyDelay(startGroup(1, partition, 1), partition))
	}
	require.Equal(t, []time.Duration{0, 2 * firstRankDelay, firstRankDelay}, delays)
}

func TestNewsOfHigherTermDelaysCampaign(t *testing.T) {
	// Node 1 ranks first in this partition's elections.
	partition := &api.Descriptor{Id: 3, Voters: []uint64{1, 2, 3}}
	group := startGroup(1, partition, 1)
	group.StepMessage(startGroup(2, partition, 5).NewHeartbeatResponse(1))
	require.True(t, group.TakeOutput().IsNewTerm)
	require.GreaterOrEqual(t, drawHealthyDelay(group, partition), voteDelay)
}

// NewChangeEntry panics unless the library derives the members of the descriptor from the entry.
func TestChangeEntriesLeadToMembersOfDescriptor(t *testing.T) {
	current := &api.Descriptor{Id: 3, Voters: []uint64{1, 2, 3}}
	for _, step := range []struct {
		name   string
		nodeID uint64
		next   *api.Descriptor
	}{
		{"add a learner", 4, &api.Descriptor{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}, Leaving: 2}},
		{"clear the source", 0, &api.Descriptor{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}},
		{"replace the source", 3, &api.Descriptor{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}, Leaving: 3}},
		{"enter a joint quorum", 4, &api.Descriptor{Voters: []uint64{1, 2, 3, 4}, Leaving: 3, Incoming: 4}},
		{"leave it", 3, &api.Descriptor{Voters: []uint64{1, 2, 4}, Learners: []uint64{3}, Leaving: 3}},
		{"remove a learner", 3, &api.Descriptor{Voters: []uint64{1, 2, 4}}},
		{"demote", 2, &api.Descriptor{Voters: []uint64{1, 4}, Learners: []uint64{2}}},
		{"promote", 2, &api.Descriptor{Voters: []uint64{1, 2, 4}}},
		{"remove a voter", 4, &api.Descriptor{Voters: []uint64{1, 2}}},
	} {
		change := DecodeChange(NewChangeEntry(current, step.next, step.nodeID))
		require.NoError(t, newConfState(step.next).Equivalent(newConfState(change.Partition)), step.name)
		removedIDs := append(slices.DeleteFunc(current.ListReplicas(), step.next.HasReplica), 0)
		require.Equal(t, removedIDs[0], change.GetRemovedID(), step.name)
		current = step.next
	}
	require.Panics(t, func() { NewChangeEntry(current, &api.Descriptor{Voters: []uint64{1, 2, 3, 4}}, 3) })
}

func TestLeadershipIsConfirmedOnlyAfterFirstCommit(t *testing.T) {
	group := startGroup(1, &api.Descriptor{Id: 3, Voters: []uint64{1, 2, 3}}, 1)
	group.becomeFollower(2, 0)
	group.becomeLeader()
	group.ConfirmLeadership(1)
	group.SendHeartbeats()
	output := group.TakeOutput()
	group.log.AppendEntries(output.NewEntries)
	require.Zero(t, output.Messages[0].round)

	group.StepMessage(output.Responses[0])
	group.StepMessage(Message{kind: KindAppendResponse, from: 2, term: 2, index: 2})
	require.EqualValues(t, 1, group.TakeOutput().Messages[0].round)
	group.StepMessage(Message{kind: KindHeartbeatResponse, from: 2, term: 2, round: 1})
	require.EqualValues(t, 1, group.TakeOutput().ConfirmedRound)
}
