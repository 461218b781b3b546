/*
 * Three voters, any of which may stop cleanly and leave a receipt in the metadata partition, which is
 * a set of linearizable registers here. See package cleanstop and journal/clean-stop-model.md.
 *
 * Node 0 may restart on a copy of its disk from any earlier time, and once its previous process keeps
 * running beside the new one. Any process may fail to reach the metadata partition, or any peer.
 *
 * Terms and logs are reduced to two conflicting values. A process joins a quorum for one only if
 * neither its disk nor its floor has the other. A recovery's count is the epoch of its process.
 *
 * Macros named BUG_* plant one bug each.
 */
#include "properties.pml"

#define AGREEMENT 1 /* no two quorums choose different values */

#ifndef MAX_STARTS
#define MAX_STARTS 3
#endif
#define CLONE 3 /* the slot of the previous process of node 0 */

mtype = { RUNNING, STOPPED, RECOVERING };

typedef Disk {
	byte values;    /* one bit per value */
	byte counts[3]; /* by node */
	byte epoch      /* of the newest known process of node 0 */
}

typedef Receipt { bit is_valid; byte values; byte count }

Disk disk[4];
Disk old_copy;
mtype phase[4] = RUNNING;
byte epoch[4];
byte replies[4];     /* one bit per node */
bit is_refuted[4];   /* a reply has shown a later recovery than the disk */
bit is_consumed[4];  /* the process has consumed a receipt that its disk matches */
bit is_imported[4];  /* it has read the registered processes after its own registration */
Receipt cached[4];   /* the receipt of cached_node, read after the start */
byte cached_node[4];
byte start_count, chosen;
bit has_clone;

byte registered[3]; /* the metadata partition */
Receipt stored[3];

#define get_node(slot) ((slot) == CLONE -> 0 : (slot))
#define get_max(a, b) ((a) > (b) -> (a) : (b))
#define is_admitted(a, b) (get_node(a) != 0 || epoch[a] >= disk[b].epoch)
#define is_connected(a, b) (get_node(a) != get_node(b) && phase[b] != STOPPED && is_admitted(a, b) && is_admitted(b, a))
#define lacks_only(node) ((replies[s] | 1 << n | 1 << (node)) == 7)

#ifdef BUG_DISK_NOT_COMPARED
#define matches_receipt true
#else
#define matches_receipt ((disk[s].values & stored[n].values) == stored[n].values && disk[s].counts[n] == stored[n].count)
#endif

#ifdef BUG_START_IGNORES_COUNT
#define can_omit_voter (is_consumed[s] && is_imported[s])
#else
#define can_omit_voter (is_consumed[s] && is_imported[s] && !is_refuted[s])
#endif

#ifdef BUG_PROBE_IGNORES_COUNT
#define is_cache_current true
#else
#define is_cache_current (disk[s].counts[cached_node[s]] <= cached[s].count)
#endif

#ifdef BUG_READER_NOT_REGISTERED
#define can_read true
#elif defined(BUG_READER_SKIPS_IMPORT)
#define can_read (registered[n] == epoch[s])
#else
#define can_read (registered[n] == epoch[s] && is_imported[s])
#endif

inline copy_disk(target, source) {
	target.values = source.values;
	for (i : 0 .. 2) { target.counts[i] = source.counts[i] }
	i = 0
}

inline clear_recovery() {
	replies[s] = 0; is_refuted[s] = 0; is_consumed[s] = 0; is_imported[s] = 0;
	cached[s].is_valid = 0; cached[s].values = 0; cached[s].count = 0; cached_node[s] = 0
}

inline start_process() {
	start_count++; epoch[s]++; phase[s] = RECOVERING; clear_recovery();
	/* An unused copy would only multiply the states. */
	if :: start_count == MAX_STARTS -> old_copy.values = 0; old_copy.counts[0] = 0; old_copy.counts[1] = 0; old_copy.counts[2] = 0 :: else fi
}

inline finish_recovery() { phase[s] = RUNNING; disk[s].counts[n] = epoch[s]; clear_recovery() }

inline ask_peer(peer) {
	d_step {
		phase[s] == RECOVERING && is_connected(s, peer) && !(replies[s] >> get_node(peer) & 1) ->
		replies[s] = replies[s] | 1 << get_node(peer);
		is_refuted[s] = is_refuted[s] || disk[peer].counts[n] > disk[s].counts[n];
		disk[s].values = disk[s].values | disk[peer].values;
		for (i : 0 .. 2) { if :: i != n -> disk[s].counts[i] = get_max(disk[s].counts[i], disk[peer].counts[i]) :: else fi }
		i = 0;
		disk[peer].counts[n] = epoch[s];
		if
		:: n == 0 -> disk[peer].epoch = epoch[s]
		:: else -> disk[s].epoch = get_max(disk[s].epoch, (get_node(peer) == 0 -> epoch[peer] : disk[peer].epoch))
		fi
	}
}

inline read_receipt(node) {
	d_step {
		phase[s] == RECOVERING && node != n && can_read && stored[node].is_valid && !cached[s].is_valid && !(replies[s] >> node & 1) ->
		cached[s].is_valid = 1; cached[s].values = stored[node].values; cached[s].count = stored[node].count; cached_node[s] = node
	}
}

/* The values are symmetric, so the first quorum chooses 1. */
inline choose_value(peer) {
	d_step {
		s < peer && phase[s] == RUNNING && phase[peer] == RUNNING && is_connected(s, peer) && (!chosen || !disk[s].values && !disk[peer].values) ->
		check(AGREEMENT, !chosen);
		chosen = 1; disk[s].values = 1; disk[peer].values = 1
	}
}

proctype process(byte s) {
	byte n = get_node(s);
	byte i;
end:
	do
	:: d_step { s != CLONE && start_count < MAX_STARTS -> start_process() }
	/* A copy from the middle of a recovery only knows more than the one from before it. */
	:: d_step { s == 0 && start_count < MAX_STARTS && phase[0] != RECOVERING -> copy_disk(old_copy, disk[0]) }
	:: d_step { s == 0 && start_count < MAX_STARTS -> copy_disk(disk[0], old_copy); start_process() }
	:: d_step {
		s == 0 && start_count < MAX_STARTS && !has_clone && phase[0] == RUNNING ->
		has_clone = 1; copy_disk(disk[CLONE], disk[0]); epoch[CLONE] = epoch[0]; phase[CLONE] = RUNNING;
		copy_disk(disk[0], old_copy); start_process()
	}
	/* The store is conditional on the registration, so a late request has no effect. */
	:: d_step {
		phase[s] == RUNNING && registered[n] == epoch[s] ->
		stored[n].is_valid = 1; stored[n].values = disk[s].values; stored[n].count = disk[s].counts[n];
#ifndef BUG_ACKNOWLEDGEMENT_AFTER_RECEIPT
		phase[s] = STOPPED
#endif
	}
	:: d_step {
		phase[s] != STOPPED && registered[n] < epoch[s] ->
		registered[n] = epoch[s]; is_consumed[s] = phase[s] == RECOVERING && stored[n].is_valid && matches_receipt;
#ifndef BUG_RECEIPT_NOT_CONSUMED
		stored[n].is_valid = 0; stored[n].values = 0; stored[n].count = 0
#endif
	}
	:: d_step {
		phase[s] == RECOVERING && registered[n] == epoch[s] && !is_imported[s] ->
		is_imported[s] = 1;
#ifndef BUG_PROCESSES_NOT_IMPORTED
		if :: n != 0 -> disk[s].epoch = get_max(disk[s].epoch, registered[0]) :: else fi
#endif
	}
	:: ask_peer(0) :: ask_peer(1) :: ask_peer(2) :: ask_peer(CLONE)
	:: read_receipt(0) :: read_receipt(1) :: read_receipt(2)
	:: d_step { phase[s] == RECOVERING && lacks_only(n) -> finish_recovery() }
	:: d_step { phase[s] == RECOVERING && replies[s] && can_omit_voter -> finish_recovery() }
	:: d_step {
		phase[s] == RECOVERING && cached[s].is_valid && lacks_only(cached_node[s]) && is_cache_current ->
#ifndef BUG_RECEIPT_IS_NO_FLOOR
		disk[s].values = disk[s].values | cached[s].values;
#endif
		finish_recovery()
	}
	:: choose_value(1) :: choose_value(2) :: choose_value(CLONE)
	od
}

init {
	atomic { phase[CLONE] = STOPPED; run process(0); run process(1); run process(2); run process(CLONE) }
}
