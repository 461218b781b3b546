# The fence of a range copy blocked unrelated scans

**Found by** a model tester, on real processes, as a regression of [the fence](paused-node-restores-deleted-rows.md).

**Symptom.** With one open transaction that had scanned to the end of the key space, `backup restore --to-prefix` waited for it, and all later scans to that end waited too. No key of the copy was involved.

**Cause.** All copies shared one fence key at the end of the applications' key space, and locked it exclusively. Every unbounded range lock covers that key.

**Fix.** Each run has its own fence key, at the start of the range that it writes. A later run must then know the keys of earlier ones, so an ended run stays in the metadata partition, marked, until some command has locked its key.

**Rejected.** A short lock timeout lets the scans pass, but the copy still waits for unrelated readers, perhaps for ever. A key of the metadata partition is outside every scan, but the client cannot include that partition in a batch's transaction, and the lock of a second transaction can expire before the batch commits.

**Cost.** One more update of the metadata partition per run. A copy still waits for a transaction that has scanned the start of its own range, or that of an earlier copy that it takes over. It no longer needs the last partition.

**Test.** `TestRangeCopyIgnoresOpenScansOutsideItsRange` in `e2e`, which fails with the shared key.
