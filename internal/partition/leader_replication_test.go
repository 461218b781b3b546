package partition

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
)

func TestFollowerGetsEntriesAgainWhoseAcknowledgementRaftIgnored(t *testing.T) {
	r, deliver := startFollower(t)
	deliver(pb.MsgApp, 3, 2)
	deliver(pb.MsgTimeoutNow, 3, 2)
	deliver(pb.MsgVoteResp, 3, 3)
	respond := func(response *pb.Message) {
		response.Type, response.From, response.To, response.Term = pb.MsgAppResp.Enum(), new(uint64(2)), new(uint64(1)), new(uint64(3))
		r.handleRaftMessage(2, &api.RaftMessage{Message: api.MustMarshal(response)})
	}
	r.leader.excludedID = 2
	respond(&pb.Message{Index: new(uint64(2))})
	// The follower's disk is then rolled back.
	respond(&pb.Message{Index: new(uint64(2)), Reject: new(true), RejectHint: new(uint64(1))})
	requireCount(t, "nextIndex", int(r.leader.getFollower(2).nextIndex), 2)
}
