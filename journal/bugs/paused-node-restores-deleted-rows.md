# A paused node wrote a finished range copy again

**Found by** a model tester, on real processes. The related case of a rerun was found by reading.

**Symptom.** One node paused during `backup restore --to-prefix ""`. The command moved its shard and succeeded, the application deleted restored rows, and the resumed node inserted them again. Likewise, a commit of a killed or canceled command could land after the rerun had checked the range.

**Cause.** A range copy inserts every absent row, so it is not safe to repeat late. Only timeouts and a best-effort cancellation ended it.

**Fix.** Each command registers a run in the metadata partition, which ends the runs of overlapping ranges. Each batch takes a shared lock on one reserved key, reads that its run still exists, and commits without a rebuild. The command removes its run and then locks that key exclusively, which waits for, or aborts, the batches that have passed the check. It does the same before its own check. Nodes of format version 4 ignore the run, so the command executes the copy itself until version 5 is active.

One key for all runs [blocked unrelated scans](range-copy-fence-blocks-unrelated-scans.md), so each run now has its own.

**Rejected.** A fence row among the user's keys would appear in scans, feeds and backups, and stay after a kill. Locking only the batch's own keys misses a row that the rerun's backup lacks. A locking scan of the whole range would close that, but waits for every open transaction of the application in the range.

**Cost.** Each batch of up to 512 rows has two more reads, and the last partition as a second participant. A range copy needs that partition and the metadata partition, and so the `admin` role that the manual already named. The command of format version 4 starts no run, and stays unfenced.

**Tests.** `TestPausedNodeRestoresNoRowAfterRangeCopyHasReturned` and `TestRangeCopyWaitsForCommitOfEarlierCopy` in `e2e`. Both fail without the fence.
