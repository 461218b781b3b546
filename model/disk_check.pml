/*
 * One node's evidence of a rollback, shared between its replicas (internal/partition/rejoin/disk_check.go).
 *
 * Partitions A and B have the same three voters. The intact one has missed a commit of B, and the disk of
 * the second is rolled back. That of the third is empty, or with THIRD_OLD rolled back too, or with THIRD_TAIL
 * lacks its last write. Only A has evidence of a rollback. check.sh verifies that no two replicas of B end
 * their recoveries, which would lose the commit, and that B takes no count on a rolled-back disk, which would refute the original.
 * With PUT_BACK, the second disk is the original, and A has recovered on another disk meanwhile. B must
 * then stay unmarked. The intact voter may start at any time, and the other nodes may lose power at any time.
 *
 * recovery.pml covers the rounds of one recovery. The timeouts are not modeled: a node that does not answer
 * within them is unreachable. Macros named BUG_* plant one bug each.
 */

#include "properties.pml"
#define DURABILITY 1
#define NO_FALSE_MARK 2
#define ORIGINAL_IS_INTACT 4

/* The indexes of the nodes. */
#define SECOND 0
#define THIRD 1

#if defined(THIRD_OLD)
#define is_rolled_back(n) true
#define is_empty(n) false
#define has_dropped_tail(n) false
#elif defined(THIRD_TAIL)
#define is_rolled_back(n) (n == SECOND)
#define is_empty(n) false
#define has_dropped_tail(n) (n == THIRD)
#else
#define is_rolled_back(n) (n == SECOND)
#define is_empty(n) (n == THIRD)
#define has_dropped_tail(n) false
#endif

#if defined(PUT_BACK) && !defined(BUG_ANY_EVIDENCE_PROVES_ROLLBACK)
#define proves_rollback false
#else
#define proves_rollback true
#endif

/* The values of a replica's last reply from the other one of the two nodes. */
#define NO_REPLY 0
#define RECOVERING 1
#define CHECKED 2
#define JOINED 3
#define MARKED 4

bit is_intact_running, is_intact_joined;
/* The log, in memory and on the disk. */
bit is_a_marked[2], is_b_marked[2], is_a_mark_durable[2], is_b_mark_durable[2];
/* The memory. */
bit is_a_answered[2], is_marking[2], has_b_count[2], is_b_joined[2];
byte reply[2];

#define has_lost_data(n) (is_empty(n) || is_b_marked[n])
#define lacks_write(n) (has_lost_data(n) || has_dropped_tail(n))
/* api.FindLostVoters. */
#define is_blocked(n) (reply[n] == MARKED && lacks_write(n) || has_lost_data(n) && has_dropped_tail((1 - n)))

#if defined(BUG_OWN_CHECK_NOT_AWAITED)
#define needs_own_check(n) false
#elif defined(BUG_OWN_CHECK_ONLY_BESIDE_MARK)
#define needs_own_check(n) (reply[n] == MARKED)
#else
#define needs_own_check(n) (reply[n] != JOINED)
#endif
#define is_disk_checked(n) (!needs_own_check(n) || (is_a_answered[n] || is_a_marked[n]) && !is_marking[n])

#if defined(BUG_VOTER_CHECK_NOT_AWAITED)
#define needs_voter_check(n) false
#elif defined(BUG_DROPPED_TAIL_AWAITS_NO_VOTER)
#define needs_voter_check(n) has_lost_data(n)
#else
#define needs_voter_check(n) lacks_write(n)
#endif
#define accepts_reply(n) (reply[n] != NO_REPLY && !is_blocked(n) && (reply[n] != RECOVERING || !needs_voter_check(n)))

active [2] proctype node() {
end:
	do
	:: d_step {
		is_intact_running && !is_a_answered[_pid] ->
		is_a_answered[_pid] = 1;
		if
		:: !is_rolled_back(_pid)
		:: is_rolled_back(_pid) && !is_a_marked[_pid] && proves_rollback ->
			is_marking[_pid] = 1;
#ifdef BUG_EVIDENCE_MARKED_FIRST
			is_a_marked[_pid] = 1
#endif
		:: else -> is_a_marked[_pid] = 1
		fi
	}
	:: d_step { is_marking[_pid] && !is_b_joined[_pid] -> is_b_marked[_pid] = 1 }
	:: d_step { is_marking[_pid] && (is_b_mark_durable[_pid] || is_b_joined[_pid]) -> is_marking[_pid] = 0; is_a_marked[_pid] = 1 }
	:: d_step { is_a_marked[_pid] -> is_a_mark_durable[_pid] = 1 }
	:: d_step { is_b_marked[_pid] -> is_b_mark_durable[_pid] = 1 }
	:: d_step {
		!has_b_count[_pid] ->
		reply[_pid] = (has_lost_data((1 - _pid)) -> MARKED : (is_b_joined[1 - _pid] -> JOINED : (has_b_count[1 - _pid] -> CHECKED : RECOVERING)))
	}
	:: d_step { is_intact_running && accepts_reply(_pid) && (has_lost_data(_pid) || is_disk_checked(_pid)) -> has_b_count[_pid] = 1 }
	:: d_step { has_b_count[_pid] && !is_blocked(_pid) -> is_b_joined[_pid] = 1 }
	:: d_step {
		is_a_marked[_pid] = is_a_mark_durable[_pid]; is_b_marked[_pid] = is_b_mark_durable[_pid];
		is_a_answered[_pid] = 0; is_marking[_pid] = 0; has_b_count[_pid] = 0; is_b_joined[_pid] = 0; reply[_pid] = NO_REPLY
	}
	od
}

active proctype cluster() {
end:
	do
	:: is_intact_running = 1
	/* The intact voter's own check finds nothing. */
	:: d_step { is_intact_running && !(has_lost_data(SECOND) && lacks_write(THIRD)) -> is_intact_joined = 1 }
#ifdef PUT_BACK
	:: check(NO_FALSE_MARK, !is_b_marked[SECOND])
#else
	:: check(DURABILITY, is_intact_joined + is_b_joined[SECOND] + is_b_joined[THIRD] < 2)
	:: check(ORIGINAL_IS_INTACT, !has_b_count[SECOND] && !has_b_count[THIRD])
#endif
	od
}
