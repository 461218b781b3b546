package consensus

import (
	"slices"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// leadership is what a leader has counted in its term.
type leadership struct {
	// members has the replicas of the applied descriptor, in the order of their IDs.
	members []memberProgress
	// firstIndex is that of the term's first entry.
	firstIndex uint64
	// changeIndex is at or above the last entry that changes the members.
	changeIndex uint64
	// lastRound is that of the last ConfirmLeadership. Those up to confirmedRound have their quorum.
	lastRound, confirmedRound uint64
}

// memberProgress has the highest index and confirmation round that a replica has acknowledged.
type memberProgress struct{ nodeID, matchIndex, round uint64 }

func getMatchIndex(member *memberProgress) uint64 { return member.matchIndex }

func getRound(member *memberProgress) uint64 { return member.round }

// findMember returns nil for a node that has no replica.
func (l *leadership) findMember(nodeID uint64) *memberProgress {
	for index := range l.members {
		if l.members[index].nodeID == nodeID {
			return &l.members[index]
		}
	}
	return nil
}

// becomeLeader follows a won election, and proposes the term's empty first entry.
func (g *Group) becomeLeader() {
	lastIndex := g.getLastIndex()
	g.current.role, g.current.leaderID, g.campaign = RoleLeader, g.nodeID, nil
	g.leadership = leadership{firstIndex: lastIndex + 1, changeIndex: lastIndex}
	g.updateMembers()
	g.leadership.findMember(g.nodeID).matchIndex = lastIndex
	g.ProposeBatch(make([]raftlog.Entry, 1))
}

// updateMembers forgets the progress of a removed replica, whose successor on the same node is empty.
func (g *Group) updateMembers() {
	var members []memberProgress
	for _, nodeID := range slices.Sorted(slices.Values(g.getMembers().ListReplicas())) {
		members = append(members, memberProgress{nodeID: nodeID})
		if previous := g.leadership.findMember(nodeID); previous != nil {
			members[len(members)-1] = *previous
		}
	}
	g.leadership.members = members
}

// ApplyChange makes the voters of the applied descriptor count. It must follow the apply of each
// entry that changes the members. A leader that is no longer a voter steps down.
func (g *Group) ApplyChange() {
	switch {
	case g.current.role != RoleLeader:
	case !g.getMembers().HasVoter(g.nodeID):
		g.becomeFollower(g.current.term, 0)
	default:
		g.updateMembers()
		g.advanceCommitIndex()
	}
}

// GetMatchIndex returns the last entry whose acknowledgement by nodeID this leader has counted.
func (g *Group) GetMatchIndex(nodeID uint64) uint64 {
	if member := g.leadership.findMember(nodeID); member != nil {
		return member.matchIndex
	}
	return 0
}

// ProposeBatch overwrites entries, which must not be empty, and copies them to a leader's log. A
// replica that has just stepped down drops them, and reports its new role in the next output.
//
// Invariant: at most one change of the members is unapplied. A further one becomes an empty entry.
func (g *Group) ProposeBatch(entries []raftlog.Entry) {
	if g.current.role != RoleLeader {
		return
	}
	lastIndex := g.getLastIndex()
	for offset := range entries {
		entry := &entries[offset]
		if lastIndex++; entry.IsConfiguration && g.leadership.changeIndex > g.getAppliedIndex() {
			*entry = raftlog.Entry{}
		} else if entry.IsConfiguration {
			g.leadership.changeIndex = lastIndex
		}
		entry.Index, entry.Term = lastIndex, g.current.term
	}
	raftlog.CloneData(entries)
	g.addEntries(entries)
	g.queueAcknowledgement(g.nodeID, lastIndex)
}

// stepFollowerMessage processes a member's answer to an append or a heartbeat. Package
// replication handles the rejections.
func (g *Group) stepFollowerMessage(message *Message) {
	if message.term > g.current.term {
		g.becomeFollower(message.term, 0)
	}
	if message.term < g.current.term || g.current.role != RoleLeader || message.isRejection {
		return
	}
	switch member := g.leadership.findMember(message.from); {
	case message.kind == KindHeartbeatResponse && message.round != 0:
		member.round = max(member.round, message.round)
		g.advanceConfirmedRound()
	case message.kind == KindAppendResponse && message.index > member.matchIndex:
		if member.matchIndex = message.index; message.index > g.current.commitIndex {
			g.advanceCommitIndex()
		}
	}
}

// findQuorumValue returns the highest value that a quorum has reached, or floor if that is higher.
func (g *Group) findQuorumValue(floor uint64, getValue func(*memberProgress) uint64) uint64 {
	l, descriptor := &g.leadership, g.getMembers()
	for index := range l.members {
		value := getValue(&l.members[index])
		if value > floor && descriptor.HasQuorum(func(nodeID uint64) bool { return getValue(l.findMember(nodeID)) >= value }) {
			floor = value
		}
	}
	return floor
}

// advanceCommitIndex counts acknowledgements only for entries of the leader's term. One of an
// earlier term can be on a majority and still be overwritten.
func (g *Group) advanceCommitIndex() {
	index := g.findQuorumValue(g.current.commitIndex, getMatchIndex)
	if index < g.leadership.firstIndex || index > g.getLastIndex() {
		return
	}
	isFirstCommit := !g.hasCommittedInTerm()
	if g.commitThrough(index); isFirstCommit && g.getAwaitedRound() != 0 {
		g.SendHeartbeats()
	}
}

func (g *Group) hasCommittedInTerm() bool { return g.current.commitIndex >= g.leadership.firstIndex }

// ConfirmLeadership sends heartbeats. Output.ConfirmedRound reaches round once a quorum has
// answered them. The rounds of a term must increase, from 1.
func (g *Group) ConfirmLeadership(round uint64) {
	if g.current.role != RoleLeader {
		return
	}
	g.leadership.lastRound, g.leadership.findMember(g.nodeID).round = round, round
	if len(g.getMembers().Voters) == 1 {
		g.advanceConfirmedRound()
	} else if g.hasCommittedInTerm() {
		g.SendHeartbeats()
	}
}

// getAwaitedRound returns the round for a heartbeat, or 0. Before its first commit, a leader may
// not know all commits of its predecessors.
func (g *Group) getAwaitedRound() uint64 {
	if l := &g.leadership; l.lastRound > l.confirmedRound && g.hasCommittedInTerm() {
		return l.lastRound
	}
	return 0
}

func (g *Group) advanceConfirmedRound() {
	l := &g.leadership
	if round := min(g.findQuorumValue(l.confirmedRound, getRound), l.lastRound); round > l.confirmedRound {
		l.confirmedRound, g.getOutput().ConfirmedRound = round, round
	}
}

// SendHeartbeats adds a heartbeat for each follower to the output, if the replica still leads. A
// follower's log is known to equal the leader's only up to its match index.
func (g *Group) SendHeartbeats() {
	for _, member := range g.leadership.members {
		if member.nodeID != g.nodeID {
			g.queueMessage(Message{
				kind: KindHeartbeat, from: g.nodeID, to: member.nodeID, term: g.current.term,
				commitIndex: min(member.matchIndex, g.current.commitIndex), round: g.getAwaitedRound(),
			})
		}
	}
}
