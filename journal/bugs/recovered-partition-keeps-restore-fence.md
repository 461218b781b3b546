# A recovered partition kept the fence of a finished restore

**Found by** a model tester, at b5b7aaa.

**How it showed.** A partition resumed from a replica that had missed the end of a restore. It refused applications and backups, while `backup status` said `complete` and no command lifted the fence.

**Cause.** The commands trusted the restore record, although a recovery can turn back a partition's fence.

**Fix.** That of [the lost restore record](lost-restore-record-leaves-fences.md), which compares the record with the fences, and lets `backup abandon` lift unexplained ones. The reproduction passes with it.

**Test.** `TestFencesAreLiftedAfterLossOfRestoreRecord` covers fences without a matching record. No test has this trigger.
