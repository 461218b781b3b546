# A rollback of half a payment kept the archive's digest

**Found by** a model tester, on real processes, in three of three runs.

**Symptom.** Two partitions share a shard. One is rolled back, and all its lost commits have also written the other. The archive takes no new base copy, and a restore has the lost half beside later commits.

**Cause.** The fork is checked, but a digest hashes only each commit's timestamp and ID, which the remaining half supplies.

**Fix.** A digest also has a sum of the keys' hashes. A range delete adds its start and subtracts its end, so neither the order nor a split changes the sum. The tester's script passes with it. Twenty digests of 512,394 changes, with large commits, range deletes and splits, were equal when read again.

**Cost.** One hash of each key in the log task. No release has written digests.

**Test.** `TestDigestDependsOnKeysOfCommitButNotOnItsPartitions`, whose predecessor showed equal digests.
