# Concurrent commits of deletes took the rest of a full disk

- **Found by:** a model tester, as a gap in [the fix for large deletes](large-delete-exhausts-full-disk.md).
- **Symptom:** another program left 2 MiB of a disk, and 32 callers each applied 3.5 MB of deletes on three partitions. None got `ErrDiskFull`. The node exited, or stayed at 6 MiB, also after a restart.
- **Cause:** only the spills of statements were bounded. Commit and prepare records, and the spills that precede them, were not, and the engine reports a backlog only after two memtables. Each unpromoted transaction also made later commits spill, so they outran the promotions.
- **Fix:** a commit with over 256 KiB of buffered writes counts toward the 1 MiB that a loop may spill on an exhausted disk. On a full disk, deletes also wait while four transactions of their partition are unpromoted.
- **Cost:** on an exhausted disk, an `Apply` beyond that limit fails with `ErrDiskFull`, even if it would have fitted. No format changed.
- **Failed attempts:** checking only the commits that spill left the node at 1 MiB (1 run), since the records alone took the space. Adding a checkpoint every 8 MiB left it at 7 MiB, and made small deletes several times slower (1 run each).
- **What remains:** the first is a known issue.
  - The participants below the limit still prepare a transaction that another one refuses. With 50 to 80 such calls per second, free space fell from 100 to about 10 MiB at times, and returned (2 runs). `TestKnownIssuePreparesWithoutWritesLogWithoutBound` shows such records.
  - [Deletes did not wait for followers](deletes-exhaust-small-disks.md). With 64 callers on three disks of 1,000 MiB, one node briefly had about 10 MiB (2 of 2 runs).
- **Not explained:** after another program had left 2 MiB, 32 callers with small deletes also kept a node at 7 to 15 MiB for 15 s or more, while its log grew (1 of 5 runs without this fix, 3 of 7 with it). The one run that lasted longer recovered after 35 s.
- **Tests:** `TestExhaustedDiskBoundsLargeCommitRecords` and `TestDeletesWaitForIntentResolutionsOnFullDisk` fail without the fix.

## The prepare records of refused transactions

- **Symptom:** another program left 2 MiB of 600, and 128 callers each applied 1 MB of deletes on ten partitions with one put, which was refused. Free space fell from about 75 to 8 MiB for seconds (1 run).
- **Cause:** each checkpoint flushed the prepare records. The tombstones that followed them were tiny, so no flush waited for their compaction.
- **Fix:** on an exhausted disk, a flush first compacts any stored tombstones, for at most a second if they are below 8 MiB.
- **Measured:** the lowest sample had 34 MiB free (1 run). Three such nodes of 700 MiB deleted 200,000 rows of 1 KB in 53 s, and writes resumed (1 run).
- **Cost:** up to a second per flush on an exhausted disk, which slows scattered deletes.
- **Test:** `TestFlushOnExhaustedDiskCompactsFewTombstonesFirst` fails without the fix.
