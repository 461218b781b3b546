# Deletes freed nothing behind a flush or compaction that did not fit

**Found by** reading, as the rest of [an earlier bug](large-commit-fills-disks-beyond-deletes.md), and then reproduced on a real process.

**Symptom.** One node with memtables of 256 MiB stored 1.8 million rows of 1 KB in random order on an ext4 disk of 17 GiB. Another program then left 2 MiB free. A minute after 90% of the rows were deleted, no space had returned. Two disks that the node filled by itself did recover, one with 250 MiB to spare.

**Causes.**

- The reserve file had 96 MiB, so the memtable ahead of the deletes could not be flushed.
- Concurrent compactions took each other's space, and both failed.
- Overlapping tables chained a compaction across hundreds of megabytes. Pebble repeats a failed compaction, and runs no other meanwhile.

**Fix.**

- The reserve file grows to 32 MiB plus two memtables of the current size. While space is low it cannot grow, so new memtables have the smallest size.
- While space is low, one compaction runs at a time.
- After a compaction fails for lack of space, the tables are split at the middle of its input. Excising one unused key makes two virtual tables of each, which writes only the manifest, and changes no row or snapshot.

| Build | Runs in which writes resumed, after 50 to 90% of the rows were deleted |
|---|---|
| Before | 0 of 1 |
| The larger file | 0 of 2 |
| The file and the splits | 1 of 3 |
| The file and one compaction | 0 of 1 |
| All three | 6 of 6, within a minute of the last delete; one had memtables of 32 MiB |

**Cost.** The file of a busy node takes up to 1,056 MiB, or about 3% of a disk below 32 GiB. Writes are slower while space is low. Point reads of a split table take Pebble's slower path until it is compacted.

**Limit.** A split frees no space until both halves are compacted. If another program also takes the space of the released file, nothing can be written, as before.

**Tests.** `TestSpaceIsReclaimedIfAllTablesOverlapAndExceedFreeSpace` and `TestMemtablesGrowOnlyWhileSpaceIsNotLow` fail without their part of the fix. `TestReserveFileGrowsWithMemtables`, `TestOneCompactionRunsWhileSpaceIsLow` and `TestSplitTablesKeepRowsAndSnapshots` cover the rest.
