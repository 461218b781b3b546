# A restore reported success after a finished range was lost

**Found by** a reading of the code, and then by a model tester on real processes.

**Symptom.** A restore had written and verified a range. `partition recover --accept-loss` resumed that partition from an earlier state, while the restore waited. It then lifted the fences and reported success, without those rows.

**Cause.** Each range was verified once, and a partition accepted any lift of the current run.

**Fix.** A fence's response has the time of the partition's last loss, which every loss changes and a split copies. The restore fences again after its pass over the rows, and repeats the pass if the set of those times has changed. It stores the set in its record and sends it with the lift, which a partition with any other loss refuses. The state is then `unknown`, from which a second restore can continue. An abandon had the same fault with deleted rows, and has the same check.

**Cost.** One more log entry per partition and restore. A command of format version 2 has no such check, since its lift does not differ from that of an abandon (`TestKnownIssueReleasedRestoreLiftsFenceAfterLoss`). A partition could refuse the lift of the run that owns its fence, which was rejected by reasoning. That command has already recorded the restore as complete, so its rerun would lift the fence under a later generation, as an abandon must be able to.

**Tests.** `TestRestoreRewritesFinishedRangeThatIsLost` and `TestRestoreDoesNotLiftFenceOfRangeThatIsLostAfterVerification` fail without the fix.
