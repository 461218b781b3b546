# An interrupted recovery left keys without a partition

**Found by** a model tester, on real processes.

**Symptom.** The nodes knew a parent's range after a split, but not the child. `partition recover --accept-loss` was interrupted between the two halves. No later run created the child, and every request for its keys timed out.

**Cause.** `addUnknownChild` planned a gap only behind a partition that was in the same plan with a loss.

**Fix.** Every gap is planned as a loss, unless a replica still holds its keys and can get the split from its log. That also covers a parent that resumes without a loss, whose rows in the gap were deleted before. Resuming the child first was rejected, since it would not repair a cluster that has a gap already.

**Cost.** None outside the command.

**Test.** `TestRepeatedRecoveryFillsGapInKeySpace` in the simulator.
