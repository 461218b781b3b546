// Package datadir guards a node's data directory: one process at a time uses it, only as the node
// that created it, and a copy does not pass for the original.
//
//   - identity.json names the node, its cluster and the directory's format version.
//   - processes.json holds the newest process epoch of each node.
//   - wal holds the write-ahead log, and wal/retained the log that other replicas lack.
//   - state holds the storage engine.
//   - wal/origin.json holds its own inode generation and birth time, or on Btrfs its inode number.
//
// Open syncs every file, since the directory may be a fresh copy that exists only in the page cache.
//
// # Copies
//
// A copy of wal/origin.json contradicts its content. A node replaces the file at each start and
// in each second with writes, so that also holds for an earlier copy that is restored by overwriting
// it. The file keeps that evidence, a dropped tail of the log, and an operator's confirmation until
// the replicas have logged them. A confirmation covers only the latest copy, and not its source.
//
// Invariant: file identity only adds suspicion. A snapshot of a volume preserves it, and a file
// system other than ext4, XFS, Btrfs, ZFS or those of macOS has none, so a match proves nothing.
//
// # The locks
//
// An asynchronous write can outlast its process. Open therefore also waits for the I/O lock, which belongs
// to the open file, and which package memoryholder keeps until those writes have ended. Releases of format
// version 3 lock the whole file, so they wait for it too.
//
// The process lock is a POSIX record lock, for which the kernel reports the holder. It belongs to the
// process, so a process must not call Open twice, or GetOwnerPID after Open, on the same directory.
package datadir
