/*
 * A recovery whose probes are relayed. Node 1 has an earlier process, which may still run, and a
 * later one on an old or empty disk. The later one reaches node 2, which forwards its probes to
 * node 0. check.sh verifies that no leader lacks the acknowledged entry.
 *
 * A log is one bit: whether it has the entry, which node 0 proposes. recovery.pml covers marks
 * and the second round. A relayed probe and its reply may be delayed for any time.
 *
 * With STALE_PROBE, both processes of node 1 use its intact disk in turn, and node 0 then loses
 * its disk while a relayed probe of the earlier process is in transit.
 *
 * Macros named BUG_* plant one bug each.
 */

#define EARLIER 1
#define LATER 2

bit has_entry[3];
bit is_leading = 1; /* node 0 */
bit is_acknowledged;
/* The newest process of node 1 that node 0 has admitted. */
byte admitted = EARLIER;
/* The recovery of the later process. */
bit has_probe, has_reply, reply_entry, is_recovered, floor;
/* The recovery of node 0 after the loss of its disk. */
bit is_wiped, has_stale_probe = 1, has_floor, floor_of_node_1, floor_of_node_2;

#ifdef BUG_RELAY_DOES_NOT_FENCE
#define admit_relayed_process skip
#else
#define admit_relayed_process admitted = LATER
#endif

#ifdef BUG_RELAYED_PROCESS_NOT_CHECKED
#define accepts_stale_probe true
#else
#define accepts_stale_probe (admitted == EARLIER)
#endif

inline elect_node_2() {
	assert(has_entry[2] || !is_acknowledged);
	is_leading = 0
}

active proctype partition() {
end:
	do
	:: d_step { is_leading -> has_entry[0] = 1 }
	:: d_step { is_leading && has_entry[0] -> has_entry[2] = 1; is_acknowledged = 1 }
#ifdef STALE_PROBE
	:: d_step { is_leading && has_entry[0] && is_recovered -> has_entry[1] = 1; is_acknowledged = 1 }
	:: d_step { is_recovered && !is_wiped -> is_wiped = 1; is_leading = 0; has_entry[0] = 0; admitted = EARLIER }
	/* The replies to node 0, of which that of node 1 admits its process. */
	:: d_step { is_wiped && !has_floor -> has_floor = 1; admitted = LATER; floor_of_node_1 = has_entry[1]; floor_of_node_2 = has_entry[2] }
	/* A probe of another process than the one that replied lowers the floor to its log. */
	:: d_step { has_stale_probe && accepts_stale_probe -> has_stale_probe = 0; floor_of_node_1 = 0 }
	:: d_step { has_floor && has_entry[2] >= (floor_of_node_1 || floor_of_node_2) -> elect_node_2() }
#else
	/* The earlier process acknowledges the entry, which the later one's disk lacks. */
	:: d_step { is_leading && has_entry[0] && admitted == EARLIER -> is_acknowledged = 1 }
#endif
	:: d_step { !is_recovered -> has_probe = 1 }
#ifdef BUG_RELAY_NODE_ANSWERS
	:: d_step { has_probe -> has_probe = 0; has_reply = 1; reply_entry = has_entry[2] }
#else
	:: d_step { has_probe -> has_probe = 0; admit_relayed_process; has_reply = 1; reply_entry = has_entry[0] }
#endif
	:: d_step { has_reply && !is_recovered -> is_recovered = 1; floor = reply_entry || has_entry[2] }
	:: d_step { is_recovered && has_entry[2] >= (floor || has_entry[1]) -> elect_node_2() }
	od
}
