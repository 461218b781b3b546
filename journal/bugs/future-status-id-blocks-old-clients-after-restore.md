# A mistyped ID in `txn status` blocked format-1 clients after a restore

Found by a model tester, on real processes.

**Symptom.** After a status query for an ID that starts in 36 years, a backup and a restore, every commit of a format-1 client failed as expired.

**Cause.** The backup's bound on start times covered all outcomes, including the refusal that the query had logged.

**Fix.** If the latest start time is in the future, the leader reads the outcomes after its wall clock, and counts only the commits. A second maximum in the replicated state was rejected: it needs a new format, and would not cover existing data.

**Cost.** The leader reads up to 4,096 outcomes. With more from the future, it keeps the earlier bound, which is safe.

**Test.** `TestStartTimeBoundCoversOnlyCommitsFromTheFuture` in `internal/txn`.
