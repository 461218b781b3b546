/*
 * The marks, dropped tails and floors of five voters, of which a recovery may omit one.
 *
 * One entry is committed on nodes 0 to 2. The other two voters lack it, are intact, answer every probe
 * and vote for any log. Whatever else they could do only blocks more, so they have no state here. The
 * entry is lost once a third voter would vote with them. quorum_counts.pml covers the commit itself.
 *
 * Only the second round of a recovery is modelled, whose replies set the floor. Any step may happen
 * between two replies, and a later reply may replace an earlier one.
 *
 * The variants select the faults, beside any number of restarts:
 *
 *   DETECTED_FAULTS  Any disk is wiped at any time. Nodes 0 and 1 may drop the entry as their last write.
 *   ONE_OLD_DISK     Node 0 is rolled back, and nothing marks it.
 *   TWO_OLD_DISKS    So is node 1, or it is wiped, or drops the entry. A recovery then omits no voter,
 *                    as in the metadata partition of a cluster with three replicas.
 *
 * Macros named BUG_* plant one bug each. BUG_VOTER_OMITTED is the rule of a cluster with five replicas,
 * and its counterexample the case that the fault model excludes.
 */
#include "properties.pml"

#define DURABILITY   1 /* no majority votes for a log without the entry */
#define AVAILABILITY 2 /* one absent voter blocks no recovery beside one old disk */

#define MAX_LOST_COUNT 2
#define other(n, k) ((n + 1 + k) % 3)

typedef Reply {
	bit is_present;
	bit has_entry; /* the floor */
	bit is_marked;
	bit is_recovering;
	bit has_dropped_tail
}

typedef Replica {
	bit has_entry = 1;
	bit is_last_write;     /* of the entry */
	bit is_marked;         /* durable */
	bit has_dropped_tail;  /* durable */
	bit is_recovering;
	Reply reply[2]
}

Replica replica[3];

#define self replica[n]
#define get_peer(k) replica[other(n, k)]
#define has_floor (self.reply[0].has_entry || self.reply[1].has_entry)

#if defined(DETECTED_FAULTS)
#define can_be_old false
#define can_be_wiped true
#define can_drop_tail (n < 2)
#elif defined(ONE_OLD_DISK)
#define can_be_old (n == 0)
#define can_be_wiped false
#define can_drop_tail false
#elif defined(TWO_OLD_DISKS)
#define can_be_old (n < 2)
#define can_be_wiped (n == 1)
#define can_drop_tail (n == 1)
#endif

#if defined(TWO_OLD_DISKS) && !defined(BUG_VOTER_OMITTED) || defined(BUG_ALL_VOTERS_ASKED)
#define MAX_OMITTED_COUNT 0
#else
#define MAX_OMITTED_COUNT 1
#endif

/* These follow api.FindLostVoters. */
#ifdef BUG_OMITTED_VOTER_IS_INTACT
#define is_lost(k) self.reply[k].is_marked
#else
#define is_lost(k) (!self.reply[k].is_present || self.reply[k].is_marked)
#endif
#define is_unrecovered(k) (!self.reply[k].is_present || self.reply[k].is_marked && self.reply[k].is_recovering)
#define lost_count (self.is_marked + is_lost(0) + is_lost(1))
#define lost_or_dropped_count ((self.is_marked || self.has_dropped_tail) + \
	(is_lost(0) || self.reply[0].has_dropped_tail) + (is_lost(1) || self.reply[1].has_dropped_tail))
#ifdef BUG_TAILS_NEED_TWO_LOST_VOTERS
#define counts_tails (lost_count == MAX_LOST_COUNT)
#elif defined(BUG_TAILS_NEED_UNRECOVERED_VOTER)
#define counts_tails (self.is_marked || is_unrecovered(0) || is_unrecovered(1))
#else
#define counts_tails (lost_count > 0)
#endif
#define reply_count (self.reply[0].is_present + self.reply[1].is_present)
#define can_finish (self.is_recovering && 2 - reply_count <= MAX_OMITTED_COUNT && \
	(counts_tails -> lost_or_dropped_count : lost_count) <= MAX_LOST_COUNT)

/* The peer sees this replica as its other(peer, 1 - k). */
#ifdef BUG_FLOOR_ALWAYS_LOWERED
#define keeps_floor(k) false
#else
#define keeps_floor(k) (self.is_marked && (get_peer(k).is_marked && !get_peer(k).reply[1 - k].is_marked || get_peer(k).has_dropped_tail))
#endif

inline clear_reply(k) {
	self.reply[k].is_present = 0; self.reply[k].has_entry = 0; self.reply[k].is_marked = 0;
	self.reply[k].is_recovering = 0; self.reply[k].has_dropped_tail = 0
}

/* A start seals the log. */
inline restart() {
	self.is_recovering = 1; self.is_last_write = 0;
	clear_reply(0); clear_reply(1)
}

inline send_probe(k) {
	get_peer(k).reply[1 - k].has_entry = get_peer(k).reply[1 - k].has_entry && (self.has_entry || keeps_floor(k));
#ifndef BUG_COUNT_NOT_SYNCED
	get_peer(k).is_last_write = 0
#endif
}

inline record_reply(k) {
	send_probe(k);
	self.reply[k].is_present = 1; self.reply[k].has_entry = get_peer(k).has_entry;
#ifdef BUG_TAILS_NEED_UNRECOVERED_VOTER
	self.reply[k].is_recovering = get_peer(k).is_marked && get_peer(k).is_recovering;
#endif
	self.reply[k].is_marked = get_peer(k).is_marked; self.reply[k].has_dropped_tail = get_peer(k).has_dropped_tail
}

/* Only the floor, and whether its sender was marked, matter after a recovery. */
inline keep_floor_only(k) {
	self.reply[k].is_present = 0; self.reply[k].is_recovering = 0; self.reply[k].has_dropped_tail = 0;
	self.reply[k].is_marked = self.reply[k].is_marked && self.reply[k].has_entry
}

proctype node(byte n) {
end:
	do
	:: d_step { restart() }
	:: d_step { can_be_old -> self.has_entry = 0; self.is_marked = 0; self.has_dropped_tail = 0; restart() }
	:: d_step { can_be_wiped -> self.has_entry = 0; self.is_marked = 1; self.has_dropped_tail = 0; restart() }
	:: d_step { can_drop_tail && self.is_last_write -> self.has_entry = 0; self.has_dropped_tail = 1; restart() }
	:: d_step { self.is_recovering -> record_reply(0) }
	:: d_step { self.is_recovering -> record_reply(1) }
	/* The reply is lost, or an omission discards it. */
	:: d_step { self.is_recovering -> send_probe(0); clear_reply(0) }
	:: d_step { self.is_recovering -> send_probe(1); clear_reply(1) }
	:: d_step { can_finish -> self.is_recovering = 0; keep_floor_only(0); keep_floor_only(1) }
	:: d_step {
		!self.is_recovering && !self.has_entry && (get_peer(0).has_entry || get_peer(1).has_entry) ->
		self.has_entry = 1; self.is_last_write = can_drop_tail
	}
	/* The record that clears the flags is a later write, or is dropped with the entry. */
	:: d_step {
		!self.is_recovering && (self.is_marked || self.has_dropped_tail) && (self.has_entry || !has_floor) ->
		self.is_marked = 0; self.has_dropped_tail = 0; self.is_last_write = 0
	}
	:: check(DURABILITY, self.is_recovering || self.has_entry || has_floor)
#ifdef ONE_OLD_DISK
	:: check(AVAILABILITY, !self.is_recovering || reply_count == 0 || can_finish)
#endif
	od
}

init {
	byte n;
	atomic {
		for (n : 0 .. 2) { self.is_last_write = can_drop_tail }
		run node(0); run node(1); run node(2)
	}
}
