# A lost child resumed empty although a removed replica had its rows

- **Found by:** a model tester, on real processes, in 2 of 2 runs.
- **Symptom:** A node was down, its replica moved away, the partition split, and the child lost all three disks. When the node started, it deleted its replica, which had an old copy of the child's rows. The child then resumed from nothing.
- **Cause:** The removal asked only a member of the parent. The plan used a parent's replica only if the parent was in the plan too.
- **Fix:** See [split-off rows](../split-off-rows.md).
- **Tests:** `TestLostChildResumesFromRemovedReplicaOfParent`, which was an expected failure, and `TestSplitOffRowsSeeds`.
