/*
 * Recovery of three voters after any number of restarts and wiped disks, and the
 * commit of one entry. check.sh verifies that no leader lacks the acknowledged entry.
 *
 * A log is one bit: whether it has the entry. Terms are not modelled: an election
 * deposes the previous leader, and so does a restart of that leader or the probe of
 * a follower whose acknowledgement it has counted. A reply is read when it is
 * received, and any step may happen between two replies.
 *
 * With OLD_DISK, node 0 is never wiped. Instead, a copy of its initial disk may replace its
 * disk once it has completed a recovery. A recovery count is one bit: whether it is above
 * that of the copy. With RESTARTS_ONLY, no disk is lost, and no replica may be marked.
 *
 * With COPIES, the disks of nodes 0 and 1 may be replaced by file-level copies that lack the entry, and that
 * of node 1 by a current copy. The operator confirms only the latter, whose original may itself have lost data.
 *
 * With DROPPED_TAILS, a restart of node 0 may drop the entry if that was its last write. With
 * RESTARTS_ONLY too, any restart may instead drop a torn write, and no recovery may be blocked.
 * In these two variants, only node 1 is wiped.
 *
 * Macros named BUG_* plant one bug each.
 */

#define NOBODY 3
#define other(n, k) ((n + 1 + k) % 3)

typedef Replica {
	bit has_state;
	bit has_entry;
	bit is_marked;     /* durable */
	bit is_unconfirmed_copy; /* durable; the only cause of is_marked */
	bit is_outdated_copy;    /* known only to the operator */
	bit has_dropped_tail;    /* durable */
	bit is_recovering;
	bit is_in_second_round;
	bit is_confirmed[2]; /* the reply is of the second round */
	bit known_count;     /* of node 0; durable */
	bit has_reply[2];
	bit reply_marked[2];
	bit reply_dropped_tail[2];
	bit reply_unrecovered[2]; /* marked and recovering */
	bit reply_entry[2] /* the floor */
}

Replica replica[3];
byte leader = NOBODY;
bit counted[3]; /* the leader's view of who has the entry */
bit is_acknowledged;

mtype = { NO_COPY, COPIED, OUTDATED, RESTORED };
#ifdef OLD_DISK
mtype copy_phase = COPIED;
#else
mtype copy_phase = NO_COPY;
#endif
bit is_entry_last_write; /* of node 0 */
bit own_count; /* of node 0; durable */

#define self replica[n]
#define get_floor(n) (replica[n].reply_entry[0] || replica[n].reply_entry[1])
#define is_running(n) (!replica[n].is_recovering)
#define can_vote(n, candidate) (is_running(n) && (replica[candidate].has_entry || !replica[n].has_entry && !get_floor(n)))

#define dropped_tail_count ((self.has_dropped_tail && !self.is_marked) + self.reply_dropped_tail[0] + self.reply_dropped_tail[1])
#ifdef BUG_DROPPED_TAIL_IGNORED
#define may_lack_tail false
#elif defined(BUG_DROPPED_TAIL_IS_LOSS)
#define may_lack_tail (dropped_tail_count > 1)
#else
#define may_lack_tail (dropped_tail_count > 0 && (self.is_marked || self.reply_unrecovered[0] || self.reply_unrecovered[1]))
#endif

#ifdef BUG_MARKS_IGNORED
#define has_lost_voters false
#else
#define has_lost_voters (self.is_marked + self.reply_marked[0] + self.reply_marked[1] > 1 || may_lack_tail)
#endif

#ifdef BUG_SNAPSHOT_CLEARS_MARK
#define has_caught_up self.has_state
#else
#define has_caught_up (self.has_state && self.has_entry >= get_floor(n))
#endif

#ifdef BUG_MARKED_FLOOR_LOWERED
#define keeps_floor(peer, k) false
#else
#define keeps_floor(peer, k) ((self.is_marked || n == 0 && replica[peer].known_count > own_count) && \
	(replica[peer].is_marked && !replica[peer].reply_marked[k] || replica[peer].has_dropped_tail))
#endif

#ifdef BUG_COUNT_NOT_CONFIRMED
#define has_confirmations true
#else
#define has_confirmations (self.is_confirmed[0] && self.is_confirmed[1])
#endif

#if defined(COPIES) || defined(DROPPED_TAILS)
#define can_be_wiped (n == 1)
#else
#define can_be_wiped (n != 0 || copy_phase == NO_COPY)
#endif

#define has_replies (self.has_reply[0] && self.has_reply[1])
/* A replica repeats a question only while it has all replies and they do not suffice. */
#define needs_reply(k) (self.is_recovering && \
	(!self.has_reply[k] || self.is_in_second_round && !self.is_confirmed[k] || has_replies && has_lost_voters))
#define can_advance (self.is_recovering && has_replies && !has_lost_voters)

inline mark_if_old(expected_count) {
	replica[0].is_marked = replica[0].is_marked || replica[0].is_recovering && expected_count > own_count
}

inline set_leader(next) {
	leader = next;
	counted[0] = 0; counted[1] = 0; counted[2] = 0
}

inline restart() {
	self.is_recovering = 1;
	self.is_in_second_round = 0; self.is_confirmed[0] = 0; self.is_confirmed[1] = 0;
#ifdef BUG_COUNT_NOT_DURABLE
	self.known_count = 0;
#endif
	self.has_reply[0] = 0; self.reply_marked[0] = 0; self.reply_entry[0] = 0;
	self.has_reply[1] = 0; self.reply_marked[1] = 0; self.reply_entry[1] = 0;
	self.reply_dropped_tail[0] = 0; self.reply_unrecovered[0] = 0;
	self.reply_dropped_tail[1] = 0; self.reply_unrecovered[1] = 0;
	/* A start seals the log. */
	is_entry_last_write = is_entry_last_write && n != 0;
#ifdef BUG_MARK_NOT_DURABLE
	self.is_marked = !self.has_state;
#endif
	if :: leader == n -> set_leader(NOBODY) :: else fi
}

/* The peer sees this replica as its other(peer, 1 - k). */
inline exchange(k) {
	if
	:: replica[other(n, k)].reply_entry[1 - k] > self.has_entry && !keeps_floor(other(n, k), 1 - k) ->
		replica[other(n, k)].reply_entry[1 - k] = 0
	:: else
	fi;
	if :: leader == other(n, k) && counted[n] > self.has_entry -> set_leader(NOBODY) :: else fi;
#ifndef BUG_PROBE_DOES_NOT_MARK
	if :: other(n, k) == 0 -> mark_if_old(self.known_count) :: else fi;
#endif
	if
	:: n == 0 ->
		mark_if_old(replica[other(n, k)].known_count);
		replica[other(n, k)].known_count = replica[other(n, k)].known_count || self.is_in_second_round && own_count
	:: else
	fi;
#ifndef BUG_LATE_COUNT_IGNORED
	if :: n != 0 && replica[other(n, k)].known_count > self.known_count -> self.is_confirmed[2 - n] = 0 :: else fi;
#endif
	self.known_count = self.known_count || replica[other(n, k)].known_count;
	self.has_reply[k] = 1;
	self.is_confirmed[k] = self.is_in_second_round;
	self.reply_marked[k] = replica[other(n, k)].is_marked;
#ifdef DROPPED_TAILS
	self.reply_dropped_tail[k] = replica[other(n, k)].has_dropped_tail && !replica[other(n, k)].is_marked;
	self.reply_unrecovered[k] = replica[other(n, k)].is_marked && replica[other(n, k)].is_recovering;
	/* The peer syncs the count of the second round. */
	is_entry_last_write = is_entry_last_write && !(other(n, k) == 0 && self.is_in_second_round);
#endif
	self.reply_entry[k] = replica[other(n, k)].has_entry
}

inline write_entry(value) {
#ifdef DROPPED_TAILS
	is_entry_last_write = is_entry_last_write || n == 0 && value > self.has_entry;
#endif
	self.has_entry = value
}

inline start_on_copy() {
#ifdef BUG_CONFIRMATION_CLEARS_ANY_MARK
	self.is_unconfirmed_copy = 1;
#else
	self.is_unconfirmed_copy = self.is_unconfirmed_copy || !self.is_marked;
#endif
#ifndef BUG_FILE_IDENTITY_IGNORED
	self.is_marked = 1;
#endif
	restart()
}

proctype node(byte n) {
end:
	do
	:: d_step { restart() }
#ifdef RESTARTS_ONLY
#ifdef DROPPED_TAILS
	:: d_step { self.has_dropped_tail = 1; restart() }
#endif
	:: assert(!self.is_marked && !has_lost_voters)
#else
#ifdef DROPPED_TAILS
	:: d_step { n == 0 && is_entry_last_write -> self.has_entry = 0; self.has_dropped_tail = 1; restart() }
#endif
#ifdef COPIES
	:: d_step { n == 1 -> start_on_copy() }
	:: d_step { n != 2 -> self.has_entry = 0; self.is_outdated_copy = 1; start_on_copy() }
	:: d_step { self.is_unconfirmed_copy && !self.is_outdated_copy -> self.is_unconfirmed_copy = 0; self.is_marked = 0; restart() }
#endif
	:: d_step {
		can_be_wiped ->
		self.has_state = 0; self.has_entry = 0; self.is_marked = 1; self.known_count = 0;
		self.is_unconfirmed_copy = 0; self.is_outdated_copy = 0; self.has_dropped_tail = 0;
		restart()
	}
	:: d_step {
		n == 0 && copy_phase == OUTDATED ->
		copy_phase = RESTORED; self.has_entry = 0; self.known_count = 0; own_count = 0;
		restart()
	}
#endif
	:: d_step { needs_reply(0) -> exchange(0) }
	:: d_step { needs_reply(1) -> exchange(1) }
	:: d_step {
		can_advance && !self.is_in_second_round ->
		self.is_in_second_round = 1;
		if :: n == 0 && copy_phase != NO_COPY -> own_count = 1; self.known_count = 1 :: else fi
	}
	:: d_step {
		can_advance && self.is_in_second_round && has_confirmations ->
		self.is_recovering = 0; self.is_in_second_round = 0; self.is_confirmed[0] = 0; self.is_confirmed[1] = 0;
		self.reply_dropped_tail[0] = 0; self.reply_dropped_tail[1] = 0; self.reply_unrecovered[0] = 0; self.reply_unrecovered[1] = 0;
		if :: n == 0 && copy_phase == COPIED && own_count -> copy_phase = OUTDATED :: else fi
	}
	:: d_step {
		self.has_state && can_vote(n, n) && (can_vote(other(n, 0), n) || can_vote(other(n, 1), n)) ->
		assert(self.has_entry || !is_acknowledged);
		set_leader(n)
	}
	/* Only the first leader proposes the entry, since a later one would propose another. */
	:: d_step { leader == n && !is_acknowledged && !self.has_entry && counted[n] -> write_entry(1) }
	/* A snapshot may precede the entry. */
	:: d_step {
		leader != NOBODY && is_running(n) && !self.has_state ->
		self.has_state = 1;
		self.known_count = self.known_count || replica[leader].known_count
	}
	:: d_step {
		leader != NOBODY && leader != n && is_running(n) && self.has_state ->
		write_entry(replica[leader].has_entry);
		counted[n] = self.has_entry
	}
	:: d_step {
		is_running(n) && (self.is_marked || self.has_dropped_tail) && has_caught_up ->
		self.is_marked = 0; self.is_unconfirmed_copy = 0; self.is_outdated_copy = 0; self.has_dropped_tail = 0
	}
	:: d_step { leader == n && self.has_entry && (counted[other(n, 0)] || counted[other(n, 1)]) -> is_acknowledged = 1 }
	od
}

init {
	atomic {
		replica[0].has_state = 1; replica[1].has_state = 1; replica[2].has_state = 1;
		leader = 0;
		counted[0] = 1;
		run node(0); run node(1); run node(2)
	}
}
