# One large commit filled all disks, and deletes freed nothing

Found by a model tester, on real processes.

## Symptom

A transaction of 600 MB committed with 365 MiB free. Within 5 s all three disks had under 20 MiB. After all rows were deleted,
no byte returned, and every write failed.

## Cause

Promotion copied the provisional writes to the rows, and deleted them only after the last one, so a transaction needed twice its
size. Once a flush did not fit, it was repeated without end, and both jobs that compact deleted rows waited for it.

## Fix

Each promotion deletes the provisional writes that have been moved. They were hidden already, so no read and no earlier build
sees a difference. The deletion always begins at the first key of the transaction: a memtable then keeps one range deletion
instead of hundreds, and Pebble can drop whole tables without writing any. `ReclaimSpace` and `collectGarbage` wait at most 2 s
for their flush.

Pausing promotions on a full disk was rejected: the deletes of a large transaction take effect only through promotions, which
queue behind the paused one.

A memtable that does not fit, after another program has filled the disk, still holds back the deletes behind it. The reserve
file covers memtables of about 64 MiB. Beyond that, the other program has to give space back.

Pebble also makes a manual compaction wait for a flush of large values that overlaps it, and runs none while an automatic one is
due. So a compaction of level 0 that [exceeds the free space](../storage-cost.md#small-disks) remains open. Fitting it into 1 GiB
would take much smaller memtables and a shallower level 0, and a larger reserve would make existing disks count as full.
Both cases were [fixed later](deletes-free-nothing-behind-large-flush-or-compaction.md).

## Cost

One range deletion per promotion. Transactions that do not spill are not affected.

## Tests

`TestPromotionDoesNotStoreATransactionTwice` and `TestSpaceIsReclaimedWhileAFlushDoesNotFit` fail without the fix.
