/*
 * Specifies a design that the product does not implement yet. It is the alternative to
 * stop_receipt.pml, which journal/clean-stop-model.md prefers.
 *
 * Node 0 is demoted, so nodes 1 and 2 are the voters. The metadata partition may fence node 2 at any
 * time, which keeps running and is not told. Node 1 then replaces it by node 0, outside the log.
 * Every log is a prefix of one sequence: data, the promotion of node 0, data. After the replacement,
 * all entries are data. Any one node may restart on a copy of its disk from any earlier time.
 * Terms are not modelled, and a recovery reads its replies at once.
 *
 * Macros named BUG_* plant one bug each.
 */
#include "properties.pml"

#define DURABILITY 1 /* no leader lacks a committed entry, and the replaced voters commit nothing new */

#define NOBODY 3
#define PROMOTION 2
#define LAST 3

typedef Disk {
	byte last;
	bit is_promoted; /* the promotion is known to be committed */
	bit generation   /* 1 after the replacement */
}

Disk disk[3];
Disk old_copy; /* of faulty_node */
byte faulty_node;
bit is_recovering[3];
byte floor[3];
byte leader[2] = NOBODY; /* by generation */
byte committed;
bit is_fenced;           /* the state of the metadata partition */
bit is_frozen;           /* node 1 has requested the fence; volatile */
bit has_resumed;

#define self disk[n]
#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define get_min(a, b) ((a) < (b) -> (a) : (b))
#define is_active(k) (!is_recovering[k] && !(k == 1 && is_frozen))
#define is_voter(k) (self.generation -> k != 2 : (k != 0 || self.is_promoted))
#define is_counted(k) (is_voter(k) && disk[k].generation == self.generation)
#define has_vote(k) (is_counted(k) && is_active(k) && self.last >= disk[k].last && self.last >= floor[k])
#define holds_log(k) (is_counted(k) && disk[k].last >= self.last)

#ifdef BUG_RESTARTED_VOTER_RESUMES
#define is_current (self.last >= floor[n])
#elif defined(BUG_FLOOR_IGNORED)
#define is_current (!is_recovering[n])
#else
#define is_current (!is_recovering[n] && self.last >= floor[n])
#endif

#ifdef BUG_PENDING_PROMOTION_IGNORED
#define is_in_every_quorum (!self.is_promoted)
#else
#define is_in_every_quorum (self.last < PROMOTION)
#endif

#ifdef BUG_LEARNER_NOT_CAUGHT_UP
#define has_learner_caught_up true
#else
#define has_learner_caught_up (disk[0].last >= disk[1].last)
#endif

inline copy_disk(target, source) {
	target.last = source.last; target.is_promoted = source.is_promoted; target.generation = source.generation
}

inline resign_leadership() {
	if :: leader[self.generation] == n -> leader[self.generation] = NOBODY :: else fi
}

inline restart() {
	resign_leadership();
	is_recovering[n] = 1; floor[n] = 0; is_frozen = is_frozen && n != 1
}

inline follow_leader(leader_generation) {
	resign_leadership();
	self.generation = leader_generation;
	self.last = get_min(self.last + 1, disk[leader[leader_generation]].last);
	self.is_promoted = (self.is_promoted || disk[leader[leader_generation]].is_promoted) && self.last >= PROMOTION
}

proctype node(byte n) {
end:
	do
	:: d_step { restart() }
	:: d_step { n == faulty_node -> copy_disk(old_copy, self) }
	:: d_step { n == faulty_node -> restart(); copy_disk(self, old_copy) }
	:: d_step {
		is_recovering[n] ->
#ifndef BUG_RECOVERY_DOES_NOT_READ_FENCE
		self.generation = self.generation || is_fenced;
#endif
		floor[n] = get_max(disk[1].last, disk[(self.generation -> 0 : 2)].last);
		if :: floor[n] >= PROMOTION -> floor[n] = get_max(floor[n], disk[0].last) :: else fi;
		is_recovering[n] = 0
	}
	:: d_step { n == 1 && !self.generation && is_current && is_in_every_quorum -> resign_leadership(); is_frozen = 1 }
	:: d_step { n == 0 && is_frozen && is_active(n) && self.last < disk[1].last -> self.last++ }
	/* The fence commits only while its requester is frozen, so a recovery must cancel a pending request. */
	:: d_step {
		n == 1 && is_frozen && has_learner_caught_up ->
		is_fenced = 1;
#ifdef BUG_SURVIVOR_NOT_FROZEN
		is_frozen = 0
#endif
	}
	:: d_step { n == 1 && is_fenced && !self.generation && is_current -> resign_leadership(); self.generation = 1; is_frozen = 0; is_recovering[n] = 0 }
	:: d_step { n == 0 && is_fenced && !self.generation -> resign_leadership(); self.generation = 1 }
	:: d_step {
		has_vote(n) && has_vote(0) + has_vote(1) + has_vote(2) >= 2 ->
		check(DURABILITY, self.last >= committed);
		leader[self.generation] = n; has_resumed = has_resumed || self.generation
	}
	:: d_step { leader[self.generation] == n && self.last < LAST -> self.last++ }
	:: d_step { leader[0] != NOBODY && leader[0] != n && is_active(n) && !self.generation -> follow_leader(0) }
	:: d_step { leader[1] != NOBODY && leader[1] != n && is_active(n) && n != 2 -> follow_leader(1) }
	:: d_step {
		leader[self.generation] == n && holds_log(0) + holds_log(1) + holds_log(2) >= 2 ->
		check(DURABILITY, self.generation || !has_resumed || self.last <= get_max(disk[1].last, committed));
		committed = get_max(committed, self.last);
		self.is_promoted = !self.generation && self.last >= PROMOTION
	}
	od
}

init {
	atomic {
		select (faulty_node : 0 .. 2);
		run node(0); run node(1); run node(2)
	}
}
