/*
 * Planned handoff, failover, cross-partition commit and resolution, for two
 * partitions and two transactions. check.sh verifies it.
 *
 * Partition p holds one integer key. Transaction t has home partition t.
 *
 * Log: a partition is its applied state, its leader's memory and the leader's
 * uncommitted tail. A takeover drops the tail; keeping a prefix of it is the
 * same as applying that prefix first. Takeovers are not bounded in number.
 *
 * Network: a request that was sent stays deliverable forever, so it may be
 * lost, delayed, reordered or duplicated. A request that must wait, for a lock
 * or for a switch, is not deliverable yet. Receiving a response is a separate
 * step that may never happen, so a client may vanish at any point.
 *
 * Macros named BUG_* plant one bug each.
 */

#include "properties.pml"
#include "workloads.pml"

/* Properties. */
#define ATOMICITY       1  /* all participants end the same way */
#define AGREEMENT       2  /* client results and status answers match the logs */
#define NO_LOST_UPDATE  4  /* a key counts every committed increment */
#define SERIALIZABILITY 8  /* the reads fit a serial order: no write skew */
#define EXACTLY_ONCE    16 /* a partition applies a transaction at most once */
#define CONTEXT_KEPT    32 /* a planned switch alone loses no context */
#define RESOLUTION      64 /* nothing stays prepared, even without a client */

/* Every mtype variable starts as NONE. */
#define NONE 0
mtype = {
	/* Records and outcomes. */
	PREPARED, COMMITTED, ABORTED,
	/*
	 * Contexts. Epochs are unique, so it only matters whether the client holds
	 * the context's epoch (OPEN) or not (UNACKNOWLEDGED). PROPOSED has an entry
	 * in the tail, and its requests wait for that entry.
	 */
	UNACKNOWLEDGED, OPEN, PROPOSED,
	/* Lock modes. */
	SHARED, INCREMENT, EXCLUSIVE,
	/* Log entries. */
	PREPARE, COMMIT, FINISH_COMMITTED, FINISH_ABORTED, HANDOFF_CHUNK, HANDOFF_SEAL
};

/* A transaction on one partition. */
typedef Participant {
	/* Replicated. */
	mtype record;
	mtype record_lock;
	mtype handoff_context;
	mtype handoff_lock;
	/* In the leader's memory. */
	mtype context;
	mtype lock;
	/* In the client's memory. */
	bool has_read;
	byte read_value;
	bool has_answered_prepared;
	/* Used only to state properties. */
	bool is_applied;
	bool expects_context
};

typedef Partition {
	/* Replicated. */
	byte value;
	bool is_sealed;
	/* In the leader's memory. */
	bool is_parked
};

Participant participants[4];
Partition partitions[2];
/* Entry kind, transaction, context and lock. */
chan tail[2] = [5] of { mtype, bit, mtype, mtype };
/* The outcome that a client was told, by its participants or by a status query. */
mtype reported_outcome[2];

hidden byte loop_index, entry_kind, entry_transaction, entry_context, entry_lock;

#define participant(t, p) participants[2 * (t) + (p)]
#define is_final(record) (record == COMMITTED || record == ABORTED)
#define has_context(t, p) (participant(t, p).context == UNACKNOWLEDGED || participant(t, p).context == OPEN)
#define has_sent_commit(t) \
	((!reads(t, 0) || participant(t, 0).has_read) && (!reads(t, 1) || participant(t, 1).has_read))
#define can_lock(t, p, mode) \
	(participant(1 - (t), p).lock == NONE || (participant(1 - (t), p).lock == mode && mode != EXCLUSIVE))
#define get_commit_lock(t, p) (access(t, p) == UPDATE -> EXCLUSIVE : (access(t, p) == ADD -> INCREMENT : SHARED))

#ifdef BUG_SERVING_AFTER_SEAL
#define is_serving(p) true
#else
#define is_serving(p) (!partitions[p].is_parked)
#endif
#define can_execute(t, p) (access(t, p) != ABSENT && is_serving(p) && participant(t, p).context != PROPOSED)

#ifdef BUG_DUPLICATE_PREPARE
#define has_no_record(t, p) (participant(t, p).record == NONE || participant(t, p).record == COMMITTED)
#else
#define has_no_record(t, p) (participant(t, p).record == NONE)
#endif

/* A Commit to a partition without statements has epoch 0 and needs no context. */
#ifdef BUG_EPOCH_IGNORED
#define matches_epoch(t, p) (!reads(t, p) || has_context(t, p))
#else
#define matches_epoch(t, p) (!reads(t, p) || participant(t, p).context == OPEN)
#endif

/* ---- The log ---- */

inline propose_entry(kind, t, p) {
	participant(t, p).context = PROPOSED;
	participant(t, p).expects_context = false;
	tail[p] ! kind, t, NONE, participant(t, p).lock
}

/* An abort releases its locks at once, and a commit when its writes are applied. */
inline propose_finish(outcome, t, p) {
	participant(t, p).lock = (outcome == COMMITTED -> participant(t, p).lock : NONE);
	propose_entry((outcome == COMMITTED -> FINISH_COMMITTED : FINISH_ABORTED), t, p)
}

inline apply_outcome(outcome, t, p) {
	if
	:: outcome == COMMITTED ->
		check(EXACTLY_ONCE, !participant(t, p).is_applied);
		participant(t, p).is_applied = true;
		if
		:: access(t, p) == UPDATE -> partitions[p].value = participant(t, p).read_value + 1
		:: access(t, p) == ADD -> partitions[p].value++
		:: else
		fi
	:: else
	fi;
	participant(t, p).record = outcome;
	participant(t, p).record_lock = NONE;
	participant(t, p).context = NONE;
	participant(t, p).lock = NONE
}

/* The leader has evaluated the request, so applying an entry checks nothing. */
inline apply_entry(p) {
	tail[p] ? entry_kind, entry_transaction, entry_context, entry_lock;
	if
	:: entry_kind == PREPARE ->
		participant(entry_transaction, p).record = PREPARED;
		participant(entry_transaction, p).record_lock = entry_lock;
		participant(entry_transaction, p).context = NONE
	:: entry_kind == COMMIT || entry_kind == FINISH_COMMITTED -> apply_outcome(COMMITTED, entry_transaction, p)
	:: entry_kind == FINISH_ABORTED -> apply_outcome(ABORTED, entry_transaction, p)
	:: entry_kind == HANDOFF_CHUNK ->
		participant(entry_transaction, p).handoff_context = entry_context;
		participant(entry_transaction, p).handoff_lock = entry_lock
	:: entry_kind == HANDOFF_SEAL -> partitions[p].is_sealed = true
	fi
}

/* ---- Leader changes ---- */

#ifdef BUG_READ_LOCKS_DROPPED
#define get_handoff_lock(t, p) NONE
#else
#define get_handoff_lock(t, p) participant(t, p).lock
#endif

/* A PROPOSED transaction is left out: its entry precedes the seal. */
inline start_switch(p) {
	partitions[p].is_parked = true;
	for (loop_index : 0 .. 1) {
		if
		:: has_context(loop_index, p) ->
			tail[p] ! HANDOFF_CHUNK, loop_index, participant(loop_index, p).context, get_handoff_lock(loop_index, p)
		:: else
		fi
	}
	tail[p] ! HANDOFF_SEAL, 0, NONE, NONE
}

/* A new leader applies its first entry, which consumes the handoff. */
inline take_over(p) {
	do
	:: len(tail[p]) > 0 -> tail[p] ? _, _, _, _
	:: else -> break
	od;
	for (loop_index : 0 .. 1) {
		participant(loop_index, p).context = (partitions[p].is_sealed -> participant(loop_index, p).handoff_context : NONE);
		participant(loop_index, p).lock = (has_context(loop_index, p) -> participant(loop_index, p).handoff_lock : participant(loop_index, p).record_lock);
#ifndef BUG_HANDOFF_REUSED
		participant(loop_index, p).handoff_context = NONE;
		participant(loop_index, p).handoff_lock = NONE
#endif
	}
#ifndef BUG_HANDOFF_REUSED
	partitions[p].is_sealed = false;
#endif
	partitions[p].is_parked = false
}

/* The target campaigns once it has the seal, so it keeps the whole tail. */
#ifdef BUG_TAKEOVER_BEFORE_SEAL
#define can_finish_switch(p) partitions[p].is_parked
#else
#define can_finish_switch(p) (partitions[p].is_parked && len(tail[p]) == 0)
#endif

proctype change_leaders(bit p) {
end:	do
	:: d_step { !partitions[p].is_parked -> start_switch(p) }
	/* A crash, or a forced election that a replica without the tail wins. */
	:: d_step {
		take_over(p);
		participant(0, p).expects_context = false;
		participant(1, p).expects_context = false
	}
	od
}

/* ---- Clients and their requests ---- */

inline report_outcome(outcome, t) {
	check(AGREEMENT, reported_outcome[t] == NONE || reported_outcome[t] == outcome);
	reported_outcome[t] = outcome
}

proctype handle_requests(bit t; bit p) {
end:	do
	/* Statement: the first copy, a late duplicate or a client-side rebuild. */
	:: d_step {
		can_execute(t, p) && reads(t, p) && has_no_record(t, p) && !has_context(t, p) && can_lock(t, p, SHARED) ->
		participant(t, p).context = UNACKNOWLEDGED;
		participant(t, p).lock = SHARED
	}
	/* Its response. A rebuild continues only if the value is unchanged. */
	:: d_step {
		can_execute(t, p) && participant(t, p).context == UNACKNOWLEDGED &&
		(!participant(t, p).has_read || participant(t, p).read_value == partitions[p].value) ->
		participant(t, p).context = OPEN;
		participant(t, p).has_read = true;
		participant(t, p).read_value = partitions[p].value;
		participant(t, p).expects_context = true
	}
	/* An older waiter or a deadline aborts the context, in memory only. */
	:: d_step {
		can_execute(t, p) && has_context(t, p) ->
		participant(t, p).context = NONE;
		participant(t, p).lock = NONE;
		participant(t, p).expects_context = false
	}
	/* Commit. It locks what it writes; its reads are locked by the context. */
	:: d_step {
		can_execute(t, p) && has_sent_commit(t) && has_no_record(t, p) && matches_epoch(t, p) &&
		(!writes(t, p) || can_lock(t, p, get_commit_lock(t, p))) ->
		participant(t, p).lock = (writes(t, p) -> get_commit_lock(t, p) : participant(t, p).lock);
		propose_entry((is_distributed(t) -> PREPARE : COMMIT), t, p)
	}
	/* A refusal: a settling Status, a failed condition or a Commit after a conflict. */
	:: d_step { can_execute(t, p) && participant(t, p).record == NONE -> propose_finish(ABORTED, t, p) }
	/* The responses to Commit and, from the home, to Status. */
	:: d_step {
		is_serving(p) && participant(t, p).record == PREPARED ->
		participant(t, p).has_answered_prepared = true;
		if
		:: participant(t, 1 - p).has_answered_prepared -> report_outcome(COMMITTED, t)
		:: else
		fi
	}
	:: d_step { is_serving(p) && is_final(participant(t, p).record) -> report_outcome(participant(t, p).record, t) }
#ifdef BUG_STATUS_WITHOUT_FENCE
	:: d_step { can_execute(t, p) && p == t && participant(t, p).record == NONE -> report_outcome(ABORTED, t) }
#endif
	/* Finish from the client. */
	:: d_step {
		can_execute(t, p) && reported_outcome[t] != NONE && participant(t, p).record == PREPARED ->
		propose_finish(reported_outcome[t], t, p)
	}
	od
}

/* ---- What the servers do without any client ---- */

#define home(t) participant(t, t)
#define remote(t) participant(t, 1 - (t))

/* A missing record proves an abort only once a refusal is logged. */
#ifdef BUG_RESOLUTION_WITHOUT_FENCE
#define has_remote_answer(t) true
#else
#define has_remote_answer(t) (remote(t).record != NONE)
#endif

#ifdef BUG_PARTICIPANT_NEVER_ASKS
#define asks_home(t) false
#else
#define asks_home(t) (remote(t).record == PREPARED)
#endif

#define resolution_steps(t) \
	/* A prepared participant sends Status to the home, which refuses. */ \
	:: d_step { can_execute(t, t) && asks_home(t) && home(t).record == NONE -> propose_finish(ABORTED, t, t) } \
	/* A prepared home sends Status to the participant, which refuses. */ \
	:: d_step { \
		can_execute(t, 1 - t) && home(t).record == PREPARED && remote(t).record == NONE -> \
		propose_finish(ABORTED, t, 1 - t) \
	} \
	/* The home logs the outcome. */ \
	:: d_step { \
		can_execute(t, t) && home(t).record == PREPARED && has_remote_answer(t) -> \
		propose_finish((remote(t).record == PREPARED || remote(t).record == COMMITTED -> COMMITTED : ABORTED), t, t) \
	} \
	/* The participant learns it, from Finish or from its next Status. */ \
	:: d_step { \
		can_execute(t, 1 - t) && remote(t).record == PREPARED && is_final(home(t).record) -> \
		propose_finish(home(t).record, t, 1 - t) \
	}

#define log_steps(p) \
	:: d_step { len(tail[p]) > 0 -> apply_entry(p) } \
	:: d_step { can_finish_switch(p) -> take_over(p) }

/*
 * These steps terminate, as each one advances a record or shortens a switch.
 * So if none is executable only when nothing is prepared, the servers alone
 * resolve every transaction once the faults stop.
 */
proctype run_servers() {
end:	do
	log_steps(0)
	log_steps(1)
	resolution_steps(0)
	resolution_steps(1)
	:: else -> check(RESOLUTION, home(0).record != PREPARED && remote(0).record != PREPARED &&
		home(1).record != PREPARED && remote(1).record != PREPARED)
	od
}

/* ---- Invariants ---- */

#define can_commit(t, p) (access(t, p) == ABSENT || participant(t, p).record == PREPARED || participant(t, p).record == COMMITTED)
/* The commit point: every participant has a prepare record. */
#define is_committed(t) (can_commit(t, 0) && can_commit(t, 1))
#define is_atomic(t) (is_committed(t) || (home(t).record != COMMITTED && remote(t).record != COMMITTED))
#define is_report_true(t) (reported_outcome[t] == NONE || (reported_outcome[t] == COMMITTED) == is_committed(t))
#define count_increment(t, p) (writes(t, p) && participant(t, p).record == COMMITTED)
#define has_read_value(t, p, expected) (!reads(t, p) || participant(t, p).read_value == (expected))
#define fits_order(first, second) \
	(has_read_value(first, 0, 0) && has_read_value(second, 0, writes(first, 0)) && \
	 has_read_value(first, 1, 0) && has_read_value(second, 1, writes(first, 1)))
#define keeps_context(t, p) \
	(!participant(t, p).expects_context || (participant(t, p).context == OPEN && participant(t, p).lock == SHARED))

proctype check_invariants() {
end:	do
	:: d_step {
		for (loop_index : 0 .. 1) {
			check(ATOMICITY, is_atomic(loop_index));
			check(AGREEMENT, is_report_true(loop_index));
			check(NO_LOST_UPDATE, partitions[loop_index].value == count_increment(0, loop_index) + count_increment(1, loop_index));
			check(CONTEXT_KEPT, keeps_context(0, loop_index) && keeps_context(1, loop_index))
		}
		check(SERIALIZABILITY, !is_committed(0) || !is_committed(1) || fits_order(0, 1) || fits_order(1, 0))
	}
	od
}

init {
	atomic {
		run handle_requests(0, 0);
		run handle_requests(0, 1);
		run handle_requests(1, 0);
		run handle_requests(1, 1);
		run change_leaders(0);
		run change_leaders(1);
		run run_servers();
		run check_invariants()
	}
}
