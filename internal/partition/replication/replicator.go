package replication

import (
	"slices"
	"time"

	"github.com/handoffdb/handoffdb/internal/partition/raftlog"
)

// SendPolicy says what a follower may be sent at the moment.
type SendPolicy int

const (
	// PolicyOpen allows all messages.
	PolicyOpen SendPolicy = iota
	// PolicyWithheld allows only heartbeats.
	PolicyWithheld
	// PolicyUnreachable allows nothing.
	PolicyUnreachable
)

// LogBounds is the state of the leader's log at the time Now.
type LogBounds struct {
	CommitIndex, LastIndex, ReplicatedIndex uint64
	Now                                     time.Duration
}

// LogReader is the part of a raftlog.Log from which followers are served.
type LogReader interface {
	// GetRetainedBase returns the index before the oldest entry that can be read.
	GetRetainedBase() uint64
	// GetRetainedTerm returns 0 for an index before that base, or after the log.
	GetRetainedTerm(index uint64) uint64
	// ReadEntries returns about maxBytes of entries, or none while it waits for the disk.
	ReadEntries(firstIndex uint64, maxBytes int) []raftlog.Entry
}

// Source decides which followers may be sent what, and carries the messages.
type Source interface {
	GetLogBounds() LogBounds
	GetSendPolicy(nodeID uint64) SendPolicy
	// IsAwaited reports whether a quorum or a switch waits for a lagging follower.
	IsAwaited(nodeID uint64) bool

	SendAppend(nodeID, previousIndex uint64, entries []raftlog.Entry)
	// SendHeartbeats reaches the followers for which Follower.NeedsHeartbeat holds.
	SendHeartbeats()
	OfferSnapshot(nodeID uint64) (isOffered bool)
}

// Replicator holds the followers of one partition during one term.
type Replicator struct {
	source    Source
	reader    LogReader
	windows   *Windows
	wake      func()
	followers []*Follower
}

// NewReplicator returns a Replicator without followers. wake must schedule a call of each
// follower's SendAppends, and must not make it at once.
func NewReplicator(source Source, reader LogReader, windows *Windows, wake func()) Replicator {
	return Replicator{source: source, reader: reader, windows: windows, wake: wake}
}

// GetFollower adds a follower at its first use, and assumes that it has the whole log.
func (r *Replicator) GetFollower(nodeID uint64) *Follower {
	for _, f := range r.followers {
		if f.NodeID == nodeID {
			return f
		}
	}
	f := &Follower{
		NodeID: nodeID, source: r.source, reader: r.reader, window: r.windows.getWindow(nodeID),
		ticket: windowTicket{wake: r.wake}, nextIndex: r.source.GetLogBounds().LastIndex + 1, isProbeDue: true,
	}
	f.recordPoll(r.source.GetLogBounds().Now)
	r.followers = append(r.followers, f)
	return f
}

// RemoveFollower returns the credit of nodeID, and forgets its progress.
func (r *Replicator) RemoveFollower(nodeID uint64) {
	r.GetFollower(nodeID).RestartProbing()
	r.followers = slices.DeleteFunc(r.followers, func(f *Follower) bool { return f.NodeID == nodeID })
}

// Close returns all credit.
func (r *Replicator) Close() {
	for _, f := range r.followers {
		f.RestartProbing()
	}
}
