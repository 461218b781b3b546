/*
 * Recovery of three voters after any number of restarts and wiped disks, and the
 * commit of one entry. check.sh verifies that no leader lacks the acknowledged entry.
 *
 * A log is one bit: whether it has the entry. Terms are not modelled: an election
 * deposes the previous leader, and so does a restart of that leader or the probe of
 * a follower whose acknowledgement it has counted. A reply is read when it is
 * received, and any step may happen between two replies.
 *
 * Macros named BUG_* plant one bug each.
 */

#define NOBODY 3
#define other(n, k) ((n + 1 + k) % 3)

typedef Replica {
	bit has_state;
	bit has_entry;
	bit is_marked;     /* durable */
	bit is_recovering;
	bit has_reply[2];
	bit reply_marked[2];
	bit reply_entry[2] /* the floor */
}

Replica replica[3];
byte leader = NOBODY;
bit counted[3]; /* the leader's view of who has the entry */
bit is_acknowledged;

#define self replica[n]
#define get_floor(n) (replica[n].reply_entry[0] || replica[n].reply_entry[1])
#define is_running(n) (!replica[n].is_recovering)
#define can_vote(n, candidate) (is_running(n) && (replica[candidate].has_entry || !replica[n].has_entry && !get_floor(n)))

#ifdef BUG_MARKS_IGNORED
#define has_lost_voters false
#else
#define has_lost_voters (self.is_marked + self.reply_marked[0] + self.reply_marked[1] > 1)
#endif

#ifdef BUG_SNAPSHOT_CLEARS_MARK
#define has_caught_up self.has_state
#else
#define has_caught_up (self.has_state && self.has_entry >= get_floor(n))
#endif

#ifdef BUG_MARKED_FLOOR_LOWERED
#define keeps_floor(peer, k) false
#else
#define keeps_floor(peer, k) (self.is_marked && replica[peer].is_marked && !replica[peer].reply_marked[k])
#endif

inline set_leader(next) {
	leader = next;
	counted[0] = 0; counted[1] = 0; counted[2] = 0
}

inline restart() {
	self.is_recovering = 1;
	self.has_reply[0] = 0; self.reply_marked[0] = 0; self.reply_entry[0] = 0;
	self.has_reply[1] = 0; self.reply_marked[1] = 0; self.reply_entry[1] = 0;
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
	self.has_reply[k] = 1;
	self.reply_marked[k] = replica[other(n, k)].is_marked;
	self.reply_entry[k] = replica[other(n, k)].has_entry
}

proctype node(byte n) {
end:
	do
	:: d_step { restart() }
	:: d_step { self.has_state = 0; self.has_entry = 0; self.is_marked = 1; restart() }
	/* A replica asks again only while it has all replies and they do not suffice. */
	:: d_step { self.is_recovering && (!self.has_reply[0] || self.has_reply[1] && has_lost_voters) -> exchange(0) }
	:: d_step { self.is_recovering && (!self.has_reply[1] || self.has_reply[0] && has_lost_voters) -> exchange(1) }
	:: d_step { self.is_recovering && self.has_reply[0] && self.has_reply[1] && !has_lost_voters -> self.is_recovering = 0 }
	:: d_step {
		self.has_state && can_vote(n, n) && (can_vote(other(n, 0), n) || can_vote(other(n, 1), n)) ->
		assert(self.has_entry || !is_acknowledged);
		set_leader(n)
	}
	/* Only the first leader proposes the entry, since a later one would propose another. */
	:: d_step { leader == n && !is_acknowledged && !self.has_entry && counted[n] -> self.has_entry = 1 }
	/* A snapshot may precede the entry. */
	:: d_step { leader != NOBODY && is_running(n) && !self.has_state -> self.has_state = 1 }
	:: d_step {
		leader != NOBODY && leader != n && is_running(n) && self.has_state ->
		self.has_entry = replica[leader].has_entry;
		counted[n] = self.has_entry
	}
	:: d_step { is_running(n) && self.is_marked && has_caught_up -> self.is_marked = 0 }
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
