# An archive's task that stood still never moved

**Found by** model testers, as three bugs on real processes: one cut link to a leader, a destination that hangs on one node, and a replaced certificate authority.

**Symptom.** No later commit became restorable, and the status had no error.

**Cause.** The dispatcher moved only a task that failed or whose node was silent.

**Fix.** Tasks count their steps: events, rows, listings and bytes sent. One whose count stands still for 2.5 s, or 10 s for batch work, fails with an error in the status and moves. The timeout doubles with each stall, so any step completes in the end. A first version reset it after each object, which would have made a destination with a latency of 3 s stall before every one.

**Cost.** While a partition is down or held back by a large commit, its shard moves a few times in vain, and the status shows that error.

**Tests.** `TestArchiveTaskMovesFromNodeWhoseDestinationHangs` in `e2e`, `TestStallTimeoutDoublesUntilTaskCompletesObject` and `TestSlowDestinationStallsTaskOnlyOnce`. `TestPruningMovesFromNodeThatFailsItsTask` times out if a deletion gets only one attempt.

**A lead that did not repeat.** At 1adb5090, `archive stop` of `TestArchiveInS3` once never returned, in a `-race` build on a busy machine. Three such runs now pass, beside other clusters on three CPUs. A task without progress, or the minimum speed of an upload, would explain it, and both are fixed. The cause is not established. The command prints the last error each second.
