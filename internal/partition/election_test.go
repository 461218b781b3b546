package partition

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/cluster/liveness"
	"github.com/handoffdb/handoffdb/internal/disk/engine"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
	"github.com/handoffdb/handoffdb/internal/protocol/peerpb"
	"github.com/handoffdb/handoffdb/internal/storage"
)

// startFollower returns node 1's replica of a partition whose three voters are
// healthy, and a function that delivers a Raft message to it.
func startFollower(t *testing.T) (*replica, func(kind pb.MessageType, fromNodeID, term uint64, entries ...*logpb.LogEntry)) {
	// Node 1 ranks first in this partition's elections.
	descriptor := &api.Descriptor{Id: 3, Generation: 1, RangeGeneration: 1, Voters: []uint64{1, 2, 3}}
	node := &testNode{engine: engine.NewMemory()}
	storage.Initialize(node.engine, 1, &peerpb.DirectoryUpdate{Partitions: []*api.Descriptor{descriptor}})
	replicaStore := node.start(t)
	replicaStore.SetView(liveness.View{1: {IsReachable: true}, 2: {IsReachable: true}, 3: {IsReachable: true}})
	return replicaStore.workers[0].replicasByID[descriptor.Id], func(kind pb.MessageType, fromNodeID, term uint64, entries ...*logpb.LogEntry) {
		message := &pb.Message{Type: kind.Enum(), From: &fromNodeID, To: new(uint64(1)), Term: &term, Index: new(uint64(1)), LogTerm: new(uint64(1))}
		body := &peerpb.PeerMessage_Raft{Raft: &peerpb.RaftMessage{Message: api.MustMarshal(message), Entries: entries}}
		replicaStore.HandlePeerMessage(fromNodeID, &peerpb.PeerMessage{PartitionId: descriptor.Id, Body: body})
		node.runUntilIdle()
	}
}

func startPlannedCampaign(r *replica) {
	r.election.StartPlannedCampaign(r.getElectorate())
	r.processReady()
}

func TestVoteOfDepartingVoterElectsNobody(t *testing.T) {
	r, deliver := startFollower(t)
	demotion := &pb.ConfChangeV2{
		Changes: []*pb.ConfChangeSingle{{Type: pb.ConfChangeAddLearnerNode.Enum(), NodeId: new(uint64(2))}},
		Context: api.MustMarshal(&api.Descriptor{Id: r.id, Generation: 2, RangeGeneration: 1, Voters: []uint64{1, 3}, Learners: []uint64{2}}),
	}
	deliver(pb.MsgApp, 3, 2, &logpb.LogEntry{Term: 2, Configuration: true, Data: api.MustMarshal(demotion)})
	startPlannedCampaign(r)
	if deliver(pb.MsgVoteResp, 2, 3); r.leader != nil {
		t.Fatal("node 1 leads with the vote of node 2, whose demotion is in its log")
	}
	if deliver(pb.MsgVoteResp, 3, 3); r.leader == nil {
		t.Fatal("node 1 does not lead with the vote of node 3")
	}
}
