# A truncated extension of a log segment passed as a torn write

- **Found by:** a model tester, after [segments became smaller](log-outgrows-small-disk.md).
- **Symptom:** a node on a disk of 300 MiB acknowledged five commits of 3 MB and was killed. With its last segment truncated by 64 KiB, it started without the last commit (2 of 3 runs, twice).
- **Cause:** a group that exceeds its segment extends the file. The truncation removed the trailer, the size still exceeded the recorded capacity, and the sync marker lags by up to a second.
- **Fix:** the writer advances the marker before it acknowledges a group that ends beyond the recorded capacity. The start was then refused (5 of 5 runs). An unacknowledged extension is still dropped as a torn write.
- **Rejected:** recording the new size in the segment's header, since a torn write of that block would prevent a start.
- **Cost:** one sync of a directory for each such group. No format changed.
- **Limit:** without space or a descriptor for its empty file, the marker keeps its position.
- **Test:** `TestTruncatedExtensionIsTornOnlyBeforeItsAcknowledgement` fails without the fix.
