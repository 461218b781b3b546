/*
 * The replies that end a recovery while the voters change between three and six, with one old or
 * empty disk at a time. Every log is a prefix of one sequence, which a SEQUENCE_* macro selects.
 * A replica counts the voters of the last change that it knows to be committed. Terms are not
 * modelled, and a recovery reads its replies at once; quorum_counts.pml interleaves them.
 *
 * Macros named BUG_* plant one bug each.
 */
#include "properties.pml"

#define DURABILITY   1 /* no leader lacks a committed entry */
#define AVAILABILITY 2 /* a recovery can omit any one of five voters, also during a demotion, and a fifth whose promotion is pending */

/* RESIZING has five voters, of which a quorum needs three, and two of nodes 0 to 2. */
#define RESIZING (64 + 31)

/* get_voters is the set of voters after the entry at index, with one bit per node. */
#if defined(SEQUENCE_GROW)
#define LAST 4
#define get_voters(index) (index < 1 -> 7 : (index < 3 -> 15 : 31))
#elif defined(SEQUENCE_SHRINK)
#define LAST 4
#define get_voters(index) (index < 1 -> 31 : (index < 3 -> 15 : 7))
#elif defined(SEQUENCE_GROW_AND_SHRINK)
/* Nodes 3 and 4 are added, and nodes 0 and 1 are removed. */
#define LAST 5
#define get_voters(index) (index < 1 -> 7 : (index < 2 -> 15 : (index < 3 -> 31 : (index < 4 -> 30 : 28))))
#elif defined(SEQUENCE_DEMOTE_AND_PROMOTE)
#define LAST 5
#define get_voters(index) (index < 1 -> 31 : (index < 2 -> 15 : (index < 3 -> 7 : (index < 4 -> 15 : 31))))
#elif defined(SEQUENCE_JOINT_GROW)
#define LAST 4
#define get_voters(index) (index < 1 -> 7 : (index < 3 -> RESIZING : 31))
#elif defined(SEQUENCE_JOINT_SHRINK)
#define LAST 4
#define get_voters(index) (index < 1 -> 31 : (index < 3 -> RESIZING : 7))
#elif defined(SEQUENCE_MOVE)
/* Node 5 replaces node 0. With JOINT, a quorum between the two changes needs majorities of the old and of the new voters. */
#define NODE_COUNT 6
#define LAST 3
#define get_voters(index) (index < 1 -> 31 : (index < 3 -> 63 : 62))
#ifndef ALL_FAULTS
/* Nodes 1 to 4 are symmetric, so only two of them lead, and one loses its disk. ALL_FAULTS takes three minutes. */
#define can_lead (n < 3 || n == 5)
#define can_lose_disk (n < 2 || n == 5)
#endif
#endif

#ifndef NODE_COUNT
#define NODE_COUNT 5
#endif
#ifndef can_lead
#define can_lead true
#define can_lose_disk true
#endif

#if defined(BUG_ONE_OF_FOUR_OPTIONAL)
#define MIN_VOTERS_FOR_QUORUM 4
#elif defined(BUG_ALL_VOTERS_ASKED)
#define MIN_VOTERS_FOR_QUORUM 6
#else
#define MIN_VOTERS_FOR_QUORUM 5
#endif

#define NOBODY NODE_COUNT
#define ALL_NODES ((1 << NODE_COUNT) - 1)

byte last[NODE_COUNT];
byte change[NODE_COUNT]; /* the index of the last change that the node knows to be committed */
byte leader = NOBODY;
byte committed;
byte damaged = NOBODY; /* the node whose disk is old or empty, until it has applied its floor */
bit is_recovering;     /* of the damaged node, as are floor and stale_match */
byte floor;
byte stale_match;      /* the acknowledgement that the leader has from before the restart */
byte informed_nodes;   /* those that synced the new recovery count, while stale_match is set */
byte choice;
hidden byte i, nodes, newest_change, newest_last, possible_voters, required_voters, is_sufficient;

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define has_bit(mask, index) (((mask) >> (index)) & 1)
#define count_bits(mask) (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4) + has_bit(mask, 5))
#define is_change(index) (index > 0 && get_voters(index) != get_voters(index - 1))
#define is_running(n) (n != damaged || !is_recovering)
#define is_voter(n) has_bit(get_voters(change[n]), n)
#define accepts_log(voter, candidate) (is_running(voter) && last[candidate] >= last[voter] && (voter != damaged || last[candidate] >= floor))

hidden byte argument, voters, present_voters, is_majority, found_change;

inline test_majority(mask, index) {
	voters = get_voters(index);
	present_voters = voters & (mask);
	is_majority = 2 * count_bits(present_voters) > count_bits(voters);
#ifndef BUG_RESIZE_WITHOUT_JOINT_QUORUM
	is_majority = is_majority && (voters != RESIZING || count_bits(present_voters & 7) >= 2);
#endif
#if defined(JOINT) && defined(BUG_EITHER_MAJORITY_SUFFICES)
	is_majority = is_majority || voters == ALL_NODES && (count_bits(present_voters & 31) >= 3 || count_bits(present_voters & 62) >= 3)
#elif defined(JOINT)
	is_majority = is_majority || voters == ALL_NODES && count_bits(present_voters & 31) >= 3 && count_bits(present_voters & 62) >= 3
#endif
}

/* Sets found_change to the last change at or before index, or to 0. */
inline find_change(index) {
	found_change = index;
	do :: found_change > 0 && !is_change(found_change) -> found_change-- :: else -> break od;
	skip
}

inline discard_stale_match() { stale_match = 0; informed_nodes = 0 }

/* Sets is_sufficient if replies has all possible voters, or all but one that is in no small configuration. Four are small unless five are the newest committed ones. */
inline evaluate_replies(replies) {
	newest_change = change[n]; newest_last = last[n];
#ifndef BUG_ONLY_OWN_CONFIGURATIONS
	for (i : 0 .. NODE_COUNT - 1) {
		if
		:: has_bit(replies, i) -> newest_change = get_max(newest_change, change[i]); newest_last = get_max(newest_last, last[i])
		:: else
		fi
	}
#endif
#ifdef BUG_PENDING_CONFIGURATION_IGNORED
	newest_last = newest_change;
#endif
#ifdef BUG_ONLY_NEWEST_CONFIGURATION
	newest_change = newest_last;
#endif
	required_voters = 0; possible_voters = 0;
	for (i : newest_change .. newest_last) {
		voters = get_voters(i);
		possible_voters = possible_voters | voters;
#ifndef BUG_RESIZE_OMITS_ANY_VOTER
		if :: voters == RESIZING -> required_voters = required_voters | 7 :: else fi;
#endif
#ifdef BUG_PENDING_CHANGE_OMITS_NOBODY
		if :: count_bits(voters) < MIN_VOTERS_FOR_QUORUM -> required_voters = ALL_NODES :: else fi
#else
		present_voters = get_voters(newest_change);
		if :: count_bits(voters) < MIN_VOTERS_FOR_QUORUM - (count_bits(present_voters) >= MIN_VOTERS_FOR_QUORUM) -> required_voters = required_voters | voters :: else fi
#endif
	}
	voters = possible_voters & ~((replies) | 1 << n);
	is_sufficient = count_bits(voters) <= 1 && (voters & required_voters) == 0
}

inline finish_recovery(replies) {
	is_recovering = 0;
	voters = get_voters(newest_change);
	for (i : 0 .. NODE_COUNT - 1) {
		if :: has_bit(replies & voters, i) -> floor = get_max(floor, last[i]) :: else fi
	}
	if :: stale_match == 0 || has_bit(replies, leader) -> discard_stale_match() :: else -> informed_nodes = replies fi
}

inline lose_entries(kept_last, is_change_forgotten) {
	damaged = n; is_recovering = 1;
	if :: leader == n -> leader = NOBODY :: else fi;
	stale_match = (leader != NOBODY && last[n] > kept_last -> get_min(last[n], last[leader]) : 0);
	last[n] = kept_last;
	/* A log that has a change also has the commit of the preceding one. */
	find_change(kept_last);
	if :: is_change_forgotten && found_change > 0 -> nodes = found_change - 1; find_change(nodes) :: else fi;
	change[n] = get_min(change[n], found_change)
}

/* An informed node that acknowledges an entry above the floor does so with the new count. */
inline commit_entry(index) {
	nodes = 0;
	for (i : 0 .. NODE_COUNT - 1) { nodes = nodes | (last[i] >= index) << i }
	is_majority = 0;
	if
	:: stale_match >= index ->
#ifdef BUG_INTERSECTION_ALONE
		test_majority(nodes | 1 << damaged, change[n])
#else
		argument = (index > floor -> nodes & ~informed_nodes : nodes) | 1 << damaged;
		test_majority(argument, change[n])
#endif
	:: else
	fi;
	if
	:: !is_majority -> test_majority(nodes, change[n]); if :: is_majority && index > floor && stale_match >= index -> discard_stale_match() :: else fi
	:: else
	fi;
	if :: is_majority -> committed = get_max(committed, index); find_change(index); change[n] = found_change :: else fi;
	if :: !is_voter(n) -> leader = NOBODY; discard_stale_match() :: else fi
}

inline check_availability() {
	for (nodes : 0 .. NODE_COUNT - 1) {
		evaluate_replies(ALL_NODES & ~(1 << n | 1 << nodes));
		/* The voters of the first and of the last possible configuration. */
		voters = get_voters(newest_change); present_voters = get_voters(newest_last);
		check(AVAILABILITY, is_sufficient || count_bits(voters) < 5 || count_bits(present_voters) < 4 || required_voters != 0 && (possible_voters & 64));
		check(AVAILABILITY, is_sufficient || newest_last != newest_change + 1 || (voters | present_voters) != 31 || (voters ^ present_voters) != 1 << nodes)
	}
	skip
}

#define try_replies(mask) :: d_step { damaged == n && is_recovering -> \
	choice = ((mask) << (n + 1) | (mask) >> (NODE_COUNT - 1 - n)) & ALL_NODES; evaluate_replies(choice); \
	if :: is_sufficient -> finish_recovery(choice) :: else fi; choice = 0 }
#define try_index(index) \
	:: d_step { can_lose_disk && damaged == NOBODY && index <= last[n] -> lose_entries(index, false) } \
	:: d_step { can_lose_disk && damaged == NOBODY && index <= last[n] -> lose_entries(index, true) } \
	:: d_step { leader == n && index > change[n] && index <= last[n] -> commit_entry(index) }

proctype node(byte n) {
end:
	do
	try_index(0) try_index(1) try_index(2) try_index(3) try_index(4) try_index(5)
	/* Every nonempty subset of four other nodes. */
	try_replies(1) try_replies(2) try_replies(3) try_replies(4) try_replies(5)
	try_replies(6) try_replies(7) try_replies(8) try_replies(9) try_replies(10)
	try_replies(11) try_replies(12) try_replies(13) try_replies(14) try_replies(15)
#if NODE_COUNT == 6
	try_replies(23) try_replies(27) try_replies(29) try_replies(30) try_replies(31)
	/* Before the promotion and after the removal, three replies can suffice. */
	try_replies(19) try_replies(21) try_replies(22) try_replies(25) try_replies(26) try_replies(28)
#endif
	:: d_step { damaged == n && is_recovering -> check_availability() }
	:: d_step { damaged == n && !is_recovering && last[n] >= floor && committed >= floor && stale_match == 0 -> damaged = NOBODY; floor = 0 }
	:: d_step { leader == n && !is_recovering -> discard_stale_match() }
	:: d_step {
		can_lead && is_voter(n) && accepts_log(n, n) ->
		nodes = 0;
		for (i : 0 .. NODE_COUNT - 1) { nodes = nodes | accepts_log(i, n) << i }
		test_majority(nodes, change[n]);
		if :: is_majority -> check(DURABILITY, last[n] >= committed); leader = n; discard_stale_match() :: else fi
	}
	/* The leader proposes a change only after it has applied the preceding one. */
	:: d_step {
		leader == n && last[n] < LAST ->
		find_change(last[n]);
		if :: !is_change(last[n] + 1) || found_change == change[n] -> last[n]++ :: else fi
	}
	/* A follower catches up by one entry at a time. Entries beyond the leader's log are overwritten. */
	:: d_step {
		leader != NOBODY && leader != n && is_running(n) ->
		last[n] = get_min(last[n] + 1, last[leader]);
		argument = get_min(last[n], change[leader]);
		find_change(argument);
		change[n] = get_max(change[n], found_change)
	}
	od
}

init {
	atomic { for (choice : 0 .. NODE_COUNT - 1) { run node(choice) }; choice = 0 }
}
