# A stale restore record let commands destroy live rows

**Found by** a model tester, on real processes.

**Symptom.** The metadata partition was resumed from a replica that had missed the end of a restore. `backup status` said `writing`, and the `backup abandon` that it advised deleted every row of the live cluster. A repeated `backup restore` overwrote the rows instead.

**Cause.** Both commands took the phase as proof that all partitions were still fenced, and a partition accepted the fence of any later run.

**Fix.** A partition without a fence refuses one that continues a restore. Such a fence is the one with a boundary time, so the check also stops released commands, and needs no new field. Once any partition has been resumed, the commands also compare the record with the fences, and ignore a record that those contradict. Repairing the record in `partition recover` was rejected, since that can be interrupted.

**Cost.** In a cluster with a resumed partition, `backup status` needs all partitions. A released `backup restore` is refused after an abandon that was interrupted while lifting, until the abandon is repeated.

**Tests.** `TestStaleRestoreRecordChangesNoRowsOfApplications` and `TestRestoreKeepsRowsOfPartitionThatHasLostItsFence` in `e2e`.
