// Package raftsnapshot copies the state of a partition to a replica that lacks entries which the
// leader no longer retains. It is unrelated to the snapshots that clients read.
//
// A node has one Slots, each of its loops one Service, and each replica one Sender and one
// Receiver. Only Slots is safe for concurrent use. Chunks are read and staged outside the loop.
// The package does not interpret the Raft message in an offer.
//
// The leader offers a snapshot, and the follower pulls its chunks within a window of up to eight,
// which paces the transfer to the slower side. The follower stages them in an ingestion of the
// engine, and replaces its whole range atomically once Raft has accepted the snapshot. A replica
// without state claims its key range only when it accepts an offer.
//
// A snapshot holds only committed state, so a transfer outlives its sender's term.
// The receiver sends notices to all other replicas meanwhile. Whichever of them
// leads then offers no second snapshot, and has the entries that follow this one.
//
// A transfer continues while its peer is unreachable, since its own chunks can delay the pings. It
// ends when the peer's process is no longer connected, or after a timeout.
//
// A node sends at most four snapshots at once, and receives at most eight. A partition whose
// snapshot did not fit on the disk ignores offers for 5 s, and up to 2 minutes after repeated failures.
package raftsnapshot
