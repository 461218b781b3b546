/*
 * The demotion and early promotion of node 2, under restarts and one damaged disk at a time.
 *
 * Every log is a prefix of one sequence: data, the demotion, data, the promotion, data.
 * A replica's configuration is that of its commit index. As in recovery.pml, terms are not
 * modelled, so neither are conflicting entries. A recovery reads all its replies at once.
 *
 * DURABILITY:   no leader lacks a committed entry.
 * REDUNDANCY:   an entry is committed only on two nodes that are voters after it.
 * AVAILABILITY: once nodes 0 and 1 know of the promotion, either can be elected by node 2
 *               alone, unless node 2 has the longer log and knows that it may campaign.
 * ELECTABLE:    once nodes 0 and 1 know of the demotion, the log of node 2 does not block their election.
 * ONE_MARK:     a marked learner is not promoted.
 *
 * Macros named BUG_* plant one bug each.
 */

#define NOBODY 3
#define DEMOTION 2
#define PROMOTION 4
#define LAST 5
#define other(n, k) ((n + 1 + k) % 3)
#define get_max(a, b) (a > b -> a : b)
#define get_min(a, b) (a < b -> a : b)

typedef Replica {
	byte last;
	byte commit;
	byte floor;
	byte third_floor; /* entries after the pending demotion, which only node 2 has reported */
	bit is_marked;
	bit is_recovering
}

Replica replica[3];
byte leader = 0;
byte match[3]; /* the acknowledgements that the leader has counted */
byte committed;
byte damaged = NOBODY; /* the node whose disk is old or empty, until it has caught up */
byte value;

#define self replica[n]
#define has_two_voters(commit) (commit >= DEMOTION && commit < PROMOTION)
#define is_voter(n, commit) (n != 2 || !has_two_voters(commit))
#define is_running(n) (!replica[n].is_recovering)
#define is_departing(n, k) (n == 2 && replica[k].last >= DEMOTION && replica[k].commit < DEMOTION)
#define reaches_floor(index, n) (index >= replica[n].floor && index >= replica[n].third_floor)
#define accepts_log(n, k) (is_running(n) && replica[k].last >= replica[n].last && reaches_floor(replica[k].last, n))
/* A voter answers a candidate whatever its own configuration says. */
#define has_vote(n, k) (accepts_log(n, k) && is_voter(n, replica[k].commit) && !is_departing(n, k))
#define can_campaign(n) (accepts_log(n, n) && is_voter(n, replica[n].commit))
#define can_replace(n) (can_campaign(n) && has_vote(2, n) || can_campaign(2) && has_vote(n, 2))
#define is_intact(n) (is_running(n) && reaches_floor(replica[n].last, n) && !replica[n].is_marked)

#ifdef BUG_DEPARTING_VOTER_COUNTED
#define is_counted(n) is_voter(n, replica[leader].commit)
#else
#define is_counted(n) (is_voter(n, replica[leader].commit) && !is_departing(n, leader))
#endif

#define holds(k, index) (is_counted(k) && (k == leader || match[k] >= index))
#define holds_next(k) holds(k, replica[leader].commit + 1)

#ifdef BUG_MARKED_LEARNER_PROMOTED
#define is_promotable is_running(2)
#else
#define is_promotable (is_running(2) && !replica[2].is_marked)
#endif

/* A learner receives its promotion only once that is committed. */
#define is_withheld(n) (n == 2 && has_two_voters(replica[leader].commit) && replica[leader].last >= PROMOTION)

inline set_leader(next) {
	leader = next;
	match[0] = 0; match[1] = 0; match[2] = 0
}

inline drop_demoted_floor() {
	skip;
#ifndef BUG_DEMOTED_FLOOR_KEPT
	if :: self.commit >= DEMOTION -> self.third_floor = 0 :: else fi
#endif
}

inline restart() {
	self.is_recovering = 1;
	self.floor = 0; self.third_floor = 0;
	if :: leader == n || match[n] > self.last -> set_leader(NOBODY) :: else fi
}

/* A learner is asked only if some log has its promotion. Its log is a floor only if that has committed. */
inline finish_recovery() {
	value = get_max(replica[0].commit, replica[1].commit);
	self.floor = get_max(replica[0].last, replica[1].last);
#ifndef BUG_PENDING_VOTER_NOT_ASKED
	if :: value < DEMOTION || self.floor >= PROMOTION -> value = get_max(value, replica[2].commit) :: else fi;
#endif
	if
	:: is_voter(2, value) && replica[2].last > self.floor ->
		if :: n != 2 && value < DEMOTION && replica[2].last > DEMOTION -> self.third_floor = replica[2].last :: else -> self.floor = replica[2].last fi
	:: else
	fi;
	self.is_recovering = 0;
	value = 0
}

proctype node(byte n) {
end:
	do
	:: d_step { restart() }
	:: atomic {
		damaged == NOBODY ->
		damaged = n;
		if
		:: self.last = 0; self.is_marked = 1
		:: do :: self.last > 0 -> self.last-- :: break od
		fi;
		self.commit = get_min(self.commit, self.last);
		if :: self.commit == self.last && self.commit > 0 -> self.commit-- :: skip fi;
		restart();
		/* The damaged replica's probes lower the others' floors, at worst to nothing. */
		replica[0].floor = 0; replica[1].floor = 0; replica[2].floor = 0;
		replica[0].third_floor = 0; replica[1].third_floor = 0
	}
	:: d_step { self.is_recovering -> finish_recovery() }
	:: d_step { is_running(n) && self.is_marked && reaches_floor(self.commit, n) -> self.is_marked = 0 }
	:: d_step { damaged == n && is_intact(n) && self.last >= committed -> damaged = NOBODY }
	:: d_step {
		can_campaign(n) && has_vote(0, n) + has_vote(1, n) + has_vote(2, n) >= 2 ->
		assert(self.last >= committed); /* DURABILITY */
		set_leader(n)
	}
	/* The leader proposes a change of members only when it has applied its whole log. */
	:: d_step { leader == n && self.last % 2 == 0 && self.last < LAST -> self.last++ }
	:: d_step { leader == n && n != 2 && self.commit == DEMOTION - 1 && self.last == self.commit -> self.last++ }
	:: d_step {
		leader == n && self.commit == PROMOTION - 1 && self.last == self.commit && is_promotable ->
		assert(!replica[2].is_marked); /* ONE_MARK */
		self.last++
	}
	/* A follower catches up by one entry at a time. Entries beyond the leader's log are overwritten. */
	:: d_step {
		leader != NOBODY && leader != n && is_running(n) && !is_withheld(n) ->
		self.last = get_min(self.last + 1, replica[leader].last);
		self.commit = get_max(self.commit, get_min(self.last, replica[leader].commit));
		drop_demoted_floor();
		match[n] = self.last
	}
	:: d_step {
		leader == n && self.commit < self.last && holds_next(0) + holds_next(1) + holds_next(2) >= 2 ->
		/* Raft applies a configuration late, so it may commit beyond a change at once. */
		value = self.commit + 1;
		if :: value < self.last && holds(0, self.last) + holds(1, self.last) + holds(2, self.last) >= 2 -> value = self.last :: else fi;
		assert(value < DEMOTION || self.commit >= PROMOTION || holds(0, value) && holds(1, value)); /* REDUNDANCY */
		self.commit = value;
		drop_demoted_floor();
		committed = get_max(committed, value);
		value = 0;
		if :: !is_voter(n, self.commit) -> set_leader(NOBODY) :: else fi
	}
	:: d_step {
		n != 2 && replica[n].commit >= PROMOTION && is_intact(n) && is_running(2) && damaged == NOBODY && reaches_floor(get_max(self.last, replica[2].last), 2) ->
		assert(can_replace(n)) /* AVAILABILITY */
	}
	:: d_step {
		n != 2 && is_running(0) && is_running(1) && has_two_voters(replica[0].commit) && has_two_voters(replica[1].commit) &&
		self.last >= replica[1 - n].last && self.last >= get_max(replica[0].floor, replica[1].floor) ->
		assert(can_campaign(n) && has_vote(1 - n, n)) /* ELECTABLE */
	}
	od
}

init {
	atomic { run node(0); run node(1); run node(2) }
}
