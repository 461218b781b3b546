/*
 * Specifies a design that the product does not implement yet: see journal/clean-stop-model.md.
 *
 * Three voters, of which node 0 stops cleanly up to MAX_STOPS times. Each stop sends a receipt to the metadata
 * partition, and that request stays deliverable forever. A start may ignore the metadata partition
 * and ask all voters. Any one node may restart on a copy of its disk from any earlier time.
 *
 * A log is one bit. As in recovery.pml, terms are not modelled. Only the recovery count of node 0
 * is modelled, and only the node with the old disk has a floor.
 *
 * Macros named BUG_* plant one bug each.
 */
#include "properties.pml"

#define DURABILITY   1 /* no leader lacks the committed entry */
#define AVAILABILITY 2 /* with a stored receipt and an intact disk, either peer suffices for the start */

#define NOBODY 3
#ifndef MAX_STOPS
#define MAX_STOPS 1
#endif
#define MAX_COUNT (3 - MAX_STOPS)

mtype = { RUNNING, STOPPED, STARTED, RECOVERING, CONSUMED };

typedef Disk {
	bit has_entry;
	byte count;     /* the recovery count of node 0 */
	byte receipt_id /* the last write of a clean stop, or 0 */
}

Disk disk[3];
Disk old_copy;               /* of faulty_node */
Disk receipt[MAX_STOPS + 1]; /* by ID, which stands for the process epoch and a nonce */
mtype phase[3] = RUNNING;
byte replies[3];       /* one bit per node */
byte used_receipt[3];  /* the receipt that replaced the reply of node 0 */
byte stop_count;
byte stored_id, consumed_id; /* the state of the metadata partition */
byte faulty_node;
bit floor;
byte leader = NOBODY;
bit counted[3];
bit is_committed;
bit is_cleanly_stopped; /* node 0 has done nothing since its stop; only for AVAILABILITY */

#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define other(n, k) ((n + 1 + k) % 3)
#define can_vote(n, candidate) (phase[n] == RUNNING && disk[candidate].has_entry >= (disk[n].has_entry || n == faulty_node && floor))
#define needs_reply(peer) (phase[n] == RECOVERING && !(replies[n] >> peer & 1))

#ifdef BUG_CONSUMED_RECEIPT_ANSWERS
#define can_read_receipt (stored_id > 0)
#else
#define can_read_receipt (stored_id > consumed_id)
#endif

#ifdef BUG_DISK_NOT_COMPARED
#define can_consume_receipt (stored_id > consumed_id)
#elif defined(BUG_RECEIPT_IGNORED)
#define can_consume_receipt false
#else
#define can_consume_receipt (stored_id > consumed_id && disk[0].receipt_id == stored_id)
#endif

#ifdef BUG_START_IGNORES_COUNT
#define confirms_count(peer) true
#else
#define confirms_count(peer) (disk[peer].count <= disk[0].count)
#endif

#ifdef BUG_PROBE_IGNORES_COUNT
#define is_receipt_superseded false
#else
#define is_receipt_superseded (used_receipt[n] > 0 && receipt[used_receipt[n]].count < disk[n].count)
#endif

#ifdef BUG_RECEIPT_BELOW_FLOOR
#define can_write_receipt (phase[0] == RUNNING)
#else
#define can_write_receipt can_vote(0, 0)
#endif

inline copy_disk(target, source) {
	target.has_entry = source.has_entry; target.count = source.count; target.receipt_id = source.receipt_id
}

inline set_leader(next) { leader = next; counted[0] = 0; counted[1] = 0; counted[2] = 0 }

inline restart() {
	phase[n] = (n == 0 -> STARTED : RECOVERING);
	replies[n] = 0; used_receipt[n] = 0;
	floor = floor && n != faulty_node;
	if :: leader == n -> set_leader(NOBODY) :: else fi
}

inline accept_reply(peer, source) {
	replies[n] = replies[n] | 1 << peer;
	floor = floor || n == faulty_node && source.has_entry;
	disk[n].count = get_max(disk[n].count, source.count)
}

inline ask_peer(peer_id) {
	accept_reply(peer_id, disk[peer_id]);
	if :: n == 0 -> disk[peer_id].count = disk[0].count :: else fi;
	if :: leader == peer_id -> counted[n] = 0 :: else fi
}

proctype node(byte n) {
end:
	do
	/* The restart of an intact peer only disables steps. */
	:: d_step { n == 0 || n == faulty_node -> restart() }
	:: d_step { n == faulty_node -> copy_disk(old_copy, disk[n]) }
	:: d_step { n == faulty_node -> copy_disk(disk[n], old_copy); restart() }
	:: d_step {
		n == 0 && can_write_receipt && stop_count < MAX_STOPS ->
		stop_count++;
		disk[0].receipt_id = stop_count;
		copy_disk(receipt[stop_count], disk[0]);
#ifndef BUG_ACKNOWLEDGEMENT_AFTER_RECEIPT
		restart(); phase[0] = STOPPED; is_cleanly_stopped = 1
#endif
	}
	:: d_step {
		phase[n] == STARTED && can_consume_receipt ->
#ifndef BUG_RECEIPT_NOT_CONSUMED
		consumed_id = stored_id;
#endif
#ifdef BUG_CONSUMPTION_DELETES_RECORD
		consumed_id = 0; stored_id = 0;
#endif
		phase[0] = CONSUMED; disk[0].receipt_id = 0; is_cleanly_stopped = 0
	}
	:: d_step { phase[n] == CONSUMED && (confirms_count(1) || confirms_count(2)) -> phase[0] = RUNNING }
	:: d_step {
		n == 0 && n != faulty_node && is_cleanly_stopped && stored_id == stop_count ->
		check(AVAILABILITY, can_consume_receipt && confirms_count(1) && confirms_count(2))
	}
	/* The first round of a recovery without a receipt. */
	:: d_step {
		phase[n] == STARTED && disk[0].count < MAX_COUNT && disk[1].count < MAX_COUNT && disk[2].count < MAX_COUNT ->
		disk[0].count = get_max(disk[0].count, get_max(disk[1].count, disk[2].count)) + 1;
		phase[0] = RECOVERING; disk[0].receipt_id = 0; is_cleanly_stopped = 0
	}
	:: d_step { needs_reply(other(n, 0)) && phase[other(n, 0)] != STOPPED -> ask_peer(other(n, 0)) }
	:: d_step { needs_reply(other(n, 1)) && phase[other(n, 1)] != STOPPED -> ask_peer(other(n, 1)) }
	:: d_step { n != 0 && needs_reply(0) && can_read_receipt -> used_receipt[n] = stored_id; accept_reply(0, receipt[stored_id]) }
	:: d_step {
		phase[n] == RECOVERING && (replies[n] | 1 << n) == 7 && !is_receipt_superseded ->
		phase[n] = RUNNING; replies[n] = 0; used_receipt[n] = 0
	}
	:: d_step {
		can_vote(n, n) && (can_vote(other(n, 0), n) || can_vote(other(n, 1), n)) ->
		check(DURABILITY, disk[n].has_entry || !is_committed);
		set_leader(n)
	}
	:: d_step { leader == n -> disk[n].has_entry = 1 }
	:: d_step { leader != NOBODY && leader != n && phase[n] == RUNNING -> disk[n].has_entry = disk[leader].has_entry; counted[n] = disk[n].has_entry }
	:: d_step { leader == n && (counted[other(n, 0)] || counted[other(n, 1)]) -> is_committed = 1 }
	od
}

proctype store_receipt(byte id) {
end:
	do :: d_step { id <= stop_count && id > stored_id -> stored_id = id } od
}

/* Nodes 1 and 2 are symmetric. */
init {
	atomic {
		if :: faulty_node = 0 :: faulty_node = 1 fi;
		run node(0); run node(1); run node(2); run store_receipt(1); run store_receipt(2)
	}
}
