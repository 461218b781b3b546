# The log outgrew a disk of 200 MiB

- **Found by:** a model tester, with [refused gateway payments](refused-gateway-payments-exhaust-disk.md). Deletes showed it too.
- **Symptom:** A node with a full disk of 200 MiB exited with `write-ahead log: append: no space left on device`. For the tester it could not restart. In two further runs it did, and deletes then freed the space.
- **Cause:** the reserve shrinks with the disk, but three limits on its use did not:
  1. The log was truncated after 128 MiB, and had segments of 32 MiB. It was seen at 208 MiB, against a reserve of 50 MiB.
  2. Deletes waited only once two memtables of 32 MiB were unflushed.
  3. The free space was checked every 100 ms, in which writes could take the whole reserve.
- **Fix:**
  1. The checkpoint interval is at most 1/32 of the disk, and a segment at most a quarter of that, but at least 1 MiB. Recovery derived a segment's minimum size from its sequence number. It now reads it from the padding of the header, and derives it only if none is recorded. The release of format version 2 checks neither the padding nor the size, so no activation is needed. In a mixed cluster, it started on such a log.
  2. On a full disk, deletes also wait while the next checkpoint is due before the current one has ended.
  3. The interval of the checks is proportional to the reserve, and at least 5 ms.
- **Measured:** writers filled a tmpfs, logged 256 MiB of deletes of absent keys, deleted all rows, and wrote again. Before, the deletes timed out on 200 MiB (2 of 2 runs). With the first two parts alone, they did in 2 of 5 runs on 100 and 200 MiB, with at most 8 MiB free. With all three, 7 of 7 runs passed, on 100 to 400 MiB, with 8 to 64 writers and one or three nodes. Free space still fell to 8 MiB in two of them.
- **Cost:** on a disk under 4 GiB, more and smaller flushes, and up to 200 checks of the free space per second. The effect on throughput was not measured.
- **Limits:** with this fix alone, deletes waited only for the leader's checkpoint, so [followers could still exit](deletes-exhaust-small-disks.md). A segment that does not fit still takes all free space for a moment. Small segments also exposed [a gap in the check for truncation](truncated-extended-segment-is-accepted.md).
- **Tests:** `TestFullDiskLogsMoreDeletesThanItsSize`, which needs root, `TestSmallSegmentsAreReadWithOtherTruncationBytes` and `TestFullDiskIsBackloggedWhileCheckpointIsBehind` fail without the fix. `TestSegmentWithoutRecordedCapacityNeedsDefaultSize`, `TestGetCheckpointBytes` and `TestGetDiskCheckInterval` cover the sizes and intervals.
