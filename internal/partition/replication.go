package partition

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// sendPolicy says what a follower may be sent at the moment.
type sendPolicy int

const (
	policyOpen sendPolicy = iota
	// policyWithheld allows only heartbeats.
	policyWithheld
	// policyUnreachable allows nothing.
	policyUnreachable
)

// logBounds is the state of the leader's log at the time now.
type logBounds struct {
	commitIndex, lastIndex, replicatedIndex uint64
	now                                     time.Duration
}

// replicationSource is what replication needs from its leader.
type replicationSource interface {
	getLogBounds() logBounds
	// getRetainedBase returns the index before the oldest entry that can be read.
	getRetainedBase() uint64
	// getRetainedTerm returns 0 for an index before that base, or after the log.
	getRetainedTerm(index uint64) uint64
	// readEntries returns about maxBytes of entries. If it must wait for the disk, it
	// returns none, and calls markDirty later.
	readEntries(firstIndex uint64, maxBytes int) []*pb.Entry

	getSendWindow(nodeID uint64) *sendWindow
	getSendPolicy(nodeID uint64) sendPolicy
	// isAwaited reports whether a quorum or a switch waits for a lagging follower.
	isAwaited(nodeID uint64) bool

	sendAppend(nodeID, previousIndex uint64, entries []*pb.Entry)
	// sendHeartbeats reaches the followers whose needsHeartbeat is set.
	sendHeartbeats()
	offerSnapshot(nodeID uint64) (isOffered bool)
	// markDirty schedules a call of each follower's sendAppends.
	markDirty()
}

// replication sends the log of one term to the other replicas. It replaces Raft's own
// appends, whose flow control is per partition and which any heartbeat answer repeats.
// Raft still counts the acknowledgements and decides what is committed.
//
// It performs no I/O and is not safe for concurrent use.
type replication struct {
	source    replicationSource
	followers []*follower
}

// getFollower adds a follower at its first use, and assumes that it has the whole log.
func (r *replication) getFollower(nodeID uint64) *follower {
	for _, f := range r.followers {
		if f.nodeID == nodeID {
			return f
		}
	}
	f := &follower{
		nodeID: nodeID, source: r.source, window: r.source.getSendWindow(nodeID),
		ticket: windowTicket{wake: r.source.markDirty}, nextIndex: r.source.getLogBounds().lastIndex + 1, isProbeDue: true,
	}
	f.recordPoll(r.source.getLogBounds().now)
	r.followers = append(r.followers, f)
	return f
}

func (r *replication) removeFollower(nodeID uint64) {
	r.getFollower(nodeID).restartProbing()
	r.followers = slices.DeleteFunc(r.followers, func(f *follower) bool { return f.nodeID == nodeID })
}

// close returns all credit.
func (r *replication) close() {
	for _, f := range r.followers {
		f.restartProbing()
	}
}
