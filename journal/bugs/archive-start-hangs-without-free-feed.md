# With 64 feeds, `archive start` waited without a reason

**Found by** a model tester, as a lead, and reproduced on real processes.

**Cause.** The coordinator only logged a failure to start a generation. The status had errors only for the shards of an existing one. An unavailable partition hid in the same way.

**Fix.** `start` refuses a cluster without a free feed before it changes anything. The stored progress has the coordinator's error, or after 5 s says that it waits for a partition. Reading for the same kind showed that the deletion of old generations had no timeout and only one attempt; it now moves like the other tasks.

**Cost.** None.

**Test.** `TestArchiveReportsThatClusterHasNoFreeFeed` in `e2e`.
