// Package metrics counts a node's events. Counters are safe for concurrent use.
package metrics

import "sync/atomic"

// Event names a counter.
type Event int

// The counted events. eventNames holds their exported names.
const (
	Commits Event = iota
	Prepares
	CommitLatencyMicroseconds
	ReadOnlyCommits
	Reads
	SnapshotReads
	AbortsConflict
	AbortsTimeout
	AbortsRollback
	AbortsSettled
	AbortsContextLost
	AbortsCondition
	LockWaits
	LockWaitMicroseconds
	BusyKeyRefusals
	RequestsLate
	SlowTransactions
	// The phases of all transactions, and then those of the slow ones, are in the order of package txn.
	PhaseIdleMicroseconds
	PhaseAdmissionMicroseconds
	PhaseQueueMicroseconds
	PhaseLockWaitMicroseconds
	PhaseExecutionMicroseconds
	PhaseReplicationMicroseconds
	SlowPhaseIdleMicroseconds
	SlowPhaseAdmissionMicroseconds
	SlowPhaseQueueMicroseconds
	SlowPhaseLockWaitMicroseconds
	SlowPhaseExecutionMicroseconds
	SlowPhaseReplicationMicroseconds
	SaturatedMicroseconds
	LockEscalations
	EarlyReleases
	DuplicateCommits
	ContextsLost
	ContextsRebuilt
	ContextsHandedOff
	Resolutions
	ResolvedCommits
	ResolvedAborts
	Spills
	Promotions
	OutcomePurges
	OutcomesKept
	UndoTrims
	// FeedLagMicroseconds sums, over FeedPages, how far the end of each is behind the highest clock of its response.
	FeedPages
	FeedLagMicroseconds
	RequestsShed
	Redirects
	PeerMessagesDropped
	SwitchesStarted
	SwitchesAbandoned
	SwitchesSealed
	SwitchesTimedOut
	SwitchCatchUpMicroseconds
	SwitchCopyMicroseconds
	SwitchDrainMicroseconds
	SwitchTransferMicroseconds
	HandoffBytes
	TakeoversPlanned
	TakeoversUnplanned
	Campaigns
	Recoveries
	// ReceiptRecoveries counts the Recoveries in which a stop receipt has replaced a reply.
	ReceiptRecoveries
	DiskRollbacksDetected
	VotesWithheld
	SnapshotsSent
	SnapshotsInstalled
	VotersDemoted
	LearnersPromoted
	ReplicasRemoved
	Splits
	LogEntries
	LogWrites
	SyncLatencyMicroseconds
	Checkpoints
	RetainedLogWrittenBytes
	RetainedLogReadBytes
	RetainedLogDiscardedBytes
	eventCount
)

var eventNames = [eventCount]string{
	Commits:                          "commits",
	Prepares:                         "prepares",
	CommitLatencyMicroseconds:        "commit_latency_microseconds",
	ReadOnlyCommits:                  "read_only_commits",
	Reads:                            "reads",
	SnapshotReads:                    "snapshot_reads",
	AbortsConflict:                   "aborts_conflict",
	AbortsTimeout:                    "aborts_timeout",
	AbortsRollback:                   "aborts_rollback",
	AbortsSettled:                    "aborts_settled",
	AbortsContextLost:                "aborts_context_lost",
	AbortsCondition:                  "aborts_condition",
	LockWaits:                        "lock_waits",
	LockWaitMicroseconds:             "lock_wait_microseconds",
	BusyKeyRefusals:                  "busy_key_refusals",
	RequestsLate:                     "requests_late",
	SlowTransactions:                 "slow_transactions",
	PhaseIdleMicroseconds:            "phase_idle_microseconds",
	PhaseAdmissionMicroseconds:       "phase_admission_microseconds",
	PhaseQueueMicroseconds:           "phase_queue_microseconds",
	PhaseLockWaitMicroseconds:        "phase_lock_wait_microseconds",
	PhaseExecutionMicroseconds:       "phase_execution_microseconds",
	PhaseReplicationMicroseconds:     "phase_replication_microseconds",
	SlowPhaseIdleMicroseconds:        "slow_phase_idle_microseconds",
	SlowPhaseAdmissionMicroseconds:   "slow_phase_admission_microseconds",
	SlowPhaseQueueMicroseconds:       "slow_phase_queue_microseconds",
	SlowPhaseLockWaitMicroseconds:    "slow_phase_lock_wait_microseconds",
	SlowPhaseExecutionMicroseconds:   "slow_phase_execution_microseconds",
	SlowPhaseReplicationMicroseconds: "slow_phase_replication_microseconds",
	SaturatedMicroseconds:            "saturated_microseconds",
	EarlyReleases:                    "early_lock_releases",
	LockEscalations:                  "lock_escalations",
	DuplicateCommits:                 "duplicate_commits",
	ContextsLost:                     "contexts_lost",
	ContextsRebuilt:                  "contexts_rebuilt",
	ContextsHandedOff:                "contexts_handed_off",
	Resolutions:                      "resolutions",
	ResolvedCommits:                  "resolved_commits",
	ResolvedAborts:                   "resolved_aborts",
	Spills:                           "spills",
	Promotions:                       "promotions",
	OutcomePurges:                    "outcome_purges",
	OutcomesKept:                     "outcomes_kept",
	UndoTrims:                        "undo_trims",
	FeedPages:                        "feed_pages",
	FeedLagMicroseconds:              "feed_lag_microseconds",
	RequestsShed:                     "requests_shed",
	Redirects:                        "redirects",
	PeerMessagesDropped:              "peer_messages_dropped",
	SwitchesStarted:                  "switches_started",
	SwitchesAbandoned:                "switches_abandoned",
	SwitchesSealed:                   "switches_sealed",
	SwitchesTimedOut:                 "switches_timed_out",
	SwitchCatchUpMicroseconds:        "switch_catch_up_microseconds",
	SwitchCopyMicroseconds:           "switch_copy_microseconds",
	SwitchDrainMicroseconds:          "switch_drain_microseconds",
	SwitchTransferMicroseconds:       "switch_transfer_microseconds",
	HandoffBytes:                     "handoff_bytes",
	TakeoversPlanned:                 "takeovers_planned",
	TakeoversUnplanned:               "takeovers_unplanned",
	Campaigns:                        "campaigns",
	ReceiptRecoveries:                "receipt_recoveries",
	Recoveries:                       "recoveries",
	DiskRollbacksDetected:            "disk_rollbacks_detected",
	VotesWithheld:                    "votes_withheld",
	SnapshotsSent:                    "snapshots_sent",
	SnapshotsInstalled:               "snapshots_installed",
	VotersDemoted:                    "voters_demoted",
	LearnersPromoted:                 "learners_promoted",
	ReplicasRemoved:                  "replicas_removed",
	Splits:                           "splits",
	LogEntries:                       "log_entries",
	LogWrites:                        "log_writes",
	SyncLatencyMicroseconds:          "sync_latency_microseconds",
	Checkpoints:                      "checkpoints",
	RetainedLogWrittenBytes:          "retained_log_written_bytes",
	RetainedLogReadBytes:             "retained_log_read_bytes",
	RetainedLogDiscardedBytes:        "retained_log_discarded_bytes",
}

// Counters holds one count per event. The zero value is ready for use.
type Counters struct {
	counts                                 [eventCount]atomic.Uint64
	commitLatencyCounts, syncLatencyCounts latencyCounts
}

// Increment counts one occurrence of event.
func (c *Counters) Increment(event Event) { c.counts[event].Add(1) }

// Add adds amount to the count of event.
func (c *Counters) Add(event Event, amount int64) { c.counts[event].Add(uint64(amount)) }

// Snapshot returns all counts by name.
func (c *Counters) Snapshot() map[string]uint64 {
	counts := make(map[string]uint64, eventCount)
	for event, name := range eventNames {
		counts[name] = c.counts[event].Load()
	}
	for index := range c.commitLatencyCounts {
		counts[GetCommitLatencyName(index)] = c.commitLatencyCounts[index].Load()
		counts[GetSyncLatencyName(index)] = c.syncLatencyCounts[index].Load()
	}
	return counts
}

// GetName returns the key of event in a Snapshot.
func (e Event) GetName() string { return eventNames[e] }

// Get returns the count of event.
func (c *Counters) Get(event Event) uint64 { return c.counts[event].Load() }
