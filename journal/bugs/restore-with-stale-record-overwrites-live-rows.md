# A repeated restore undid a commit after a loss of the metadata

**Found by** a model tester, at b5b7aaa.

**How it showed.** The metadata partition resumed with the record of an unfinished restore that had in fact completed. The advised rerun exited with 0, and undid a later commit in an intact range.

**Cause and fix.** Those of [the abandon with a stale record](abandon-with-stale-restore-record-deletes-live-rows.md): a partition without a fence refuses a run that relies on one.

**Test.** `TestStaleRestoreRecordChangesNoRowsOfApplications`. The reproduction passes.
