# Commits that delete no row use up the reserve of a full disk

- **Found by:** reading, during [the fix for refused transactions](refused-gateway-payments-exhaust-disk.md).
- **Symptom:** a commit that only reads several partitions, or deletes absent keys, was admitted on an exhausted disk, and stored about 20 bytes for the retention. Nothing bounded their number.
- **Cause:** the disk's check admitted every commit without a put, as if it freed space.
- **Fix:** on an exhausted disk, a participant reads up to 16 evenly spaced keys of the commit's deletes. If one has a row, the commit is admitted. Otherwise it takes a unit of its loop's budget, or gets `ErrDiskFull`, whose abort is temporary. Readers and deletes have 16,384 units each per retention, so readers cannot block a range delete that covers an empty partition.
- **Why a budget holds now:** the withdrawn one shed aborts, which kept locks on healthy partitions. This one refuses a commit exactly as a put is refused, and every abort is still logged.
- **Rejected:** refusing all such commits at once stops a range delete as soon as it has emptied one partition. Deleting their outcomes with the abort fence would report a commit as aborted. A third disk state would be misread by format version 4.
- **Cost:** on an exhausted disk, a busy application's recorded readers fail within seconds, where they used to succeed. So does a transaction that reads such a partition and writes healthy ones. A commit of more than 16 keys, few of which exist, can count as deleting none. Each commit of deletes there reads at least one row.
- **Measured:** one real node with 60 MiB free of 800 admitted 16,384 readers and 16,384 deletes of an absent key, and refused the next of each. 1,000 deletes of rows then committed, and so did a range delete whose empty partition was on the other loop (1 run). Once the deletes of a loop have used their budget, a range delete must leave out its empty partitions.
- **Still open:** before format version 5, a refusal stores as much as the commit, so nothing is refused (`TestKnownIssueCommitsWithoutWritesAreStoredWithoutBoundBeforeFormatVersion5`). A transaction that has spilled is not checked; it logs at least 256 KiB per outcome, and waits for earlier deletes. A restart renews the budgets of its node.
- **Tests:** `TestReadersOfSeveralPartitionsAreBoundedOnExhaustedDisks` and `TestExhaustedDiskBoundsCommitsThatDeleteNoRow` fail without the fix. `TestDeletesOfRowsNeedNoRecordBudget` covers the recovery.
