package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/handoffdb/handoffdb/api"
	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
	"github.com/handoffdb/handoffdb/internal/protocol/logpb"
)

// Role is a replica's part in the current term.
type Role int

// The roles. A pre-candidate asks whether it could win, without raising the term.
const (
	RoleFollower     = Role(raft.StateFollower)
	RolePreCandidate = Role(raft.StatePreCandidate)
	RoleCandidate    = Role(raft.StateCandidate)
	RoleLeader       = Role(raft.StateLeader)
)

// groupState is what an input changes at once, and the caller sees after the next TakeOutput.
type groupState struct {
	term, vote, commitIndex uint64
	role                    Role
	leaderID                uint64
}

// Group is one replica's member of the Raft group of its partition. Its Raft ID is the node ID.
type Group struct {
	current groupState
	// output collects the results of the inputs since the last TakeOutput, or is nil without any.
	// Its entries replace or extend those of log.
	output *Output
	// takenIndex is the last entry that an Output has listed as committed, and durableIndex the
	// last one that is on the disk.
	//
	// Invariant: takenIndex <= min(current.commitIndex, durableIndex).
	takenIndex, durableIndex uint64
	// role and leaderID are those of current at the last TakeOutput.
	role     Role
	leaderID uint64
	// snapshotIndex is that of an accepted snapshot until it is durable, and otherwise 0.
	snapshotIndex uint64
	// applyLimit is the argument of SetApplyLimit.
	applyLimit uint64
	isStarted  bool

	nodeID, partitionID uint64
	log                 *raftlog.Log
	getAppliedState     func() *logpb.PartitionState
	// leadership is valid while the current role is RoleLeader.
	leadership leadership
	// campaign is set while the current role is RolePreCandidate or RoleCandidate.
	campaign *raft.RawNode
}

// NewGroup returns a group that has not started. It keeps the term, vote and commit index of log
// current. getAppliedState returns nil until the replica has installed its first snapshot.
func NewGroup(nodeID, partitionID uint64, log *raftlog.Log, getAppliedState func() *logpb.PartitionState) Group {
	return Group{nodeID: nodeID, partitionID: partitionID, log: log, getAppliedState: getAppliedState}
}

// Start lets the replica take part in its partition. Before it, the Group accepts no input and
// has no output.
func (g *Group) Start() {
	g.current = groupState{term: g.log.Term, vote: g.log.Vote}
	g.takenIndex, g.durableIndex, g.isStarted = g.getAppliedIndex(), g.log.GetLastIndex(), true
	if g.current.commitIndex = g.log.Commit; g.log.Commit < g.takenIndex || g.log.Commit > g.durableIndex {
		g.panicf("commit index %d is outside the applied index %d and the last index %d", g.log.Commit, g.takenIndex, g.durableIndex)
	}
}

// IsStarted reports whether Start has been called.
func (g *Group) IsStarted() bool { return g.isStarted }

// Close makes GetLeaderID return 0. The caller must take no more output.
func (g *Group) Close() { g.leaderID = 0 }

// GetRole returns the role as of the last TakeOutput.
func (g *Group) GetRole() Role { return g.role }

// GetLeaderID returns the leader as of the last TakeOutput, or 0.
func (g *Group) GetLeaderID() uint64 { return g.leaderID }

func (g *Group) getAppliedIndex() uint64 { return g.getAppliedState().GetAppliedIndex() }

// getMembers returns the descriptor whose voters count, or nil for a replica without state.
func (g *Group) getMembers() *api.Descriptor { return g.getAppliedState().GetPartition() }

func (g *Group) panicf(format string, values ...any) {
	panic(fmt.Sprintf("Raft failed on partition %d: %s", g.partitionID, fmt.Sprintf(format, values...)))
}

// StepMessage processes a peer's message or one of Output.Responses. It retains the data of the
// entries, but not their slice.
func (g *Group) StepMessage(message Message) {
	if message.IsResponse() && !g.getMembers().HasReplica(message.from) {
		return
	}
	switch message.kind {
	case KindPreVoteResponse:
		// Raft counts a voter's first answer, and this one may be to an earlier campaign.
		if !message.isRejection || message.term > g.log.Term {
			g.stepVote(&message)
		}
	case KindPreVote, KindVote, KindVoteResponse:
		g.stepVote(&message)
	case KindAppend, KindHeartbeat, kindSnapshot:
		g.stepLeaderMessage(&message)
	case KindAppendResponse, KindHeartbeatResponse:
		g.stepFollowerMessage(&message)
	}
}

// becomeFollower enters term, which is the current or a later one. leaderID is 0 if it is unknown.
func (g *Group) becomeFollower(term, leaderID uint64) {
	if term != g.current.term {
		g.current.term, g.current.vote = term, 0
	}
	g.current.role, g.current.leaderID = RoleFollower, leaderID
	g.campaign, g.leadership = nil, leadership{}
	g.getOutput()
}

// ForgetLeader makes a follower count its term as one without a leader.
func (g *Group) ForgetLeader() {
	if g.current.role == RoleFollower && g.current.leaderID != 0 {
		g.becomeFollower(g.current.term, 0)
	}
}

// listNewEntries returns the entries that the log has yet to receive.
func (g *Group) listNewEntries() []raftlog.Entry {
	if g.output == nil {
		return nil
	}
	return g.output.NewEntries
}

// getLastIndex is that of the log with the new entries.
func (g *Group) getLastIndex() uint64 {
	if entries := g.listNewEntries(); len(entries) > 0 {
		return entries[len(entries)-1].Index
	}
	return g.log.GetLastIndex()
}

// getEntryTerm is raftlog.Log.GetTerm for the log with the new entries.
func (g *Group) getEntryTerm(index uint64) uint64 {
	switch entries := g.listNewEntries(); {
	case len(entries) == 0 || index < entries[0].Index:
		return g.log.GetTerm(index)
	case index-entries[0].Index < uint64(len(entries)):
		return entries[index-entries[0].Index].Term
	}
	return 0
}

// hasEntry also holds for the position before the oldest entry in memory.
func (g *Group) hasEntry(index, term uint64) bool {
	return index >= g.log.GetBaseIndex() && index <= g.getLastIndex() && g.getEntryTerm(index) == term
}

// addEntries replaces the entries from the index of entries[0] on.
//
// Invariant: a committed entry is never replaced.
func (g *Group) addEntries(entries []raftlog.Entry) {
	firstIndex, output := entries[0].Index, g.getOutput()
	if firstIndex <= g.current.commitIndex {
		g.panicf("entry %d of term %d conflicts with the log, whose commit index is %d", firstIndex, entries[0].Term, g.current.commitIndex)
	}
	keptCount := len(output.NewEntries)
	for keptCount > 0 && output.NewEntries[keptCount-1].Index >= firstIndex {
		keptCount--
	}
	clear(output.NewEntries[keptCount:])
	output.NewEntries = append(output.NewEntries[:keptCount], entries...)
	g.durableIndex = min(g.durableIndex, firstIndex-1)
}

// commitThrough ignores an index that is committed already.
//
// Invariant: the commit index never decreases, and never exceeds the last index.
func (g *Group) commitThrough(index uint64) {
	if index <= g.current.commitIndex {
		return
	}
	if index > g.getLastIndex() {
		g.panicf("commit index %d exceeds the last index %d", index, g.getLastIndex())
	}
	g.current.commitIndex = index
	g.getOutput()
}
