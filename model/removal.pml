/*
 * The deletion of a replica that has missed splits. Its state has old rows of RANGE_COUNT ranges:
 * that of its own partition, 0, and those that were split off. Its partition has moved away, and
 * may move back. The members of each range can lose all their disks, and an operator then
 * recovers the range. check.sh verifies:
 *
 * LAST_COPY   A range is recovered empty only if it had rows in the round of queries that
 *             preceded the deletion, or in the survey of the recovery that used the replica.
 * NO_ROLLBACK The old rows never replace those of a member.
 * RELEASE     Without further faults, the old state is deleted or replaced by a snapshot.
 *
 * A reply may be delayed for any time. Macros named BUG_* plant one bug each.
 */

#define RANGE_COUNT 3
#define ALL_RANGES ((1 << RANGE_COUNT) - 1)
#define ROUND_COUNT 2

/* Each of these is a set of ranges. */
byte has_rows = ALL_RANGES;
byte confirmed;
byte replies[ROUND_COUNT];
byte planned;
/* A history variable: the ranges that have had no rows since the round or the survey began. */
byte known_lost;

byte round;
bit has_old_state = 1, is_learner;

#ifdef BUG_ONLY_OWN_RANGE_ASKED
#define may_delete (confirmed & 1)
#else
#define may_delete (confirmed == ALL_RANGES)
#endif

#ifdef BUG_SNAPSHOT_NOT_DELAYED
#define may_accept_snapshot true
#else
#define may_accept_snapshot ((confirmed | 1) == ALL_RANGES)
#endif

#ifdef BUG_EMPTY_MEMBER_REPLIES
#define can_reply(range) true
#else
#define can_reply(range) (has_rows & range)
#endif

#ifdef BUG_NONCE_IGNORED
#define current_replies (replies[0] | replies[1])
#else
#define current_replies replies[round]
#endif

#ifdef BUG_PREMISE_NOT_CHECKED
#define is_premise_true true
#else
#define is_premise_true (!(planned & has_rows))
#endif

#define needs_reply(range) (has_old_state && can_reply(range) && !(replies[round] & range))
#define has_new_reply(range) (has_old_state && (current_replies & ~confirmed & range))

active proctype cluster() {
	do
	/* The protocol and the operator. */
	:: atomic {
		if
		:: needs_reply(1) -> replies[round] = replies[round] | 1
		:: needs_reply(2) -> replies[round] = replies[round] | 2
		:: needs_reply(4) -> replies[round] = replies[round] | 4
		:: has_new_reply(1) -> confirmed = confirmed | 1
		:: has_new_reply(2) -> confirmed = confirmed | 2
		:: has_new_reply(4) -> confirmed = confirmed | 4
		:: has_old_state && (!is_learner && may_delete || is_learner && (has_rows & 1) && may_accept_snapshot) ->
			assert(!known_lost); /* LAST_COPY */
			has_old_state = 0
		:: has_old_state && !planned && has_rows != ALL_RANGES -> planned = ALL_RANGES & ~has_rows
		:: has_old_state && planned && !is_premise_true -> planned = 0
		:: has_old_state && planned && is_premise_true ->
			assert(!(planned & has_rows)); /* NO_ROLLBACK */
#ifdef BUG_ONE_RANGE_PER_REQUEST
			has_rows = has_rows | (planned & -planned);
#else
			has_rows = has_rows | planned;
#endif
			assert(!(planned & ~has_rows)); /* LAST_COPY */
			has_old_state = 0
		:: else -> assert(!has_old_state); break /* RELEASE */
		fi
	}
	/* Timeouts, moves and faults. */
	:: d_step {
		round + 1 < ROUND_COUNT -> round++; known_lost = ALL_RANGES & ~has_rows;
#ifndef BUG_REPLIES_NEVER_EXPIRE
		confirmed = 0
#endif
	}
	:: d_step { has_rows & 1 -> is_learner = !is_learner }
	/* A range loses its disks, or gets them back. */
	:: d_step { has_rows = has_rows ^ 1; known_lost = known_lost & ~has_rows }
	:: d_step { has_rows = has_rows ^ 2; known_lost = known_lost & ~has_rows }
	:: d_step { has_rows = has_rows ^ 4; known_lost = known_lost & ~has_rows }
	od
}
