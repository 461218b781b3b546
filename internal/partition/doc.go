// Package partition runs the replicas of one node. It has their lifecycle and their splits, and
// connects the packages that implement each mechanism:
//
//	admission     permits that bound a loop's work in progress
//	claims        the key ranges that the replicas occupy in the engine
//	consensus     Raft and its elections
//	digest        hashes of a replica, for a comparison with the others
//	handoff       planned switches
//	loadsample    the partitions and keys that cause a loop's load
//	membership    the next change of a partition's voters and learners
//	prefetch      disk reads that must not block a loop
//	proposal      a leader's unapplied entries and their batching
//	raftlog       hard state and entries, in memory and on the disk
//	raftsnapshot  copies of a partition for a replica that lacks entries
//	rejoin        recovery after a restart, with a disk that may be old
//	replication   a leader's appends and their flow control
//
// A [ReplicaStore] divides the replicas among workers, one for each event loop, by partition ID.
// Its methods are safe for concurrent use. Everything else runs on the loop of its worker, as a
// deterministic state machine whose clock, randomness, network and disk come from a
// nodeenv.Environment. While a replica leads, it has a leader, which lasts for one term and serves
// requests through a txn.Manager.
//
// # A turn
//
// Requests and messages only change memory and mark their replica as dirty. At the end of the
// turn, each dirty replica submits its proposals and carries out the output of its consensus
// group (ready.go): it appends entries, applies the committed ones and queues messages. The worker
// then writes all records with one append, and flushes each connection once. The appends,
// heartbeats and answers to a node travel in one frame (outbox.go, raft_frames.go). Votes and
// acknowledgements wait for the sync. An idle replica is not ticked, and sends nothing.
//
// A request that finds no serving leader is parked for up to a second, and then redirected (call.go).
//
// # Lifecycle
//
// A replica without state recovers like any other, and then votes under the same restriction. It
// claims its key range only when it accepts a snapshot. A node that has missed a split therefore
// votes in the new partition before its replica of the parent has caught up. Applying the split
// then gives that replica its state (empty_replica.go, split.go). If a start finds committed
// entries without their state, it logs a warning, and the replica counts as having lost data.
//
// A replica deletes itself when a committed descriptor omits it (removal.go, split_off_rows.go).
// One that moves back to a node is created only once the engine durably holds that removal.
//
// An unsafe recovery makes the best replica the only voter, at a term and an index so high that
// all others need a snapshot. A run first takes a lock on every answering node, which fails if
// another run has acted since its survey. The chosen replica then asks the other replicas itself,
// immediately before it acts (unsafe_recovery*.go). It replaces the children of diverged splits
// that share an ID or a start by new partitions.
//
// # Bounds on work
//
// No payment can overtake an entry that is in the log. A spill is therefore logged in entries of
// 64 KiB, and a partition has a window of 512 KiB of unapplied bulk entries. A loop has twice
// that. Bulk entries also wait while the engine's flushes or compactions are behind, and for a
// follower that catches up, unless that has made no progress for a second (bulk.go).
//
//   - A leader has up to 32 MiB of unapplied entries. It steps down rather than log one that
//     exceeds a peer message. Such an entry in a log of format version 1 cannot have reached
//     another replica, so a start replaces it and its successors by empty entries.
//   - A follower applies 32 entries at a time, and continues in the next turn once it has read a
//     step of 4 MiB.
//   - A loop queues 131,072 messages of peers, and drops further ones.
//   - Of unanswered heartbeats, recovery probes and campaigns, a loop repeats 128 each per 100 ms
//     on time. Beyond that it spaces them in proportion to their number, by up to 5 s.
//   - A turn collects the status of 512 replicas.
//
// A voter with a full disk stops advancing the applied index that it reports while its flushes,
// compactions or checkpoints are behind. When it acknowledges an append without reporting the
// entries that it could have applied by then, its leader delays commits of only deletes (disk_space.go).
package partition
