# A removed replica stopped a resumed partition

- **Found by:** a model tester, in 3 of 3 runs, as a regression of the [history in the resumed descriptor](old-disks-from-before-resumption-lose-commits.md).
- **Symptom:** A replica was moved away while its node was down. The partition lost all its disks, that node started, and the partition resumed empty. All nodes then reported different commits, and `partition recover` did not end.
- **Cause:** The removed replica had a history point that the empty state lacked, so it seemed to have served after the resumption.
- **Fix:** The command passes the points of every replica that it has surveyed, and the resumed descriptor lists them too.
- **Later:** Such a replica [became the source](recover-deletes-rows-of-removed-replica.md), so the partition of the test no longer resumes empty.
- **Test:** `TestRemovedReplicaDoesNotStopResumedPartition` failed without the fix. The reproduction passes. Since the later change, only `TestResumedDescriptorHasHistoryNoncesOfAllSurveyedReplicas` fails if the command omits the points.
