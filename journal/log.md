# The write-ahead log

Measured on a shared 32-core AMD EPYC virtual machine with Linux 6.18 and ext4.

## Problem

A node at 250 payments/s syncs about a thousand times a second with one or two records each, so the CPU
cost of one sync matters more than bandwidth. Recovery must also tell a torn write from corruption.

## How to sync

2,000 sequential 4 KiB writes, each synced. Ranges cover three alternating runs; times are in µs.

| Method | CPU per sync | p50 | p99 |
|---|--:|--:|--:|
| Append to a growing file, `fdatasync` | 203–214 | 328–363 | 641–852 |
| Overwrite zeros written 1 MiB at a time, `fdatasync` | 137–171 | 196–246 | 431–568 |
| **Overwrite zeros written 64 KiB at a time, `fdatasync`** | 123–142 | 191–196 | 412–735 |
| Overwrite after dropping the page cache, `fdatasync` | 125–134 | 191–207 | 390–470 |
| The same with `O_DSYNC` | 137–145 | 194–208 | 393–553 |
| The same with `O_DSYNC` and `O_DIRECT` | 115–131 | 175–197 | 399–473 |

- Overwriting saves about 38% of the CPU, so segments are zero-filled or recycled.
- Smaller fill writes save about 10%. The likely cause is that large writes create large folios; that was
  not confirmed.
- `O_DSYNC` was expected to win by saving a system call, and did not.
- `O_DIRECT` saves about 7%, but not every file system accepts it, and it needs aligned buffers. Rejected.

`go test -bench . ./internal/disk/wal`, one run, 400-byte records: 215 µs for one record per sync, 213 µs for 64,
and 927 MB/s for 2,048. Creating and closing a new log takes 6.4 ms. It occupies 3 MiB, because segments
double from 1 MiB to 32 MiB.

## Format

- **Each sync is padded to 4 KiB**, so no write touches a block with acknowledged records. The kernel writes
  whole pages anyway, so the cost is space: at a thousand syncs a second the position advances 4 MB/s.
  Positions count the padding, so that a truncation interval in bytes bounds the disk usage.
- **The salt is random for each use of a file.** Positions alone would identify stale groups, but a client
  could then store a value that reads as a later group header.
- **Positions are contiguous across segments.** One rule then detects a damaged group, a shortened file and
  a missing file: a valid header beyond the end of the chain is corruption. Segments need no footer, and the
  next one can be prepared entirely in the background. If it is not ready, the writer extends the current one.
- **Open and Close append an empty group.** At Open it overwrites a torn group's header. Otherwise a second
  torn write with similar content could supply the missing blocks, and the dropped group would reappear.

## What cannot be detected

After a crash, damage that covers the last group and leaves no later header intact reads as a torn write.
Deleting the newest or the oldest segment files also leaves a valid log. Losing the end of the log is the same
as restarting with an old disk, which replica recovery handles.

## Tests

`TestPowerLoss` takes a crash image before every write, with random unsynced blocks and directory entries.
Five planted bugs each failed a test: no data sync, no directory sync after a rename, no empty group at Open,
a constant salt, and truncating 8 KiB too far.

## Deleted files

The independent promise check deleted the `*.log` files of two nodes, as an operator who
frees a full disk might. Both started as current replicas with the state of their last
flush, and 576 keys lost acknowledged writes while the cluster reported no fault. The chain
of group positions finds a gap, but not a missing end.

| Option | Verdict |
|---|---|
| Refuse an engine with state beside a new log | Kept, and the only check at format 1. It misses the likelier mistake of deleting the oldest files |
| Store the checkpoint's position in the engine | Finds a missing start, but not a missing end |
| A small file with the first and last sequence number | Its rewrite needs space, and truncation must work on a full disk |
| The same numbers in the name of an empty file | Chosen. One rename per segment, outside the writer |

The first version assumed that a rename leaves exactly one name. The power-loss test's file
system keeps both, and the stale one later refused a whole log. Both names are valid at the
crash, so recovery keeps one and deletes the other. The released build does not maintain
the file, so it is enforced only once the cluster has an identity.
