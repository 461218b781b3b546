package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
)

func TestFollowerGetsEntriesAgainWhoseAcknowledgementRaftIgnored(t *testing.T) {
	r, deliver := startFollower(t)
	deliver(pb.MsgApp, 3, 2)
	startPlannedCampaign(r)
	deliver(pb.MsgVoteResp, 3, 3)
	respond := func(response *pb.Message) {
		response.Type, response.From, response.To, response.Term = pb.MsgAppResp.Enum(), new(uint64(2)), new(uint64(1)), new(uint64(3))
		r.handleRaftMessage(2, &peerpb.RaftMessage{Message: api.MustMarshal(response)})
	}
	r.leader.excludedID = 2
	respond(&pb.Message{Index: new(uint64(2))})
	// The follower's disk is then rolled back.
	respond(&pb.Message{Index: new(uint64(2)), Reject: new(true), RejectHint: new(uint64(1))})
	require.Equal(t, 2, int(r.leader.getFollower(2).GetNextIndex()), "nextIndex")
}

// The window is shared, so credit that stays charged would hold back other partitions.
func TestRemovalByEarlierLeaderReturnsCredit(t *testing.T) {
	r, deliver := startFollower(t)
	removal := &pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))}},
		Context: api.MustMarshal(&api.Descriptor{Id: r.id, Generation: 2, RangeGeneration: 1, Voters: []uint64{1, 2}}),
	}
	deliver(pb.MsgApp, 2, 2, &logpb.LogEntry{Term: 2, Configuration: true, Data: api.MustMarshal(removal)})
	startPlannedCampaign(r)
	deliver(pb.MsgVoteResp, 2, 3)
	require.Equal(t, raftlog.EntryOverheadBytes, r.worker.sendWindows.GetLiveBytes(3), "liveBytes before the removal")

	response := &pb.Message{Type: pb.MsgAppResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(3)), Index: new(uint64(3))}
	r.handleRaftMessage(2, &peerpb.RaftMessage{Message: api.MustMarshal(response)})
	r.processReady()
	require.Equal(t, 2, len(r.descriptor.Voters), "voters")
	require.Equal(t, 0, r.worker.sendWindows.GetLiveBytes(3), "liveBytes after the removal")
}
