# `export-plan delete` succeeded although the snapshot stayed

Found by a model tester, on real processes.

**Symptom.** If a partition had no leader for a second, the command exited with 0, and the partition kept its overwritten rows for the plan's lifetime.

**Cause.** `CloseDetachedSnapshot` only queues the requests, which suits the gateway, and a closing client sends them for one second.

**Fix.** The command waits until each partition has acknowledged its `Unpin`.

**Test.** `TestExportPlanDeleteSucceedsOnlyOnceSnapshotIsClosed` in `e2e`.
