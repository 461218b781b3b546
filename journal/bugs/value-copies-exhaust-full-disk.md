# Compactions copied large values into the last free space

Found by a model tester, on real processes, as a gap in [an earlier fix](deletes-free-nothing-behind-large-flush-or-compaction.md).

- **Symptom:** a node had 1.6 GB of values of 8 KB, and another program filled its disk. After 60% of the rows were deleted, the blob files grew, free space stayed at 7 MiB, and writes never resumed.
- **Cause:** a compaction whose inputs overlap more than 100 blob files copies its values to new ones. The old files stay while other tables refer to them, so each successful compaction took space. Pebble runs those before any rewrite of a blob file.
- **Fix:** while space is low, the depth has no limit. Compactions then keep their references, and the rewrites free the space.
- **Cost:** scans of large values may read from more files until space is free and a later compaction has copied them.
- **Test:** `TestCompactionCopiesNoValuesWhileSpaceIsLow` fails without the fix.
