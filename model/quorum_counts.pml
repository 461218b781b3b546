/*
 * Five voters, of which a restarted one asks three. Nodes 0 and 1 are collectors of conflicting
 * quorums: two candidates of one term, or a leader that replicates an entry and a candidate of a
 * later term that lacks it. A contribution is a vote or an acknowledgement. It carries its sender's
 * recovery counts, and stays deliverable forever.
 *
 * One node loses its disk and restarts, at any step and up to twice. With SECOND_DISK, it does so once,
 * and another node after the first has caught up. Only the counts of these nodes are modelled.
 *
 * Macros named BUG_* plant one bug each.
 */
#include "properties.pml"

#define ONE_QUORUM 1 /* at most one collector ever counts a quorum */

#define NODE_COUNT 5
#define NOBODY 5
#ifdef SECOND_DISK
#define MAX_RESTARTS 1
#else
#define MAX_RESTARTS 2
#endif

mtype = { RUNNING, FIRST_ROUND, SECOND_ROUND };

typedef Replica {
	mtype phase = RUNNING;
	byte contributed;  /* durable; one bit per collector */
	byte floor;        /* the contributions that the replies reported */
	byte count[2] = 1; /* durable; indexed like faulty_node */
	byte replies;      /* of the current round; one bit per node */
	short sent[2]      /* per collector; one bit per vector of counts that was sent */
}

Replica replica[NODE_COUNT];
byte faulty_node[2] = NOBODY;
bit fault_index; /* faulty_node[fault_index] may lose its disk */
byte restart_count;
bit has_quorum[2];
hidden byte i, j, first_vector, second_vector;

#define self replica[n]
#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define has_bit(mask, index) (((mask) >> (index)) & 1)
#define count_bits(mask) (has_bit(mask, 0) + has_bit(mask, 1) + has_bit(mask, 2) + has_bit(mask, 3) + has_bit(mask, 4))
#define VECTOR_COUNT 12
#define get_vector(n) (replica[n].count[0] + 4 * replica[n].count[1])
#define is_superseded(sender, vector, other_vector) \
	(sender == faulty_node[0] && vector % 4 < other_vector % 4 || sender == faulty_node[1] && vector / 4 < other_vector / 4)

#if defined(BUG_INTERSECTION_ALONE)
#define are_consistent true
#elif defined(BUG_COUNTED_CONTRIBUTION_KEPT)
#define are_consistent (!is_superseded(i, first_vector, second_vector) || !is_superseded(j, second_vector, first_vector))
#else
#define are_consistent (!is_superseded(i, first_vector, second_vector) && !is_superseded(j, second_vector, first_vector))
#endif

#ifdef BUG_ONLY_SENDER_COUNT
#define get_sent_vector(n) ((n == faulty_node[0]) * self.count[0] + (n == faulty_node[1]) * 4 * self.count[1])
#else
#define get_sent_vector(n) get_vector(n)
#endif

#ifdef BUG_TWO_REPLIES_SUFFICE
#define has_replies (count_bits(self.replies) >= 2)
#else
#define has_replies (count_bits(self.replies) >= 3)
#endif

#define is_faulty (n == faulty_node[0] || n == faulty_node[1])
#define is_collecting(k) (replica[k].phase == RUNNING && has_bit(replica[k].contributed, k) && !has_bit(replica[k].floor, 1 - k) && !has_quorum[k])
#define can_restart (n == faulty_node[fault_index] && restart_count < MAX_RESTARTS)
#define can_pass_fault (n == faulty_node[0] && fault_index == 0 && restart_count == MAX_RESTARTS && self.phase == RUNNING)
#define is_countable(sender, vector) (sender != n && has_bit(replica[sender].sent[n], vector) && !is_superseded(sender, vector, get_vector(n)))
/* An intact collector that contributed to the other one could never count a quorum. */
#define can_contribute(collector) (self.phase == RUNNING && !has_bit(self.contributed | self.floor, 1 - collector) && (n != 1 - collector || is_faulty))
#define needs_reply(peer) (self.phase == SECOND_ROUND && peer != n && !has_bit(self.replies, peer))

/* The counts of an intact node only grow, so its first message is the least likely to discard another. */
inline contribute(collector) {
	self.contributed = self.contributed | 1 << collector;
	if
	:: is_collecting(collector) && n != collector && (is_faulty || self.sent[collector] == 0) ->
		self.sent[collector] = self.sent[collector] | 1 << get_sent_vector(n)
	:: else
	fi
}

inline stop_collecting() {
	if
	:: n < 2 -> for (i : 0 .. NODE_COUNT - 1) { replica[i].sent[n] = 0 }
	:: else
	fi;
	i = 0
}

/* Any other message could only discard more, so the collector receives just the two that it counts. */
inline count_quorum() {
	for (i : 0 .. NODE_COUNT - 2) {
		first_vector = 0;
		do
		:: replica[i].sent[n] >> first_vector == 0 -> break
		:: else ->
			if
			:: is_countable(i, first_vector) ->
				for (j : i + 1 .. NODE_COUNT - 1) {
					for (second_vector : 0 .. VECTOR_COUNT - 1) {
						has_quorum[n] = has_quorum[n] || is_countable(j, second_vector) && are_consistent
					}
				}
			:: else
			fi;
			first_vector++
		od
	}
	check(ONE_QUORUM, !(has_quorum[0] && has_quorum[1]));
	if :: has_quorum[n] -> stop_collecting() :: else fi
}

inline restart() {
	stop_collecting();
	restart_count++;
	self.phase = FIRST_ROUND; self.floor = 0; self.replies = 0
}

/* No step changes the peers' counts during this round, so it reads its three replies at once. */
inline run_first_round(skipped_offset) {
	for (i : 0 .. NODE_COUNT - 1) {
		if
		:: i != n && i != (n + skipped_offset) % NODE_COUNT ->
#ifndef BUG_COUNT_FROM_OWN_DISK
			self.count[fault_index] = get_max(self.count[fault_index], replica[i].count[fault_index]);
#endif
#ifdef BUG_FLOOR_FROM_FIRST_ROUND
			self.floor = self.floor | replica[i].contributed;
#endif
		:: else
		fi
	}
	self.count[fault_index]++; self.phase = SECOND_ROUND
}

inline ask_peer(peer) {
	self.replies = self.replies | 1 << peer;
	replica[peer].count[fault_index] = get_max(self.count[fault_index], replica[peer].count[fault_index]);
#ifndef BUG_OTHER_COUNTS_NOT_RECOVERED
	self.count[1 - fault_index] = get_max(self.count[1 - fault_index], replica[peer].count[1 - fault_index]);
#endif
#ifndef BUG_FLOOR_FROM_FIRST_ROUND
	self.floor = self.floor | replica[peer].contributed;
#endif
	if :: has_replies -> self.phase = RUNNING; self.replies = 0 :: else fi
}

proctype node(byte n) {
end:
	do
	:: d_step { can_contribute(0) -> contribute(0) }
	:: d_step { can_contribute(1) -> contribute(1) }
	:: d_step { n < 2 && is_collecting(n) -> count_quorum() }
	:: d_step { can_restart -> restart() }
	/* An old disk may keep its contribution, and lose only counts. */
	:: d_step { can_restart -> self.count[0] = 0; self.count[1] = 0; restart() }
	:: d_step { can_restart -> self.count[0] = 0; self.count[1] = 0; self.contributed = 0; restart() }
#ifdef BUG_COUNTS_NOT_DURABLE
	/* With durable counts, the restart of an intact node only disables steps. */
	:: d_step { n != faulty_node[0] -> stop_collecting(); self.count[0] = 1 }
#endif
	:: d_step { needs_reply(0) -> ask_peer(0) }
	:: d_step { needs_reply(1) -> ask_peer(1) }
	:: d_step { needs_reply(2) -> ask_peer(2) }
	:: d_step { needs_reply(3) -> ask_peer(3) }
	:: d_step { needs_reply(4) -> ask_peer(4) }
	:: d_step { self.phase == FIRST_ROUND -> run_first_round(1) }
	:: d_step { self.phase == FIRST_ROUND -> run_first_round(2) }
	:: d_step { self.phase == FIRST_ROUND -> run_first_round(3) }
	:: d_step { self.phase == FIRST_ROUND -> run_first_round(4) }
#ifdef SECOND_DISK
	:: d_step { can_pass_fault && (self.floor & ~self.contributed) == 0 -> fault_index = 1; restart_count = 0 }
	/* A term, unlike a log position, is durable from the end of the recovery. Collector 1 is a candidate. */
	:: d_step { can_pass_fault && self.floor == 2 -> fault_index = 1; restart_count = 0; self.contributed = self.contributed | 2 }
#endif
	od
}

/* Nodes 2 to 4 are symmetric. */
init {
	atomic {
		if :: faulty_node[0] = 0 :: faulty_node[0] = 1 :: faulty_node[0] = 2 fi;
#ifdef SECOND_DISK
		if
		:: faulty_node[0] != 0 -> faulty_node[1] = 0
		:: faulty_node[0] != 1 -> faulty_node[1] = 1
		:: faulty_node[1] = 3
		fi;
#endif
		run node(0); run node(1); run node(2); run node(3); run node(4)
	}
}
