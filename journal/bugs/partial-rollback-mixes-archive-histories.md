# Open: a rollback of only some partitions mixes an archive's histories

**Found by** reading the [history check](../archive-destination-is-truth.md), and then reproduced on six real processes.

**Symptom.** The three voters of one partition return to copies of their volumes, and the metadata partition does not. The archive continues without an error. A restore has a row that the cluster lost, and also one that was committed after the rollback. The cluster never held both.

**Cause.** The history check runs when a coordinator starts, and compares only what lies above the stored progress. Here the coordinator stays, and the lost commits lie below that progress. A reader's position is only a timestamp, so the partition serves it from its new history. By the same cause, snapshots of different instants go unnoticed if no lost commit lies above the progress; that variant was not run.

**Attempt.** Each log task first compared all digests of its shard since the start of the generation. With the nodes down for 6 s, it found the rollback and took a new base copy, 2 of 2 times. With a prompt restart it missed it, 3 of 3 times: no task stalls for long enough to be started again. It would also read up to 6 hours of changes at every move of a task, against a promised lag of 10 s, and would take the feed's expiry for a gap. It was discarded.

**What stands in the way.** The nodes cannot tell such a volume from a restart, and the archive cannot tell how far back to compare. The reader must learn both from the partition, before it delivers a change of the new history. Terms do not show it, since both histories use the same ones.

**Fix to try.** The change log records the partition's clock at the start of each term, and the first clock after it. A query with a position between the two is answered with the first, and the log task then compares its digests from there, which are a few seconds' after an ordinary failover. That changes the replicated state and the feed protocol, so it needs a format version, a bound on that list under constant switches, and a planted bug in the simulator. There was no time for those.

**Test.** `TestKnownIssueArchiveMixesHistoriesAfterRollbackOfOnePartition` in `e2e` expects the mixed rows.
