# Engine snapshots retained flushed memtables

- **Found by:** reading, and an engine test that reached 665 MiB with a cache of 512.
- **Cause:** a snapshot refers to the memtables of its time, since their flush includes later writes. The copy of a replica and its check keep one for minutes. A scan keeps one only for a page.
- **Fix:** those two call `Narrow` with their unread spans before each step. It copies the records of those spans from each flushed memtable, and drops the reference.
- **Rejected by reasoning:** a flush for each snapshot would write thousands of small tables while a node is replaced.
- **Limits:** a memtable of which the spans have over half is kept until the reader has passed enough of them. The copies are on the heap, outside `--cache-size`. A transfer that is stalled narrows nothing until its next chunk or its timeout.
- **Tests:** `TestNarrowedSnapshotsReleaseFlushedMemtables` fails without the fix. `TestNarrowKeepsRowsOfItsSpans` compares the rows.
