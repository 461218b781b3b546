# Deletes exhaust the small disks of followers

Fixed in two steps. The second is [at the end](#the-node-that-stayed-full).

- **Found by:** a model tester, with the fix of [the log's size](log-outgrows-small-disk.md).
- **Symptom:** 16 writers filled three disks of 200 MiB with rows of 1 KB, and then deleted absent keys of 4 KB. One or two nodes exited with `write-ahead log: append: no space left on device` (6 of 6 runs). Disks of 400 and 800 MiB withstood it (3 runs). Before that fix the load failed too (5 of 5), but its deletes timed out, and no node exited.
- **Later runs of another tester:** both followers exited with no free byte, and could not start until their disks were enlarged: 2 of 2 runs on 200 MiB, 3 of 4 on 400 MiB, and 1 of 1 on 800 MiB with 35 s of deletes. Before that fix, only the last case failed so, on one node. The release of format version 2 left one node so on 400 MiB. Keys of 40 bytes, and a disk of 4,400 MiB, passed (1 run each). The fix stays, because its bug needed only ordinary deletes.
- **Cause:** deletes waited only for the leader's checkpoint. A follower whose checkpoint was behind kept appending.
- **Failed attempt:** a follower with an exhausted disk dropped entries while its checkpoint was behind, as a learner does. No node exited, but commits timed out (4 of 4). Its effect on reads, elections and larger disks was not tested, so it was left out.
- **Second failed attempt:** a follower's flush waits in `reclaimBeforeFlush`. Skipping that wait during a backlog still failed 1 of 2 runs.
- **Fix:** a full, backlogged voter stops advancing the applied index that it reports. It still acknowledges entries, so reads, elections and proposed commits go on. Its leader delays commits of only deletes while that index is behind: for up to a minute, or without a limit if the quorum needs the voter. No message changed. The report stops only at format version 3, since an earlier leader would slow the voter's catch-up.
- **Third failed attempt:** waiting only while no majority has space. Free space fluctuates around the reserve, and one node still exited (1 of 8 runs).
- **Measured:** no node exited in 14 runs: 10 on 200 MiB, 3 on 400 MiB and 1 on 800 MiB. In the 11 with 25 s of deletes, none failed, the slowest took 4.6 s, and all nodes restarted. The runs also showed [a blocked demotion](demotion-of-full-voter-blocks-partition.md).
- **Cost:** one full follower can delay commits of only deletes, although a majority has space.
- **What remains:** in 3 of the 10 runs on 200 MiB, one node ended with 6 to 8 MiB free and a log of 63 to 75 MiB. In the two that went on, it stayed so after a restart. Probably its unflushed deletes accumulate before its disk counts as full. Such a node could still exit if it stays a voter, and deletes continue after the minute.
- **Tests:** `TestDeletesWaitForBackloggedMajorityOfFullFollowers` and `TestDeletesWaitForOneBackloggedFollowerUntilTimeout` fail without the fix.

## The node that stayed full

The same causes kept a node full after [many small deletes](many-small-deletes-exhaust-full-disk.md) beside another program's files.

- **Causes:**
  - The log could grow by three checkpoint intervals before deletes waited, whatever the free space. With 96 MiB free on a disk of 2,000 MiB, that was 190 MiB.
  - The records from during a checkpoint's flush did not count toward the next one, and only an append began one. A node that refused or dropped further entries kept them.
  - A memtable had at least 32 MiB, so on a disk of 200 MiB the reserve files covered neither of the two unflushed ones.
  - Up to five spare segments of the log held space that the compactions lacked.
- **Fix:** on a full disk the interval is a sixteenth of the free space, and counts from the previous checkpoint's own records. The node tests it every 2 s. Memtables shrink to 4 MiB on disks below 2 GiB. A job that fails for lack of space after the reserve file is gone deletes all spare segments but one.
- **Measured**, on three shared CPUs:

| Case | Before | After |
|---|---|---|
| Three disks of 200 MiB, the script of `e2e/knownissues` | One node stayed full in 1 of 4 runs | None in 7 runs; the lowest sample had 15 MiB free |
| One disk of 2,000 MiB with 2 MiB left, 128 callers with 600 deletes each | Stuck at 8 to 10 MiB in 2 of 2 runs | All 300,000 rows were deleted in 56 s, with at least 53 MiB free in the samples (1 run) |

- **Cost:** more checkpoints on a full disk, and more flushes on a disk below 2 GiB. Under that load, 308 calls failed retryably while they waited for compactions.
- **Tests:** `TestLogOfFullDiskFollowsFreeSpace` and `TestTwoMemtablesFitInHalfOfTheReserve` fail without the fix. `TestLogContinuesAfterReleaseOfSpares` covers the segments, and `deletes-exhaust-small-disks` must now pass.
