# A replica that ran through a rollback of the others hid it from the archive

**Found by** reading [the first fix](partial-rollback-mixes-archive-histories.md), and reproduced in the simulator.

**Symptom.** The leader is cut off or paused. The others commit, and then return to copies of their volumes. A reader crosses the lost commit without a gap, so its shard can complete an instant of which another shard has half a lost payment.

**Cause.** There were two. A gap was reported to a reader before it only by a process that had itself restarted. And a leader without a quorum never steps down: once the others have forgotten the later term, it continues in its own, and logs no gap at all.

**Fix.** The decision moves from the read to the log. A rollback restarts a majority, and each restart reaches every replica as a new recovery count before any vote or acknowledgement.

- A new leader logs a gap if any replica has restarted since the partition's last timestamp. If it succeeds itself, the gap starts before the entries that it had proposed without a quorum.
- A serving leader logs one at a peer's recovery, unless a quorum of voters has kept running.
- Every reader below the end of a gap gets it. A failover without a restart logs none.

| Option | Why not |
|---|---|
| Report the gap of every failover to every reader | A history check, which needs all partitions, after each failover. It misses the leader that keeps its term |
| A serving leader logs a gap if its clock is 1.5 s old | Tried. The restart of one follower then stopped every lagging reader, which `TestClockGapSeeds` forbids |

**Cost.** A history check after a restart beside an unreachable voter. An ordinary failover saves one entry per partition, and the check.

**Test.** `TestReaderLearnsOfRollbackFromReplicaThatKeptRunning`, with three and five voters, failed in all four variants.
