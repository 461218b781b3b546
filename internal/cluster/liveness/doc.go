// Package liveness detects failures per pair of nodes, so that idle partitions need no
// heartbeats of their own, and finds nodes that are much slower than their peers. Its verdicts
// only time elections and switches; no promise depends on them. Package consensus describes the
// elections that follow.
//
// A Detector performs no I/O and is not safe for concurrent use.
//
// # Failed nodes
//
// Nodes that share a partition ping each other every 100 ms, at about the same wall time, so that
// they wake once for all pings. A ping counts only if it echoes a
// recent ping of the receiver, which detects one-way cuts. A peer is suspected 450 ms after its
// last ping, or at once when its connection closes. Recent scheduling delays and round trips
// extend that timeout to at most 700 ms. A lasting round trip of up to 10 s is no failure, since a
// quorum may need that peer: its echoes only have to keep arriving. After a timeout of a peer's data or control connection,
// the transport puts 9 KiB of padding before the next ping, so a link that loses only large
// packets counts as cut.
//
// # Slow nodes
//
// Pings also carry each node's log latency and its median round trip. A node compares its own
// values with the median of itself and its peers, and may announce one of two states:
//
//   - Degraded: four consecutive samples exceed 20 ms, four times the median and four times the
//     node's scheduling delay. A round trip must also be four times the lowest measured so far.
//     The node hands off its leaders without waiting for its disk, and campaigns last.
//   - Stalled: its log or an event loop makes no progress for 500 ms, or for up to 3 s if the
//     median log is slow too. The node hands off its leaders, and its followers campaign after
//     150 ms. After 5 s it counts as dead.
//
// Pings are few and small, so they pass a saturated or lossy link. A node therefore also compares the
// age of its leaders' uncommitted entries, less the round trip, with that on its peers. It is degraded
// after six slow samples, or more if others lie between them. It then also counts as congested until it has no
// leaders: its peers withhold the appends that no quorum needs, behind which their acknowledgements wait.
//
// A read of the disk that takes as long as a stall degrades a node too. Its log still works, so it can hand off.
//
// # Starved nodes
//
// Every 300 ms a node reads how long its threads have run, and how long they have waited in a run
// queue or for a quota. Waiting counts only up to the time of its CPUs that the node has not used
// itself. Pings carry the ratio of the two. A node is also degraded if, in four consecutive samples,
// it waits a third of the time and its ratio is twice the median, unless half of the nodes would
// then be degraded. That lasts 5 s longer, and twice as long after each recurrence, up to 10 minutes.
//
// A drained node with leaders takes a sample every 100 ms, and one that shows a lack of CPU time lets its handoffs
// preempt its requests. It then counts as congested too. The time that makes a stall grows with the ratio, up to 3 s.
//
// A round trip includes the node's own queues. It counts as slow only while the node has CPU time,
// and only if it is also four times the queue delay of the node's loops.
package liveness
