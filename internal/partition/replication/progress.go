package replication

import "time"

// GetMatchIndex returns the last entry that the follower has acknowledged in this term.
func (f *Follower) GetMatchIndex() uint64 { return f.matchIndex }

// GetNextIndex returns the first entry that is yet to be sent.
func (f *Follower) GetNextIndex() uint64 { return f.nextIndex }

// GetAppliedIndex returns the applied index that the follower has last reported.
func (f *Follower) GetAppliedIndex() uint64 { return f.appliedIndex }

// GetResponseCount returns the number of the follower's answers in this term.
func (f *Follower) GetResponseCount() int { return f.responseCount }

// GetQuietTickCount returns the number of ticks since the follower's log last advanced.
func (f *Follower) GetQuietTickCount() int { return f.quietTickCount }

// ResetQuietTickCount restarts that count, before an idle follower is sent entries.
func (f *Follower) ResetQuietTickCount() { f.quietTickCount = 0 }

// GetStalledTickCount returns the number of ticks in which the follower has lacked entries, since its log last advanced.
func (f *Follower) GetStalledTickCount() int { return f.stalledTickCount }

// HasLostData reports whether the follower may lack entries that it has acknowledged.
func (f *Follower) HasLostData() bool { return f.hasLostData }

// IsRecovering reports whether the follower has not answered since RecordRestart.
func (f *Follower) IsRecovering() bool { return f.isRecovering }

// IsApplyOverdue reports whether the follower has acknowledged an append without reporting the
// entries that it could have applied by then.
func (f *Follower) IsApplyOverdue() bool { return f.appliedIndex < f.dueApplyIndex }

// HasApplyBacklog reports whether the follower has yet to apply a catch-up for which a quorum has waited.
func (f *Follower) HasApplyBacklog() bool { return f.hasApplyBacklog }

// GetOverdueTime returns since when IsApplyOverdue has held, if it does.
func (f *Follower) GetOverdueTime() time.Duration { return f.overdueTime }

// GetBulkLimiter returns the limiter of the follower's node.
func (f *Follower) GetBulkLimiter() *BulkLimiter { return &f.window.bulkLimiter }

// NeedsHeartbeat reports whether the answer to a heartbeat is awaited.
func (f *Follower) NeedsHeartbeat() bool { return f.needsHeartbeat }

// RequestHeartbeat includes the follower in all heartbeats until it answers one.
func (f *Follower) RequestHeartbeat() { f.needsHeartbeat = true }

// RecordAnnouncement records that a message to the follower carries replicatedIndex.
func (f *Follower) RecordAnnouncement(replicatedIndex uint64) { f.announcedIndex = replicatedIndex }

// RecordSnapshotTransfer suppresses further offers of a snapshot until RestartProbing.
func (f *Follower) RecordSnapshotTransfer() { f.isAwaitingSnapshot = true }

// RecordRestart records a recovery probe of the follower, which reports appliedIndex.
func (f *Follower) RecordRestart(appliedIndex uint64) {
	f.appliedIndex, f.needsHeartbeat, f.isRecovering = appliedIndex, true, true
}

// RecordReturn requests a heartbeat and a probe for a follower whose node has changed its state. Its
// last report may be from before a wipe, so HasLostData holds until it answers.
func (f *Follower) RecordReturn(now time.Duration) {
	f.needsHeartbeat, f.isProbeDue, f.hasLostData = true, true, true
	f.recordPoll(now)
}

// LimitMatchIndex forgets the acknowledgements above index.
func (f *Follower) LimitMatchIndex(index uint64) { f.matchIndex = min(f.matchIndex, index) }
