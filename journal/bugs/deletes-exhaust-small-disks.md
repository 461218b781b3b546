# Deletes exhaust the small disks of followers

The exits are fixed. One node can still stay full, which is a known issue.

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
- **Tests:** `TestDeletesWaitForBackloggedMajorityOfFullFollowers` and `TestDeletesWaitForOneBackloggedFollowerUntilTimeout` fail without the fix. `deletes-exhaust-small-disks` in `e2e/knownissues` is the expected failure for what remains.
