/*
 * Terms and votes of three voters, under restarts and one old disk at a time.
 *
 * Node 2 has missed the split that created the partition. Until it applies that split it has no
 * replica, or an empty and unmarked one, which votes but cannot campaign, and may be removed. The
 * child of the split skips its recovery unless the node has restarted or has removed a replica.
 * Logs are not modelled: every candidate's is recent enough. A recovery reads all its replies at once.
 *
 * ONE_LEADER: a term has at most one successful election.
 *
 * Macros named BUG_* plant one bug each.
 */

#define NOBODY 3
#define LAST_TERM 3
#define other(n, k) ((n + 1 + k) % 3)
#define get_max(a, b) (a > b -> a : b)

typedef Replica {
	byte term;
	byte vote = NOBODY;
	bit is_candidate;
	bit is_recovering
}

Replica replica[3];
bit has_leader[LAST_TERM + 1];
bit has_split; /* node 2 has applied the split */
bit has_tombstone; /* node 2 has removed an empty replica */
bit is_split_old; /* node 2 has restarted, so an earlier run may have applied the split */
byte replacement_term; /* of the replica that has replaced it, which the newest descriptor makes a recovery ask */
byte damaged = NOBODY; /* the node whose disk is old, until it has recovered */
byte highest;

#define self replica[n]
#define is_empty(n) (n == 2 && !has_split)
#define may_vote(k, n) (!replica[k].is_recovering && (replica[k].term < replica[n].term || replica[k].term == replica[n].term && replica[k].vote == NOBODY))

#ifdef BUG_TOMBSTONE_IGNORED
#define must_child_recover is_split_old
#elif defined(BUG_OLD_SPLIT_IS_NEW)
#define must_child_recover has_tombstone
#else
#define must_child_recover (is_split_old || has_tombstone)
#endif

inline forget_vote() {
	self.term = 0;
	self.vote = NOBODY
}

inline restart() {
	self.is_candidate = 0;
	self.is_recovering = 1;
	is_split_old = is_split_old || is_empty(n);
#ifdef BUG_RESTART_FORGETS_EMPTY_VOTE
	if :: is_empty(n) -> forget_vote() :: else fi
#endif
}

/* The vote of k completes a majority, but its response may be lost. */
inline grant_vote(k) {
	replica[k].term = self.term;
	replica[k].vote = n;
	replica[k].is_candidate = 0;
	if
	:: assert(!has_leader[self.term]); /* ONE_LEADER */
		has_leader[self.term] = 1;
		self.is_candidate = 0
	:: skip
	fi
}

proctype node(byte n) {
end:
	do
	:: d_step { restart() }
	:: atomic {
		damaged == NOBODY ->
		damaged = n;
		do :: self.term > 0 -> self.term-- :: break od;
		self.vote = NOBODY;
		if :: n == 2 -> has_split = 0; has_tombstone = 0 :: skip fi;
		restart()
	}
	/* A vote for itself blocks any other vote in the highest term. */
	:: d_step {
		self.is_recovering ->
		highest = get_max(replica[other(n, 0)].term, replica[other(n, 1)].term);
		highest = get_max(highest, replacement_term);
		if :: highest > self.term || highest == self.term && self.vote == NOBODY -> self.term = highest; self.vote = n :: else fi;
		if :: damaged == n -> damaged = NOBODY :: else fi;
		self.is_recovering = 0;
		highest = 0
	}
	/* An absent replica counts as recovering, since the next message creates one that does. */
	:: d_step { is_empty(n) -> has_tombstone = 1; replacement_term = get_max(replacement_term, self.term); self.is_recovering = 1; forget_vote() }
	:: d_step {
		is_empty(n) ->
		self.is_recovering = self.is_recovering && must_child_recover;
		has_split = 1; has_tombstone = 0; is_split_old = 0;
#ifdef BUG_SPLIT_FORGETS_EMPTY_VOTE
		forget_vote()
#endif
	}
	:: d_step { !self.is_recovering && !is_empty(n) && self.term < LAST_TERM -> self.term++; self.vote = n; self.is_candidate = 1 }
	:: atomic { self.is_candidate && may_vote(other(n, 0), n) -> grant_vote(other(n, 0)) }
	:: atomic { self.is_candidate && may_vote(other(n, 1), n) -> grant_vote(other(n, 1)) }
	od
}

init {
	atomic { replica[2].is_recovering = 1; run node(0); run node(1); run node(2) }
}
