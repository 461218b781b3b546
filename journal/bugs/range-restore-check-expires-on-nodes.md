# The check of a large live range expired on the nodes

**Found by** a model tester, on real processes.

**Cause.** It used a plain scan, which ends after the transaction timeout of 5 minutes, at batch priority.

**Fix.** It opens a snapshot with renewal.

**Cost.** A small range now logs a snapshot too.

**Test.** `TestRangeCopyChecksForLongerThanTransactionTimeout` in `e2e`.
