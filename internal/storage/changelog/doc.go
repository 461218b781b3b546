// Package changelog is a partition's redo log of committed changes. It is replicated state, so it survives
// leader changes and restarts and is part of a Raft snapshot. Nothing is logged for a key without a feed.
//
// # Order
//
// A transaction on several partitions is applied after later ones, so changes arrive out of timestamp order.
// The caller supplies the resolved timestamp, at and below which none can arrive any more. A read ends there.
//
// Invariant: no change is added at or below a resolved timestamp that a read has reported, unless the read
// had it among its intents. AddChange asserts it.
//
// Changes stay in memory until the store's next flush, which writes them as blocks, keyed by their last
// position. A record shares a block only if no other can ever fall between them, so blocks never overlap, and a
// read is one seek. Replicas flush at different times, and hold the same changes in different blocks.
//
// # Large transactions
//
// Their changes are logged as their intents become rows, which takes many entries. A reader need not wait for
// that: at the end of a transaction's logged changes it continues with the remaining intents, in key order. Its
// position then also has a key, below which it skips the changes that are logged later.
//
// # Splits
//
// A split moves no change. The child refers a reader of earlier timestamps to its parent, and the parent
// serves the keys that it has given away only up to the split.
//
// # Gaps
//
// A read that would miss a change gets a status instead: after a trim, and after an unsafe recovery or a
// restore, which end the partition's feeds for good.
//
// # Rollbacks
//
// Replicas cannot tell copies of their volumes from a restart. After restarts that may have lost commits, a leader
// therefore gives the feed of an archive an api.Fork. It has a random ID, and stays unchecked until the archive names
// that ID, so no clock decides who learns of it. It starts at the latest checkpoint that the remaining log has.
package changelog
