# Large transactions starved their promotions, and a batch of Adds never committed

**Found by** a model tester.

**Symptom.** Beside eight writers of 300 KiB rows, 2,000 `Add`s to other keys ended with an unknown outcome after 20 s. The writers aborted over 1,000 times with `ErrNoCapacity`.

**Cause.** A partition promotes one entry at a time, but spills had no such limit, so the backlog grew to 1,024 transactions. The commit waited for all of them, whatever their keys, and beyond its deadline.

**Fix.** From 16 unpromoted transactions, or while a commit waits for them, spills get half the rate of promotions. A transaction outside the range of the added keys counts only for its range test. The wait ends at the lock deadline, with an abort that names the limit. Trims of undo records, which the backlog starved too, alternate with promotions.

**Rejected.** Several promotions in flight: under a pin, the leader sizes each by the rows that the previous one has left.

**Cost.** Concurrent large transactions write no faster than their rows are moved.

**Tests.** `TestUndoTrimDoesNotWaitForAllIntentResolutions`, `TestIntentResolutionsKeepUpWithConcurrentLargeTransactions`, `TestAddsIgnoreIntentBacklogOfOtherKeys` and `TestWaitForIntentBacklogEndsAtLockDeadline`.
