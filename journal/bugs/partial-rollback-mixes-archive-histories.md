# A rollback of only some partitions mixes an archive's histories

[Forks](rollback-while-timestamps-are-ahead-mixes-archive.md) have since replaced the gaps of this fix, and its tests have their name.

**Found by** reading the [history check](../archive-destination-is-truth.md), and then reproduced on six real processes.

**Symptom.** The three voters of one partition return to copies of their volumes, and the metadata partition does not. The archive continues without an error. A restore has a row that the cluster lost, and also one that was committed after the rollback. The cluster never held both.

**Cause.** The history check runs when a coordinator starts, and compares only what lies above the stored progress. Here the coordinator stays, and the lost commits lie below that progress. A reader's position is only a timestamp, so the partition serves it from its new history. By the same cause, snapshots of different instants go unnoticed if no lost commit lies above the progress; that variant was not run.

**Failed attempt.** Each log task first compared all digests of its shard since the start of the generation. With the nodes down for 6 s, it found the rollback and took a new base copy, 2 of 2 times. With a prompt restart it missed it, 3 of 3 times: no task stalls for long enough to be started again. It would also read up to 6 hours of changes at every move of a task, against a promised lag of 10 s, and would take the feed's expiry for a gap. It was discarded.

**Fix.** The nodes cannot tell such a volume from a restart, and terms do not show it, since both histories use the same ones. But all lost commits have timestamps between the partition's clock and the wall time at which its next leader starts. That leader logs this *gap* as its first proposal, and a page of changes reports it in two cases:

| The reader's position | Reported | Why |
|---|---|---|
| Inside the gap | Always | It may have archived lost commits of this partition. After an ordinary failover, only a task that has moved starts there |
| Before the gap | If the leader's process started after the gap began | Another shard may have archived the other half of a lost payment |

The log task then discards its unwritten changes and ends. The coordinator runs one history check for all such tasks, which compares each shard from the start of its own gaps. A base task copies its shard again if a piece has a timestamp inside a gap, since the log may never have read that piece's lost commits.

| Option | Why not |
|---|---|
| The gap ends at the first clock after the term's start, without an entry | The outcome of a prepared transaction, or a late snapshot read, would end it at a lost timestamp |
| A gap for every term | Constant switches would fill any bounded list. A planned switch has one only if its process is newer than the clock |
| The reader checks that its last change still exists | A moved task would need that change for each partition in the stored progress |
| Each task checks by itself | It must check all shards, which is quadratic after a restart of the cluster |
| All shards are compared from the earliest gap | After a long outage of one partition, the others may have trimmed those changes |

**Cost.** One entry per failover of a partition with a feed, and up to 32 gaps in its state, of which the oldest absorbs the next. A log task that meets a gap waits for a check that needs all partitions. The payment path is unchanged.

**Not covered.** Gaps need format version 5. While a partition's clock is ahead of the wall time, both histories use the same timestamps, so there is no gap (`TestKnownIssueRollbackHasNoGapWhileTimestampsAreAhead`). [A later fix](surviving-replica-hides-rollback-from-archive.md) covers a replica that keeps running, and replaces the table of positions above.

No fix is possible before version 5. The voters of the partition and the coordinator may then all run the release, which logs no gap and runs no check. An upgraded coordinator gets the same pages from such a leader after a rollback as after a restart. Comparing all digests instead is the failed attempt above. The mixture ends with the next base copy.

Four designs for timestamps that are ahead were worked out and rejected, without being built:

| Option | Why not |
|---|---|
| The gap ends above the cluster's `wallclock.Peak` | The clock must pass the end of a gap, so a restart would date all commits at the highest time that the clocks have ever shown. Each gap must also raise the peak, which then never returns to the wall time |
| The gap ends a fixed margin above the partition's clock | The restart after a cold snapshot gives the lost history the same margin. A snapshot from before the clocks' jump is far below it |
| The gap has no end, and does not advance the clock | Each new coordinator would compare from its start again, until that expires and counts as a loss. Every new piece would lie inside it |
| The reader sends the wall time at which it read its position | The clocks are set back in just this case, so that time can follow the gap's |

**Tests.** `TestArchiveHasOneHistoryAfterRollbackOfOnePartition` in `e2e` had expected the mixed rows before the fix. Two variants roll back to the previous generation, and to different instants; all three fail without the gaps. `TestRestartsUnderLoadStartNoBaseCopy` guards against false alarms. `TestClockGapSeeds` checks both positions after further leader changes, and has three planted bugs. The new copy of a shard has no test.
