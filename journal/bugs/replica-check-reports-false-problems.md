# `check replicas` reported healthy partitions as unchecked

- **Found by:** a model tester, and a lead from reading that a simulator test confirmed.
- **Symptom:** with a reader's certificate, every partition had problems. And a partition was `unchecked` if a replica's loop had 32 other checks for a second. The command runs one task per node, so in a large cluster they can collect at a slow node.
- **Cause:** every error counted as one of three attempts on the partition.
- **Fix:** a denial ends the command with that error. The node marks its refusal as a reached limit, which the checker repeats without counting. A node of format version 4 does not mark it.
- **Cost:** none.
- **Test:** `TestDeniedReplicaCheckBlamesNoPartition`, which replaces an expected failure, and `TestReplicaCheckWaitsForLoopWithTooManyChecks`.
