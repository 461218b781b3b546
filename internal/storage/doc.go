// Package storage is the replicated state of partitions, and the deterministic function that applies
// log entries to it. Nothing here is safe for concurrent use, unless it says so; each event loop has a Store.
//
// The leader decides every request before it proposes an entry, so Partition.Apply checks nothing and
// cannot fail. It passes each entry to the parts of the Partition:
//
//   - Rows are updated in place, and keyed by user key alone, so a split moves no data.
//   - Intents are the writes of large transactions. A commit changes one record, which marks them all.
//   - PreparedSet holds the votes of transactions on several partitions.
//   - Outcomes hold how each transaction ended.
//   - History holds the pins of snapshots, and the undo records that are written while a pin exists.
//   - Changes is the redo log that feeds read; see package changelog.
//   - Clock orders the commits. AdvanceClock is its only rule.
//   - Handoff holds the open transactions that a leader has logged for its successor. It is valid only if
//     sealed, and the first entry of any later term consumes it.
//
// keys.go lists the layout of the engine's keys.
//
// # Write buffer
//
// The engine has no log of its own. A Store buffers the applied writes of its loop, and commits them
// in batches, together with each partition's applied index. After a crash the node's log repeats the rest.
//
// A log may hold entries of format version 1, whose leaders did not bound them. An entry that writes more
// than 64 MiB reaches the engine in parts, each with the position at which to continue after a crash.
//
// # Outcomes
//
// Each flush stores a partition's new outcomes as blocks of up to 4 KiB, ordered by start time. A block is
// never changed, and is deleted whole. Replicas flush at different times, so they hold the same outcomes in
// different blocks. A filter of at most 1 MiB per loop shows that a recent transaction has no outcome. Other
// lookups read the engine. Format versions 1 and 2 stored each outcome under its own key, which is still read.
// Package txn/retention decides which outcomes are deleted.
//
// # Reads and the event loop
//
// The size of a request does not bound what it reads. A Meter therefore counts the bytes read, and a slow
// read by its duration, so that callers can divide their work into steps. Three types keep disk reads off the loop:
//
//   - A Page, or the result of Rows.Detach, is read by a background job from a fixed view of the engine. The
//     loop then reads again only the keys of a Page that were written meanwhile.
//   - A Prober tries the point reads of a request or entry with reads that fail unless the data is in memory,
//     and returns a job that loads the others. On Linux the engine probes with preadv2 and RWF_NOWAIT. That
//     always fails for a value of 2 KiB or more in a table, and for every row in a table on macOS or on a file
//     system without that flag. Those rows are read twice.
//   - A RowLoader loads the rows of many additions, and keeps them in memory, and current, until their commit
//     is applied or aborted.
//
// A loop can still wait for the disk when it
//
//   - resolves intents, tests a range lock against them, or deletes undo records,
//   - applies the outcome of a transaction that was prepared before a restart or a Raft snapshot,
//   - looks up a stored outcome for a repeated request, or for another partition, or
//   - reads a page of 16 KiB or more for the second time, because its request has had to wait.
package storage
