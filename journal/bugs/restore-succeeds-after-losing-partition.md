# A restore reported success after a finished range was lost

**Found by** a reading of the code, and then by a model tester on real processes.

**Symptom.** A restore had written and verified a range. `partition recover --accept-loss` resumed that partition from an earlier state, while the restore waited. It then lifted the fences and reported success, without those rows.

**Cause.** Each range was verified once, and a partition accepted any lift of the current run.

**Fix.** A fence's response has the time of the partition's last loss, which every loss changes and a split copies. The restore fences again after its pass over the rows, and repeats the pass if the set of those times has changed. It stores the set in its record and sends it with the lift, which a partition with any other loss refuses. The state is then `unknown`, from which a second restore can continue. An abandon had the same fault with deleted rows, and has the same check.

**Cost.** One more log entry per partition and restore.

**The command of format version 2** sends no such set. Refusing only the lift of the run that owns the fence was rejected: that command has already recorded the restore as complete, so its rerun would lift the fence under a later generation. It does fence before each pass over the rows, however. A partition therefore stores the time of its last loss with each fence, and refuses a lift without the set, under any generation, if another loss has followed. The lift of a run that has written nothing, or that abandons an unknown state, has no start time in its boundary and is exempt.

That command can then neither finish nor abandon the restore. The operator has a later one, which `partition recover` needs too.

**Tests.** `TestRestoreRewritesFinishedRangeThatIsLost`, `TestRestoreDoesNotLiftFenceOfRangeThatIsLostAfterVerification` and `TestReleasedRestoreDoesNotLiftFenceAfterLoss` fail without the fixes. `TestReleasedRestoreLiftsFenceThatFollowsLoss` checks that an earlier loss does not block that command.
