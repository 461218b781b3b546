package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// stepLeaderMessage processes an append, a heartbeat or a snapshot.
func (g *Group) stepLeaderMessage(message *Message) {
	switch current := &g.current; {
	case message.term < current.term:
		if message.kind != kindSnapshot {
			g.queueAcknowledgement(message.from, 0) // Its term deposes the sender.
		}
		return
	case message.term == current.term && current.role == RoleLeader:
		return
	case message.term > current.term || current.role != RoleFollower || current.leaderID != message.from:
		g.becomeFollower(message.term, message.from)
	}
	switch message.kind {
	case KindAppend:
		g.handleAppend(message)
	case KindHeartbeat:
		g.handleHeartbeat(message)
	default:
		g.handleSnapshot(message.snapshot.GetMetadata())
		g.queueAcknowledgement(message.from, g.current.commitIndex)
	}
}

// queueAcknowledgement tells nodeID, after the next sync, that the log equals the leader's up to index.
func (g *Group) queueAcknowledgement(nodeID, index uint64) {
	g.queueResponse(Message{kind: KindAppendResponse, from: g.nodeID, to: nodeID, term: g.current.term, index: index})
}

// handleAppend keeps the entries behind those of message unless they conflict, since a delayed
// append may repeat a part of a later one.
func (g *Group) handleAppend(message *Message) {
	if message.index < g.current.commitIndex {
		g.queueAcknowledgement(message.from, g.current.commitIndex)
		return
	}
	if !g.hasEntry(message.index, message.logTerm) {
		g.rejectAppend(message)
		return
	}
	entries := message.entries
	for len(entries) > 0 && g.hasEntry(entries[0].Index, entries[0].Term) {
		entries = entries[1:]
	}
	if len(entries) > 0 {
		g.addEntries(entries)
	}
	matchIndex := message.index + uint64(len(message.entries))
	g.commitThrough(min(message.commitIndex, matchIndex))
	g.queueAcknowledgement(message.from, matchIndex)
}

// rejectAppend names the newest entry that the leader may have too. Its log has no term above
// message.logTerm up to message.index.
func (g *Group) rejectAppend(message *Message) {
	hintIndex := min(message.index, g.getLastIndex())
	for g.getEntryTerm(hintIndex) > message.logTerm {
		hintIndex--
	}
	g.queueResponse(Message{
		kind: KindAppendResponse, from: g.nodeID, to: message.from, term: g.current.term, index: message.index,
		isRejection: true, hintIndex: hintIndex, logTerm: g.getEntryTerm(hintIndex),
	})
}

func (g *Group) handleHeartbeat(message *Message) {
	// A heartbeat's commit index rests on an acknowledgement, which may have come from a
	// clone. Only an entry of the leader's term proves that this log is the same.
	if g.log.GetTerm(message.commitIndex) == message.term {
		g.commitThrough(message.commitIndex)
	}
	g.queueMessage(Message{kind: KindHeartbeatResponse, from: g.nodeID, to: message.from, term: g.current.term, round: message.round})
}

// handleSnapshot replaces the log only if that lacks the snapshot's last entry. It may
// otherwise have acknowledged later ones.
func (g *Group) handleSnapshot(snapshot *pb.SnapshotMetadata) {
	index, members := snapshot.GetIndex(), snapshot.GetConfState()
	switch {
	case index <= g.current.commitIndex:
	case !slices.Contains(slices.Concat(members.GetVoters(), members.GetVotersOutgoing(), members.GetLearners()), g.nodeID):
	case g.hasEntry(index, snapshot.GetTerm()):
		g.commitThrough(index)
	default:
		output := g.getOutput()
		output.HasSnapshot, output.NewEntries, output.lastIndex = true, nil, index
		g.current.commitIndex, g.takenIndex, g.durableIndex, g.snapshotIndex = index, index, index, index
	}
}
