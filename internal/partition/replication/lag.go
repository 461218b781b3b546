package replication

import "github.com/handoffdb/handoffdb/internal/partition/raftlog"

// IsFarBehind reports whether the follower lacks over MaxFollowerLagBytes of log, or entries that
// are no longer in memory. It also holds until the follower's first acknowledgement.
func (f *Follower) IsFarBehind(log *raftlog.Log) bool {
	return f.matchIndex < max(log.GetBaseIndex(), 1) || log.GetBytesAfter(f.matchIndex) > MaxFollowerLagBytes
}

// HasCaughtUp reports whether the follower keeps up with log.
func (f *Follower) HasCaughtUp(log *raftlog.Log) bool {
	return !f.IsFarBehind(log) && f.quietTickCount <= 1 || f.matchIndex == log.GetLastIndex()
}
