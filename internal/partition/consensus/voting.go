package consensus

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// The Raft library requests, grants and counts all votes. Those depend only on the term, the vote,
// the leader, the members and the last entry. A node of the library is built from these for one
// message, or for one campaign, during which any change of the log or the members ends the campaign.

// newLibraryNode returns a follower whose log is one committed position.
func newLibraryNode(nodeID uint64, members *api.Descriptor, last *api.LogPosition, term, vote uint64) *raft.RawNode {
	storage := raft.NewMemoryStorage()
	// Neither call can fail on an empty storage.
	_ = storage.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{ConfState: newConfState(members), Index: &last.Index, Term: &last.Term}})
	_ = storage.SetHardState(&pb.HardState{Term: &term, Vote: &vote, Commit: &last.Index})
	node, err := raft.NewRawNode(&raft.Config{
		ID: nodeID, Storage: storage, Logger: raftLogger{members.GetId()}, PreVote: true, AsyncStorageWrites: true,
		// It is never ticked. Elections follow the liveness view.
		ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1, MaxInflightMsgs: 1,
	})
	if err != nil {
		panic(fmt.Errorf("start Raft for partition %d: %w", members.GetId(), err))
	}
	return node
}

// getVotingNode returns the node of the campaign, or a new follower with the group's state.
func (g *Group) getVotingNode() *raft.RawNode {
	if g.campaign != nil {
		return g.campaign
	}
	current, last := g.current, &api.LogPosition{Index: g.getLastIndex(), Term: g.getEntryTerm(g.getLastIndex())}
	node := newLibraryNode(g.nodeID, g.getMembers(), last, current.term, current.vote)
	if current.role == RoleFollower && current.leaderID != 0 {
		// A follower that knows the leader of its term grants no other vote in it.
		_ = node.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: &current.leaderID, Term: &current.term})
	}
	return node
}

// stepVote processes a request for a vote or pre-vote, or its answer.
func (g *Group) stepVote(message *Message) {
	node := g.getVotingNode()
	_ = node.Step(message.toLibraryMessage()) // It rejects only the answers of non-members.
	g.adoptVotingNode(node)
}

// canCampaign is false while a committed change of the members is unapplied, since the quorum of
// the applied ones may be two changes old.
func (g *Group) canCampaign() bool {
	if g.current.role == RoleLeader || g.snapshotIndex != 0 {
		return false
	}
	isCommittedChange := func(entry raftlog.Entry) bool {
		return entry.IsConfiguration && entry.Index <= g.current.commitIndex && g.getEntryTerm(entry.Index) == entry.Term
	}
	return !slices.ContainsFunc(g.log.ListAfter(g.getAppliedIndex()), isCommittedChange) && !slices.ContainsFunc(g.listNewEntries(), isCommittedChange)
}

// requestPreVotes starts a campaign, or restarts it.
func (g *Group) requestPreVotes() {
	if g.canCampaign() {
		node := g.getVotingNode()
		_ = node.Campaign() // It never fails.
		g.adoptVotingNode(node)
	}
}

// requestVotes starts a follower's campaign without pre-votes, if term is still the current one.
func (g *Group) requestVotes(term uint64) {
	if g.canCampaign() {
		g.stepVote(&Message{kind: Kind(pb.MsgTimeoutNow), from: g.leaderID, term: term})
	}
}

// adoptVotingNode takes over the state and the messages of node, after an input.
func (g *Group) adoptVotingNode(node *raft.RawNode) {
	status := node.BasicStatus()
	for _, message := range node.Ready().Messages {
		if message.GetType() == pb.MsgPreVote || message.GetType() == pb.MsgVote {
			g.queueMessage(newMessage(message))
		}
		for _, response := range message.Responses {
			if response.GetType() == pb.MsgPreVoteResp || response.GetType() == pb.MsgVoteResp {
				g.queueResponse(newMessage(response))
			}
		}
	}
	// For a leader, node is a follower that has voted for itself, and so answers as the leader would.
	if g.current.role == RoleLeader && status.GetTerm() == g.current.term {
		return
	}
	g.becomeFollower(status.GetTerm(), status.Lead)
	switch g.current.vote = status.GetVote(); status.RaftState {
	case raft.StateLeader:
		g.becomeLeader()
	case raft.StatePreCandidate, raft.StateCandidate:
		g.current.role, g.campaign = Role(status.RaftState), node
	}
}

// raftLogger keeps Raft's assertions and discards its routine messages.
type raftLogger struct{ partitionID uint64 }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}
func (raftLogger) Error(...any)            {}
func (raftLogger) Errorf(string, ...any)   {}

func (l raftLogger) Fatal(values ...any)                 { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }
func (l raftLogger) Panicf(format string, values ...any) { l.Panic(fmt.Sprintf(format, values...)) }

func (l raftLogger) Panic(values ...any) {
	panic(fmt.Sprintf("Raft failed on partition %d: %s", l.partitionID, fmt.Sprint(values...)))
}
