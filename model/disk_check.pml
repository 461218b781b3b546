/*
 * One node's evidence of a rollback, shared between its replicas (internal/partition/rejoin/disk_check.go).
 *
 * Partitions A and B have the same three voters. The intact one has missed a commit of B, the disk of
 * the second is rolled back, and that of the third is empty. Only A has evidence of the rollback.
 * check.sh verifies that no two replicas of B end their recoveries, which would lose the commit.
 * With PUT_BACK, the second disk is the original, and A has recovered on another disk meanwhile. B must
 * then serve. The intact voter may start at any time, and the second node may lose power at any time.
 *
 * recovery.pml covers the rounds of one recovery. The timeouts are not modeled: a node that does not answer
 * within them is unreachable. Macros named BUG_* plant one bug each.
 */

#include "properties.pml"
#define DURABILITY 1
#define NO_FALSE_MARK 2

#ifdef PUT_BACK
#define has_same_count false
#else
#define has_same_count true
#endif

#ifdef BUG_ANY_EVIDENCE_PROVES_ROLLBACK
#define proves_rollback true
#else
#define proves_rollback has_same_count
#endif

/* The values of the empty replica's last reply from the second node. */
#define NO_REPLY 0
#define RECOVERING 1
#define CHECKED 2
#define MARKED 3

bit is_intact_running, is_intact_joined, is_empty_joined;
byte reply;
/* The second node's log, in memory and on its disk. */
bit is_a_marked, is_b_marked, is_a_mark_durable, is_b_mark_durable;
/* The second node's memory. */
bit is_a_answered, is_b_answered, is_marking, has_b_count, is_b_joined;

#ifdef BUG_OWN_CHECK_NOT_AWAITED
#define is_disk_checked true
#else
#define is_disk_checked ((is_a_answered || is_a_marked) && !is_marking)
#endif

#ifdef BUG_VOTER_CHECK_NOT_AWAITED
#define accepts_reply (reply == RECOVERING || reply == CHECKED)
#else
#define accepts_reply (reply == CHECKED)
#endif

active proctype cluster() {
end:
	do
	:: is_intact_running = 1
	/* The intact voter's recovery does not wait for any check. */
	:: d_step { is_intact_running && !is_b_marked -> is_intact_joined = 1 }
	:: d_step {
		is_intact_running && !is_a_answered ->
		is_a_answered = 1;
		if
		:: !is_a_marked && proves_rollback ->
			is_marking = 1;
#ifdef BUG_EVIDENCE_MARKED_FIRST
			is_a_marked = 1
#endif
		:: else -> is_a_marked = 1
		fi
	}
	:: d_step { is_marking && !is_b_joined -> is_b_marked = 1 }
	:: d_step { is_marking && (is_b_mark_durable || is_b_joined) -> is_marking = 0; is_a_marked = 1 }
	:: d_step { is_a_marked -> is_a_mark_durable = 1 }
	:: d_step { is_b_marked -> is_b_mark_durable = 1 }
	:: d_step { is_intact_running -> is_b_answered = 1 }
	:: d_step { is_b_answered && is_disk_checked && !is_b_marked -> has_b_count = 1 }
	:: d_step { has_b_count && !is_b_marked -> is_b_joined = 1 }
	:: d_step { reply = (is_b_marked -> MARKED : (has_b_count -> CHECKED : RECOVERING)) }
	:: d_step { is_intact_running && accepts_reply -> is_empty_joined = 1 }
	:: d_step {
		is_a_marked = is_a_mark_durable; is_b_marked = is_b_mark_durable;
		is_a_answered = 0; is_b_answered = 0; is_marking = 0; has_b_count = 0; is_b_joined = 0
	}
#ifdef PUT_BACK
	:: check(NO_FALSE_MARK, !is_b_marked)
#else
	:: check(DURABILITY, is_intact_joined + is_b_joined + is_empty_joined < 2)
#endif
	od
}
