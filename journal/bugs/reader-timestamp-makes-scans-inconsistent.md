# A reader could move a partition's clock 99 years ahead

Found by a model tester, on real processes.

**Symptom.** After a hand-written snapshot read, commit timestamps were in the next century, and about 250 of 2,000 scans had a credit without its earlier debit.

**Cause.** A snapshot read advanced the clock to any timestamp within 100 years, since that may be the clock of a skewed partition.

**Fix.** [Cuts](backup-has-credit-without-earlier-debit.md) keep scans consistent whatever the clocks. At format version 3, a leader also refuses a timestamp that is over a second ahead, retryably, until another partition has reported such a clock. A smaller fixed bound was rejected, because snapshots must open under any skew. The purge summary's clock arrives too late for a scan.

**Cost.** With over a second of skew, a snapshot of a format-1 client causes a query to every partition, and takes a retry. Before format version 3 is active, the bug remains.

**Test.** `TestReadAdvancesClockOnlyToThatOfAnotherPartition` in `internal/txn`.
