# A call after `Commit` returned an error that means "no effects"

Found by a model tester, on real processes.

**Symptom.** The body of `Run` committed, then read a key and returned that call's error. `Run` returned an `*InvalidError`, although the balance had changed.

**Cause.** A commit stored the same error for later calls as a rollback.

**Fix.** Later calls return `ErrCommitted`.

**Cost.** None.

**Test.** `TestCallAfterCommitReportsTheCommit` in `client`.
