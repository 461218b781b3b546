/*
 * Recovery with disks that are copies of an earlier time. Nodes 0 and 1 are always voters. Node 2
 * is demoted and promoted, and its disk is never lost. check.sh verifies that each loss for
 * which a running node has evidence stops the partition, and that no intact partition stops.
 *
 * recovery.pml covers the interleavings of one recovery. Here a recovery, a commit and a
 * comparison of histories are each one step, and a log is a sequence of entries.
 *
 * With GOSSIP, a running node without a replica has some descriptor from before the fault in its
 * directory. Voters that restart beside a learner wait until gossip has brought it.
 *
 * One FAULT_* macro selects what happens to the disks. Macros named BUG_* plant one bug each.
 */

#define MAX_LENGTH 5
#define MAX_START_COUNT 3
/* The entries. A history point has the value POINT plus the number of its start. */
#define PAYMENT 1
#define DEMOTION 2
#define PROMOTION 3
#define PAYMENT_AFTER_FAULT 4
#define POINT 5

typedef Disk {
	byte log[MAX_LENGTH];
	byte length;
	bit has_learner;
	bit is_marked;
	bit has_logged_count; /* unset in the records of an earlier build */
	byte logged_count;
	byte engine_count;
	byte known_count; /* of node 0 */
	byte known_length /* of node 0 */
}

/* Elements 3 and 4 are the copies of the disks of nodes 0 and 1. */
Disk disk[5];
bit is_serving = 1, is_third_running = 1, has_copies, has_fault;
byte start_count;
/* The disk of node 2 knew more of node 0 than the restored copy has. */
bit has_evidence;
bit is_upgraded;
/* The log length at the promotion that the directory has as its newest descriptor, or 0. */
byte directory_length;
hidden byte i, n, count, is_asked, source, is_different, has_conflict, point_index;

inline copy_log(from, to) {
	for (i : 0 .. MAX_LENGTH - 1) { disk[to].log[i] = disk[from].log[i] }
	disk[to].length = disk[from].length; disk[to].has_learner = disk[from].has_learner
}

inline copy_disk(from, to) {
	copy_log(from, to);
	disk[to].has_logged_count = disk[from].has_logged_count; disk[to].logged_count = disk[from].logged_count;
	disk[to].engine_count = disk[from].engine_count;
	disk[to].known_count = disk[from].known_count; disk[to].known_length = disk[from].known_length
}

inline wipe_disk(to) {
	for (i : 0 .. MAX_LENGTH - 1) { disk[to].log[i] = 0 }
	disk[to].length = 0; disk[to].known_count = 0; disk[to].known_length = 0; disk[to].is_marked = 1
}

inline commit_entry(entry) {
	disk[0].log[disk[0].length] = entry;
	disk[0].length++;
	disk[0].has_learner = entry == DEMOTION || disk[0].has_learner && entry != PROMOTION;
	copy_log(0, 1);
	disk[1].known_length = disk[0].length
}

#ifdef BUG_MISSING_COUNT_IS_UNKNOWN
#define get_missing_count 255
#elif defined(BUG_MISSING_COUNT_IS_ZERO)
#define get_missing_count 0
#else
#define get_missing_count disk[0].engine_count
#endif

#define get_count (disk[0].has_logged_count -> disk[0].logged_count : get_missing_count)
#define is_refuted_by(peer) (count < disk[peer].known_count || disk[0].length < disk[peer].known_length)

#define newest_disk disk[disk[1].length > disk[0].length]
#define has_newer_directory (directory_length > newest_disk.length)

#ifdef BUG_GOSSIP_NOT_AWAITED
#define is_third_learner newest_disk.has_learner
#else
#define is_third_learner (newest_disk.has_learner && !has_newer_directory)
#endif

#ifdef BUG_MAJORITY_ENDS_RECOVERY
#define needs_third_node false
#elif defined(BUG_LEARNER_NOT_AWAITED)
#define needs_third_node (!is_third_learner)
#else
#define needs_third_node (!is_third_learner || disk[1].is_marked)
#endif

#ifdef BUG_RUNNING_LEARNER_NOT_ASKED
#define asks_third_node needs_third_node
#else
#define asks_third_node is_third_running
#endif

inline recover_voters() {
	count = get_count; is_asked = asks_third_node;
	disk[0].is_marked = disk[0].is_marked || is_refuted_by(1) || is_asked && is_refuted_by(2);
#ifdef FAULT_TWO_OLD
	/* The copies are of one time, so the evidence against node 1 is the same. */
	disk[1].is_marked = disk[0].is_marked;
#endif
	assert(has_fault || !disk[0].is_marked);
	if
	:: disk[0].is_marked && disk[1].is_marked
	:: else ->
#if defined(FAULT_OLD_AND_EMPTY)
		assert(!has_evidence);
#elif defined(FAULT_TWO_OLD)
		assert(!has_evidence || !is_third_running && !has_newer_directory);
#endif
		source = 0;
		for (n : 1 .. 1 + is_asked) { source = (disk[n].length > disk[source].length -> n : source) }
#ifdef FAULT_TWO_OLD
		source = (disk[0].has_learner -> 0 : source);
#endif
		copy_log(source, 0); copy_log(source, 1);
#ifdef FAULT_ONE_OLD
		assert(disk[0].length >= disk[2].length);
#endif
		disk[0].is_marked = 0; disk[1].is_marked = 0; is_serving = 1; has_evidence = 0;
		start_count++;
		disk[0].has_logged_count = 1; disk[0].logged_count = start_count; disk[0].engine_count = start_count;
		for (n : 1 .. 1 + is_asked) { disk[n].known_count = start_count }
#ifndef BUG_NO_HISTORY_POINT
		if :: is_upgraded -> commit_entry(POINT + start_count) :: else fi
#endif
	fi
}

/* Node own compares its history points with the length and the last point of node peer. */
inline compare_history(own, peer) {
	point_index = 0;
	for (i : 1 .. disk[peer].length) { point_index = (disk[peer].log[i - 1] > POINT -> i : point_index) }
	for (i : 1 .. disk[own].length) {
		has_conflict = has_conflict || i == point_index && disk[own].log[i - 1] != disk[peer].log[i - 1] ||
			disk[own].log[i - 1] > POINT && point_index < i && i <= disk[peer].length
	}
}

#define can_commit (is_serving && disk[0].length < MAX_LENGTH)
#define is_third_current (is_third_running && disk[2].length == disk[0].length && !has_fault)

active proctype partition() {
end:
	do
	:: d_step { can_commit -> commit_entry((has_fault -> PAYMENT_AFTER_FAULT : PAYMENT)) }
	:: d_step { can_commit && !disk[0].has_learner && !is_third_running -> commit_entry(DEMOTION) }
	:: d_step { can_commit && disk[0].has_learner && is_third_current -> commit_entry(PROMOTION) }
#ifdef FAULT_ONE_OLD
	/* Nodes 0 and 2 commit an entry, and node 0 stops before node 1 has received it. */
	:: d_step {
		can_commit && !disk[0].has_learner && is_third_current ->
		disk[0].log[disk[0].length] = PAYMENT; disk[0].length++;
		copy_log(0, 2);
		is_serving = 0
	}
#endif
	:: d_step {
		is_serving && is_third_running ->
		is_different = disk[2].length > disk[0].length; has_conflict = 0;
		for (i : 1 .. disk[2].length) { is_different = is_different || disk[2].log[i - 1] != disk[0].log[i - 1] }
		compare_history(0, 2); compare_history(2, 0);
		assert(has_conflict == is_different);
		if
		:: has_conflict -> is_serving = 0; start_count = MAX_START_COUNT
		:: else -> copy_log(0, 2); disk[2].known_length = disk[0].length; disk[2].known_count = disk[1].known_count
		fi
	}
#ifdef GOSSIP
	:: d_step { is_serving && !has_fault && disk[0].length > 0 && disk[0].log[disk[0].length - 1] == PROMOTION -> directory_length = disk[0].length }
#endif
	:: is_third_running = !is_third_running
	:: is_serving = 0
	:: d_step {
		!is_serving && start_count < MAX_START_COUNT && (is_third_running || !needs_third_node) &&
		disk[0].length < MAX_LENGTH && disk[1].length < MAX_LENGTH && disk[2].length < MAX_LENGTH ->
		recover_voters(); skip
	}
	/* Until the upgrade is finalized, an earlier build may rewrite the log of node 0. */
	:: d_step { !is_upgraded -> disk[0].has_logged_count = 0; disk[0].logged_count = 0 }
	:: d_step { !is_upgraded -> is_upgraded = 1 }
	:: d_step { !has_copies -> has_copies = 1; copy_disk(0, 3); copy_disk(1, 4) }
	:: d_step {
		has_copies && !has_fault && is_upgraded ->
		has_fault = 1; is_serving = 0;
		copy_disk(3, 0);
		has_evidence = disk[2].known_count > disk[0].engine_count || disk[2].known_length > disk[0].length;
#if defined(FAULT_OLD_AND_EMPTY)
		wipe_disk(1)
#elif defined(FAULT_TWO_OLD)
		copy_disk(4, 1)
#endif
	}
	od
}
