// Package wal is a node's write-ahead log: opaque records in segment files, made durable by
// group commit. All replicas of a node share it.
//
// One goroutine writes and syncs everything appended since its last sync, as one group. Another
// prepares the next segment, so that the writer only overwrites allocated blocks and never waits
// for a directory. A checkpoint calls Truncate every 128 to 512 MiB, depending on the node's
// memory, and the freed segments are reused. On a disk under 4 GiB, that interval is 1/32 of the
// disk, and a segment is a quarter of the interval instead of 32 MiB. A full disk is truncated after
// a sixteenth of its free space.
//
// On Linux a group is one asynchronous write with O_DIRECT and O_DSYNC. The writer waits for records
// and completions in a poller.Waiter. After JoinPoller it runs between the turns of the event loops,
// on their thread. Even io_submit can block on a stalled disk, and another thread then takes over the loops.
//
// # The end of the log
//
// A torn write and a write that was damaged after its sync look the same. Open refuses an invalid
// group if one of these proves that it was synced:
//
//   - A later group, which is written only once its predecessor is durable.
//   - The trailer, an empty group. Its header is written to a file of its own after each sync and
//     before the acknowledgements, so it outlasts a crash of the process at once. Once the log has
//     been idle for 10 ms, it is synced at the end of the segment, where the next group overwrites it.
//   - Options.SyncMarker, which advances every second, in Close, and before a write that extends a
//     segment is acknowledged. It also outlasts damage to the whole end of a segment.
//
// Only the last write is thus in doubt. Open reports it to Options.HandleTail, and then drops it. It
// writes the last valid group again, since a failed sync leaves that only in the page cache.
//
// On a device whose sectors exceed 4 KiB, a group shares its sector with earlier ones. A torn sector
// then reads as corruption.
//
// Invariant: Open changes no segment before it has checked the whole log and reported its tail.
//
// # Concurrency
//
// A Log is safe for concurrent use. Append does not block, so the caller must bound the bytes that
// it has in flight. Callbacks run on the writer goroutine and must not block.
package wal
