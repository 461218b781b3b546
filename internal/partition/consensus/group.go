package consensus

import (
	"encoding/binary"
	"fmt"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// maxApplyBytes bounds the entries of one TaskApply.
const maxApplyBytes = 4 << 20

// Role is a replica's part in the current term.
type Role int

// The roles. A pre-candidate asks whether it could win, without raising the term.
const (
	RoleFollower     = Role(raft.StateFollower)
	RolePreCandidate = Role(raft.StatePreCandidate)
	RoleCandidate    = Role(raft.StateCandidate)
	RoleLeader       = Role(raft.StateLeader)
)

// Group is one replica's member of the Raft group of its partition. Its Raft ID is the node ID.
type Group struct {
	nodeID, partitionID uint64
	log                 *raftlog.Log
	getAppliedState     func() *logpb.PartitionState
	// node is nil until Start.
	node *raft.RawNode
	// role and leaderID are those of node at the last TakeOutput.
	role     Role
	leaderID uint64
}

// NewGroup returns a group that has not started. It keeps the term, vote and commit index of log
// current. getAppliedState returns nil until the replica has installed its first snapshot.
func NewGroup(nodeID, partitionID uint64, log *raftlog.Log, getAppliedState func() *logpb.PartitionState) Group {
	return Group{nodeID: nodeID, partitionID: partitionID, log: log, getAppliedState: getAppliedState}
}

// Start lets the replica take part in its partition. Before it, the Group accepts no input and
// has no output. After it, the Group must not be copied.
func (g *Group) Start() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: g.nodeID, Storage: raftStorage{g}, Applied: g.getAppliedIndex(), Logger: raftLogger{g.partitionID},
		// Only leaders tick, to send heartbeats. Elections follow the liveness view.
		ElectionTick: math.MaxInt32 / 2, HeartbeatTick: 1, PreVote: true,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxCommittedSizePerReady: maxApplyBytes,
		// Raft's appends are discarded, so it builds as few and as small ones as possible.
		MaxSizePerMsg: 0, MaxInflightMsgs: 1,
	})
	if err != nil {
		panic(fmt.Errorf("start Raft for partition %d: %w", g.partitionID, err))
	}
	g.node = node
}

// IsStarted reports whether Start has been called.
func (g *Group) IsStarted() bool { return g.node != nil }

// Close makes GetLeaderID return 0. The caller must take no more output.
func (g *Group) Close() { g.leaderID = 0 }

// GetRole returns the role as of the last TakeOutput.
func (g *Group) GetRole() Role { return g.role }

// GetLeaderID returns the leader as of the last TakeOutput, or 0.
func (g *Group) GetLeaderID() uint64 { return g.leaderID }

// GetMatchIndex returns the last entry whose acknowledgement by nodeID this leader has counted.
func (g *Group) GetMatchIndex(nodeID uint64) (index uint64) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == nodeID {
			index = progress.Match
		}
	})
	return index
}

func (g *Group) getAppliedIndex() uint64 { return g.getAppliedState().GetAppliedIndex() }

// step ignores errors. Raft rejects only the messages of non-members and the proposals of a
// former leader, which are as good as lost.
func (g *Group) step(message *pb.Message) { _ = g.node.Step(message) }

// StepMessage processes a peer's message or the response to a Task. It reports whether that may
// have caused output.
func (g *Group) StepMessage(message Message) (isAccepted bool) {
	switch message.GetKind() {
	case KindPreVoteResponse:
		// Raft counts a voter's first answer, and this one may be to an earlier campaign.
		if message.IsRejection() && message.GetTerm() <= g.log.Term {
			return false
		}
	case KindHeartbeat:
		// A heartbeat's commit index rests on an acknowledgement, which may have come from a
		// clone. Only an entry of the leader's term proves that this log is the same.
		if g.log.GetTerm(message.GetCommitIndex()) != message.GetTerm() {
			message.raft.Commit = nil
		}
	}
	g.step(message.raft)
	return true
}

// ProposeBatch copies entries to a leader's log. A replica that has just stepped down drops
// them, and reports its new role in the next output.
func (g *Group) ProposeBatch(entries []*raftlog.Entry) {
	g.step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(g.nodeID), Entries: entries})
}

// ConfirmLeadership sends heartbeats. Output.ListConfirmedRounds has round once a quorum has
// answered them.
func (g *Group) ConfirmLeadership(round uint64) {
	g.node.ReadIndex(binary.BigEndian.AppendUint64(nil, round))
}

// SendHeartbeats adds a heartbeat for each follower to the output, if the replica still leads.
func (g *Group) SendHeartbeats() {
	if g.node.BasicStatus().RaftState == raft.StateLeader {
		g.node.Tick()
	}
}

// ForgetLeader makes a follower count its term as one without a leader.
func (g *Group) ForgetLeader() { _ = g.node.ForgetLeader() }
