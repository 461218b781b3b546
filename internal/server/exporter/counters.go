package exporter

import "github.com/prometheus/client_golang/prometheus"

// counterFamily exports event counts of package metrics as one Prometheus counter.
type counterFamily struct {
	descriptor *prometheus.Desc
	// labelValues maps the name of each event to its label values.
	labelValues map[string][]string
}

func newCounter(name, help, event string) counterFamily {
	return counterFamily{newDescriptor(name, help), map[string][]string{event: nil}}
}

// newLabeledCounter takes the event of each value of label.
func newLabeledCounter(name, help, label string, events map[string]string) counterFamily {
	family := counterFamily{newDescriptor(name, help, label), map[string][]string{}}
	for value, event := range events {
		family.labelValues[event] = []string{value}
	}
	return family
}

// newPhaseCounter takes the common prefix of the events of a transaction's phases.
func newPhaseCounter(name, help, eventPrefix string) counterFamily {
	events := map[string]string{}
	for _, phase := range []string{"admission", "queue", "lock_wait", "execution", "idle", "replication"} {
		events[phase] = eventPrefix + phase + microsecondsSuffix
	}
	return newLabeledCounter(name, help, "phase", events)
}

var counterFamilies = []counterFamily{
	newLabeledCounter("commits_total", "Commit requests that succeeded here as leader. A transaction on several partitions prepares on each.", "kind",
		map[string]string{"single_partition": "commits", "prepare": "prepares", "read_only": "read_only_commits"}),
	newLabeledCounter("aborts_total", "Transactions aborted here as leader, once per partition.", "cause", map[string]string{
		"conflict": "aborts_conflict", "timeout": "aborts_timeout", "rollback": "aborts_rollback",
		"settled": "aborts_settled", "context_lost": "aborts_context_lost", "condition": "aborts_condition",
	}),
	newLabeledCounter("reads_total", "Reads outside transactions.", "kind", map[string]string{"latest": "reads", "snapshot": "snapshot_reads"}),
	newCounter("duplicate_commits_total", "Resent commits that were answered from an existing record.", "duplicate_commits"),
	newCounter("lock_waits_total", "Requests that waited for a lock.", "lock_waits"),
	newCounter("feed_pages_total", "Answers to readers of feeds, one per partition.", "feed_pages"),
	newCounter("feed_lag_seconds_total", "How far behind each of those answers left its reader.", "feed_lag_microseconds"),
	newCounter("lock_wait_seconds_total", "Time that requests waited for locks.", "lock_wait_microseconds"),
	newCounter("busy_key_refusals_total", "Transactions aborted because they would have waited too long for a lock.", "busy_key_refusals"),
	newCounter("requests_late_total", "Requests dropped because their deadline had passed.", "requests_late"),
	newCounter("slow_transactions_total", "Transactions that took 100 ms or more, once per partition.", "slow_transactions"),
	newPhaseCounter("transaction_phase_seconds_total", "Time that ended transactions spent in each phase, once per partition.", "phase_"),
	newPhaseCounter("slow_transaction_phase_seconds_total", "The part of that time in transactions that took 100 ms or more.", "slow_phase_"),
	newCounter("admission_saturated_seconds_total", "Time in which an event loop had no free permit, summed over the loops.", "saturated_microseconds"),
	newCounter("early_lock_releases_total", "Committed transactions that passed a lock to the next writer before their outcome was applied.", "early_lock_releases"),
	newCounter("lock_escalations_total", "Times that a transaction's read locks were merged into a range lock.", "lock_escalations"),
	newLabeledCounter("contexts_restored_total", "Contexts of open transactions restored here, by a handoff or by a client's rebuild.", "method",
		map[string]string{"handoff": "contexts_handed_off", "rebuild": "contexts_rebuilt"}),
	newCounter("contexts_lost_total", "Requests whose transaction context was missing.", "contexts_lost"),
	newCounter("resolution_rounds_total", "Attempts to learn the outcome of a prepared transaction without its client.", "resolutions"),
	newLabeledCounter("resolutions_total", "Prepared transactions finished without their client.", "outcome",
		map[string]string{"committed": "resolved_commits", "aborted": "resolved_aborts"}),
	newCounter("spills_total", "Chunks of large write sets moved to provisional storage.", "spills"),
	newLabeledCounter("cleanup_batches_total", "Batches of background cleanup.", "kind",
		map[string]string{"promotion": "promotions", "outcome_purge": "outcome_purges", "undo_trim": "undo_trims"}),
	newCounter("outcomes_kept_total", "Expired outcomes that were kept, because a partition that they name may still ask for them.", "outcomes_kept"),
	newCounter("requests_shed_total", "Requests refused for lack of CPU, memory or disk space.", "requests_shed"),
	newCounter("peer_messages_dropped_total", "Messages of other nodes that found the queue of an event loop full.", "peer_messages_dropped"),
	newCounter("redirects_total", "Requests for a partition that another node leads.", "redirects"),

	newLabeledCounter("switch_events_total", "Steps of planned switches away from this node. One that times out has been sealed.", "event", map[string]string{
		"started": "switches_started", "abandoned": "switches_abandoned", "sealed": "switches_sealed", "timed_out": "switches_timed_out",
	}),
	newLabeledCounter("switch_phase_seconds_total", "Time that planned switches spent in each phase. Clients wait during drain and transfer.", "phase", map[string]string{
		"catch_up": "switch_catch_up_microseconds", "copy": "switch_copy_microseconds",
		"drain": "switch_drain_microseconds", "transfer": "switch_transfer_microseconds",
	}),
	newCounter("handoff_bytes_total", "Transaction contexts written to the log for handoffs.", "handoff_bytes"),
	newLabeledCounter("takeovers_total", "Times that this node became the leader of a partition.", "kind",
		map[string]string{"planned": "takeovers_planned", "unplanned": "takeovers_unplanned"}),
	newCounter("campaigns_total", "Elections started.", "campaigns"),
	newCounter("votes_withheld_total", "Votes refused because the replica's disk may be out of date.", "votes_withheld"),
	newCounter("recoveries_total", "Replicas that completed the check of their disk after a restart.", "recoveries"),
	newCounter("receipt_recoveries_total", "Recoveries in which the receipt of a clean stop replaced the answer of a voter.", "receipt_recoveries"),
	newCounter("disk_rollbacks_detected_total", "Followers that returned with less of the log than they had acknowledged.", "disk_rollbacks_detected"),

	newLabeledCounter("replica_snapshots_total", "Copies of a whole partition, for a replica that is new or far behind.", "direction",
		map[string]string{"sent": "snapshots_sent", "installed": "snapshots_installed"}),
	newLabeledCounter("replica_changes_total", "Changes to the replicas of partitions.", "change",
		map[string]string{"demoted": "voters_demoted", "promoted": "learners_promoted", "removed": "replicas_removed"}),
	newCounter("splits_total", "Splits applied by replicas on this node.", "splits"),
	newCounter("log_entries_total", "Entries appended to the log.", "log_entries"),
	newCounter("log_writes_total", "Batches of records submitted to the log.", "log_writes"),
	newCounter("checkpoints_total", "Flushes of the engine that allowed the log to be truncated.", "checkpoints"),
	newCounter("retained_log_written_bytes_total", "Log entries written to the disk for replicas that lack them.", "retained_log_written_bytes"),
	newCounter("retained_log_read_bytes_total", "Retained log entries read for replicas that catch up.", "retained_log_read_bytes"),
	newCounter("retained_log_discarded_bytes_total", "Retained log entries given up for lack of disk space.", "retained_log_discarded_bytes"),
}
