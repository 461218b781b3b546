# A concurrent delete made a limited scan wait for later partitions

Found by a model tester, on real processes.

**Symptom.** `ScanWithLimit` timed out on an unavailable partition after its last row, if one of its first rows was deleted meanwhile.

**Cause.** When the snapshot of the chosen prefix had too few rows, the scan fell back to the whole range.

**Fix.** The scan extends the prefix by the missing number of rows, and opens another snapshot. Each attempt adds a partition, so the attempts end.

**Cost.** One snapshot per extension.

**Test.** `TestLimitedScanWithDeletedRowOmitsPartitionsAfterLastRow`.
