/*
 * The copies of an acknowledged entry among five replicas, whose absent voters are demoted down to two.
 *
 * Nodes 4, 3 and 2 are demoted in that order, and nodes 4 and 3 are promoted again. Every log is a prefix of that
 * sequence, which has clients' entries between the changes. A leader counts the voters of the last change that is
 * applied. Its response may reveal any applied entry, as that to a resent commit does, so it waits until three
 * replicas have acknowledged the applied index. quorum_changes.pml has the lost disks.
 *
 * Once, after the second demotion, nodes 2 and 3 may die while node 4 restarts. That one recovers only when no voter is dead.
 *
 * Macros named BUG_* plant one bug each. Those that violate AVAILABILITY are the rejected designs.
 */
#include "properties.pml"

#define COPIES       1 /* a response reveals only entries that three replicas have */
#define AVAILABILITY 2 /* the leader responds after the two deaths */

#define NODE_COUNT 5
#define NOBODY 5
#define MIN_COPY_COUNT 3
#define DEAD_NODES 12

/* get_voters is the set of voters after the entry at index, with one bit per node. */
#ifdef BUG_FOUR_VOTERS_KEPT
#define LAST 3
#define get_voters(index) (index < 1 -> 31 : 15)
#else
#define LAST 8
#define get_voters(index) (index < 1 -> 31 : (index < 2 -> 15 : (index < 4 -> 7 : (index < 6 -> 3 : (index < 8 -> 19 : 27)))))
#endif
#define is_change(index) (get_voters(index) != get_voters(index - 1))

#define has_bit(mask, index) (((mask) >> (index)) & 1)
#define count_bits(mask) (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define list_longer_logs(index) ((last[0] >= index) | (last[1] >= index) << 1 | (last[2] >= index) << 2 | (last[3] >= index) << 3 | (last[4] >= index) << 4)

byte last[NODE_COUNT];
byte leader = NOBODY;
byte applied;       /* the highest committed index, which a new leader applies before it responds */
byte first_index;   /* the end of the leader's log at its election */
byte matched_nodes; /* those that have answered this leader */
bit has_deaths, is_recovering, has_responded;

#define voters get_voters(applied)
#define list_holders(index) (list_longer_logs(index) & matched_nodes)
#define is_majority(mask) (2 * count_bits(voters & (mask)) > count_bits(voters))
#define running_nodes (31 - DEAD_NODES * has_deaths - 16 * is_recovering)

#ifdef BUG_COMMIT_WAITS_FOR_COPIES
#define can_commit(mask) (is_majority(mask) && count_bits(mask) >= MIN_COPY_COUNT)
#else
#define can_commit(mask) is_majority(mask)
#endif

#if defined(BUG_QUORUM_SUFFICES)
#define is_exempt true
#elif defined(BUG_FOUR_VOTERS_SUFFICE)
#define is_exempt (count_bits(voters) >= 4)
#elif defined(BUG_ONLY_OWN_TERM_HELD)
#define is_exempt (applied <= first_index)
#else
#define is_exempt false
#endif

proctype node(byte n) {
end:
	do
	:: d_step {
		!has_deaths && has_bit(voters, n) && last[n] >= applied && is_majority(~list_longer_logs(last[n] + 1)) ->
		leader = n; first_index = last[n]; matched_nodes = 1 << n
	}
	/* The leader proposes a change only after it has applied all earlier entries, and only to running voters. */
	:: d_step {
		leader == n && last[n] < LAST && (!is_change(last[n] + 1) || applied == last[n] && (get_voters(last[n] + 1) & ~running_nodes) == 0) ->
		last[n]++
	}
	/* A follower catches up by one entry at a time. Entries beyond the leader's log are overwritten. */
	:: d_step {
		leader != NOBODY && has_bit(running_nodes, n) && (last[n] != last[leader] || !has_bit(matched_nodes, n)) ->
		last[n] = get_min(last[n] + 1, last[leader]); matched_nodes = matched_nodes | 1 << n
	}
	:: d_step {
		leader == n && applied < last[n] && can_commit(list_holders(applied + 1)) ->
		applied++; has_responded = 0;
		if :: !has_bit(voters, n) -> leader = NOBODY; first_index = 0; matched_nodes = 0 :: else fi
	}
	:: d_step {
		leader == n && !has_responded && (is_exempt || count_bits(list_holders(applied)) >= MIN_COPY_COUNT) ->
		check(COPIES, count_bits(list_longer_logs(applied)) >= MIN_COPY_COUNT); has_responded = 1
	}
	od
}

init {
	atomic { run node(0); run node(1); run node(2); run node(3); run node(4) }
end:
	do
	:: d_step { !has_deaths && leader < 2 && applied >= 2 && applied <= 3 -> has_deaths = 1; is_recovering = 1; has_responded = 0 }
	:: d_step { is_recovering && (voters & DEAD_NODES) == 0 -> is_recovering = 0 }
	:: timeout -> check(AVAILABILITY, has_responded && applied == last[leader]); break
	od
}
