/*
 * The move of a replica from node 0 to node 3, with terms and conflicting entries, under
 * restarts and one old or empty disk.
 *
 * A log holds first entries of terms, and at most two changes of members: the promotion of
 * node 3, and the end of node 0's vote. Between them the quorum is joint with JOINT, and three
 * of four without. A replica's configuration is that of its commit index. It may take the commit
 * of a change from the directory. An election, and a recovery, read all their replies at once.
 *
 * With SOURCE_RETURNS, the model starts after the joint quorum. Its two changes are the demotion
 * of node 2, which may still run, and the promotion of node 0.
 *
 * DURABILITY:   no leader lacks an entry that an earlier term has committed.
 * AGREEMENT:    all replicas commit the same entries.
 * AVAILABILITY: nodes 1 and 2 are always a quorum with JOINT.
 *
 * Macros named BUG_* plant one bug each.
 */

#define LENGTH 4
#define MAX_TERM 3
#define ALL 15

/* An entry is twice its term, plus 1 for a change of members. entry[0] and those above last are 0. */
typedef Replica {
	byte entry[LENGTH + 1];
	byte last;
	byte commit;
	byte term;
	byte floor;
	bit is_leader
}

Replica replica[4];
byte committed[LENGTH + 1];
byte committed_count;
byte commit_term; /* that of the leader that has committed the last of them */
byte change_count, change_entry; /* the directory */
bit is_damaged;
byte peers, peer;
hidden byte i, k;

#define self replica[n]
#define has(set, m) ((set >> m) & 1)
#define is_change(m, index, limit) (index <= limit && replica[m].entry[index] % 2)
#define count_changes(m, limit) (is_change(m, 1, limit) + is_change(m, 2, limit) + is_change(m, 3, limit) + is_change(m, 4, limit))
#define get_stage(m) count_changes(m, replica[m].commit)
#define get_position(m) (replica[m].entry[replica[m].last] / 2 * 8 + replica[m].last)

#define has_old_majority(set) (has(set, 0) + has(set, 1) + has(set, 2) >= 2)
#define has_new_majority(set) (has(set, 1) + has(set, 2) + has(set, 3) >= 2)
#if defined(BUG_OLD_VOTERS_IGNORED)
#define has_middle_quorum(set) has_new_majority(set)
#elif defined(JOINT)
#define has_middle_quorum(set) (has_old_majority(set) && has_new_majority(set))
#else
#define has_middle_quorum(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) >= 3)
#endif
#ifdef SOURCE_RETURNS
#define is_voter(m, stage) (m == 0 -> stage == 2 : (m != 2 || stage == 0))
#define is_quorum(set, stage) (has(set, 0) * is_voter(0, stage) + has(set, 1) + has(set, 2) * is_voter(2, stage) + has(set, 3) >= 2)
/* A node that has logged the demotion of node 2 counts neither its vote nor its acknowledgement. */
#define list_counted(set) (count_changes(n, self.last) > 0 -> set & ~4 : set)
#define has_promotion(m) (m != n && count_changes(m, replica[m].last) == 2)
#define is_pending_voter(m) (m == 0 && (has_promotion(1) || has_promotion(3)))
#else
#define list_counted(set) set
#define is_pending_voter(m) 0
#define is_voter(m, stage) (m == 0 -> stage < 2 : (m != 3 || stage > 0))
#define is_quorum(set, stage) (stage == 0 -> has_old_majority(set) : (stage == 1 -> has_middle_quorum(set) : has_new_majority(set)))
#endif

#define grants_vote(m) (replica[m].term <= self.term && get_position(n) >= get_position(m) && get_position(n) >= replica[m].floor)
#define holds(m) (replica[m].term == self.term && replica[m].entry[self.last] == self.entry[self.last])
#define list_grants (grants_vote(0) + 2 * grants_vote(1) + 4 * grants_vote(2) + 8 * grants_vote(3))
#define list_holders (holds(0) + 2 * holds(1) + 4 * holds(2) + 8 * holds(3))

#ifdef BUG_CHANGE_TERM_IGNORED
#define matches_directory(index) (self.entry[index] % 2)
#else
#define matches_directory(index) (self.entry[index] == change_entry)
#endif

inline append_entry(kind) { self.last++; self.entry[self.last] = 2 * self.term + kind }

inline commit_entries(limit) {
	self.commit = limit;
	for (i : 1 .. self.commit) {
		if
		:: i <= committed_count -> assert(committed[i] == self.entry[i]) /* AGREEMENT */
		:: else ->
			committed[i] = self.entry[i]; committed_count = i; commit_term = self.term;
			if :: self.entry[i] % 2 -> change_count++; change_entry = self.entry[i] :: else fi
		fi
	}
}

/* The nodes in peers vote. A candidate that loses only raises their terms. */
inline campaign() {
	k = list_grants;
	if
	:: has(peers, n) && (peers & k) == peers ->
		k = self.term + 1;
		for (i : 0 .. 3) {
			if :: has(peers, i) -> replica[i].term = k; replica[i].is_leader = 0 :: else fi
		}
		k = get_stage(n);
		if
		:: is_quorum(list_counted(peers), k) ->
			assert(self.term < commit_term || self.entry[committed_count] == committed[committed_count]); /* DURABILITY */
			if :: self.last < LENGTH -> self.is_leader = 1; append_entry(0) :: else fi
		:: else
		fi
	:: else
	fi;
	peers = 0
}

/* The peer gets one entry, which replaces any that conflict, and the commit index. */
inline replicate() {
	if
	:: peer != n && replica[peer].term <= self.term ->
		replica[peer].term = self.term; replica[peer].is_leader = 0;
		k = 1;
		do :: k < self.last && replica[peer].entry[k] == self.entry[k] -> k++ :: else -> break od;
		if
		:: replica[peer].entry[k] != self.entry[k] ->
			for (i : k .. LENGTH) { replica[peer].entry[i] = 0 }
			replica[peer].entry[k] = self.entry[k]; replica[peer].last = k
		:: else
		fi;
		if :: self.commit < k -> k = self.commit :: else fi;
		if :: replica[peer].commit < k -> replica[peer].commit = k :: else fi
	:: else
	fi;
	peer = 0
}

/* The node asks the possible voters. A leader among them starts a new term. */
inline recover() {
	for (i : self.last + 1 .. LENGTH) { self.entry[i] = 0 }
	if :: self.commit > self.last -> self.commit = self.last :: else fi;
	self.term = self.entry[self.last] / 2; self.is_leader = 0;
	for (k : 0 .. 3) {
		if
		:: k != n && (is_voter(k, change_count) || is_pending_voter(k)) ->
			if :: replica[k].term > self.term -> self.term = replica[k].term :: else fi;
			if :: get_position(k) > self.floor -> self.floor = get_position(k) :: else fi;
			replica[k].is_leader = 0
		:: else
		fi
	}
	is_damaged = 1
}

proctype node(byte n) {
end:
	do
	:: atomic { self.term < MAX_TERM && is_voter(n, get_stage(n)) -> select(peers : 1 .. ALL); d_step { campaign() } }
	:: atomic { self.is_leader && self.last > 0 -> select(peer : 0 .. 3); d_step { replicate() } }
	:: d_step { self.is_leader && self.commit == self.last && self.last < LENGTH && get_stage(n) < 2 -> append_entry(1) }
	:: d_step {
		self.is_leader && self.commit < self.last ->
		peers = list_holders; k = get_stage(n);
#ifdef JOINT
		assert(is_quorum(6, k)); /* AVAILABILITY */
#endif
		if :: is_quorum(list_counted(peers), k) -> commit_entries(self.last) :: else fi;
		self.is_leader = is_voter(n, get_stage(n));
		peers = 0
	}
	:: d_step {
		!self.is_leader && get_stage(n) < change_count ->
		for (k : 1 .. self.last) {
			if :: matches_directory(k) && count_changes(n, k) == change_count -> commit_entries(k) :: else fi
		}
		skip
	}
#ifdef DAMAGED_DISK
	:: atomic { !is_damaged -> do :: self.last > 0 -> self.last-- :: break od; skip; d_step { recover() } }
#endif
	od
}

init {
	atomic {
		for (peer : 0 .. 3) { replica[peer].term = 1 }
		peer = 0;
		if :: is_voter(0, 0) -> replica[0].is_leader = 1 :: replica[1].is_leader = 1 fi;
		run node(0); run node(1); run node(2); run node(3)
	}
}
