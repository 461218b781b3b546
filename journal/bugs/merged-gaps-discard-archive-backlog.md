# After 32 failovers, an archive could discard its backlog

**Found by** reading, and by a model tester on real processes, with 34 failovers while S3 was down.

**Symptom.** A partition keeps 32 gaps, and the oldest absorbed its successor. Gaps were never deleted, so that one reached back to the partition's first failover. An archive that was 32 failovers behind, as in an outage of its destination beside a failing node, compared its history from there. That start had expired or preceded the generation, so it replaced its feed, and the outage's commits never became restorable. No wrong row resulted.

**Fix.** Gaps below the trimmed changes are deleted, and the two with the shortest common span merge. Only [restarts](surviving-replica-hides-rollback-from-archive.md) log gaps now.

**Cost.** None.

**Test.** `TestBurstOfGapsDoesNotMergeWithOldGap`.
