# Deletes freed nothing behind a backlog of memtables

**Found by** a model tester, whose node stayed full in 3 of 3 runs when another program filled its disk directly after an unthrottled load.

**Symptom.** One node on an ext4 disk of 3,000 MiB received 100,000 rows of 8,000 bytes from 64 writers. Another program then left 2 MiB free, and 90% of the rows were deleted. No space returned, and puts failed with `ErrDiskFull`. On a tmpfs the flushes kept up, and writes resumed.

**Cause.** The log outran the flushes, and about 400 MiB of memtables were queued. Only bulk writes wait for such a backlog; other commits wait from 1 GiB. The [reserve file](deletes-free-nothing-behind-large-flush-or-compaction.md) covers two memtables. Memtables are flushed in order, so the deletes never reached a table, and the log could not be truncated either. The backlog also counted as free space when the node admitted writes.

**Fix.** The file `reserve-backlog` has the size of the memtables that wait behind the one being flushed. It is resized whenever one is queued or flushed, and released together with the reserve file. It leaves half of the reserve free, so it does not take back released space.

| Case | Writes resumed before | With the file |
|---|---|---|
| Backlog of about 400 MiB | 0 of 1 | 2 of 2 |
| The same, and the node is down while the disk is filled | 0 of 1 | 1 of 1 |
| Backlog of 764 MiB | not run | 1 of 1 |
| Rows of 1,000 bytes, backlog of 255 MiB | not run | 1 of 1 |
| No other program, disks of 1,400 and 2,000 MiB | 2 of 2 | 2 of 2 |

All builds logged the size of the queue, and copied no values in compactions while space was low.

**Rejected without a trial.** Commits could wait once two memtables are queued. That would block the event loops for a whole flush, and with them reads and heartbeats.

**Cost.** While flushes are behind, a nearly full disk refuses writes earlier, by the size of the backlog. The two small disks above accepted 31% and 25% fewer rows before their first refusals. A node whose flushes keep up creates no file.

**Limit.** The file stops growing when half of the reserve is left, and deletes and a follower's entries can still be queued then. If another program also takes the released space, nothing can be written, as before.

**Tests.** `TestNodeReservesSpaceForMemtablesThatWaitForAFlush` fails without the fix, and needs permission to mount. `TestBacklogCountsMemtablesBehindTheFlushedOne`, `TestBacklogFileGrowsShrinksAndIsReleased` and `TestBacklogFileFillsDiskButLeavesHalfOfReserve` cover the parts.
