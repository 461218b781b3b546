# Java replayed a transaction that a status query had aborted

- **Found by:** a model tester.
- **Symptom:** `txn status` answered `aborted` for 24 open Java transactions, and their leaders' node was killed. Up to 12 of them then committed under new IDs.
- **Cause:** a participant without its context answered before the home. The gateway then read the home's record, but kept `ErrContextLost` as the reason since both are retryable, and sent the cause `failover`.
- **Fix:** the gateway's forcing query states that a context is lost, and a refusal for it records that cause, also through a prepared coordinator's round. A detached transaction reports only the recorded cause. The fix is in the gateway, so it protects released Java clients.
- **The Go client** rebuilds under the same ID, so the home's record refuses its commit. `TestRebuildCommitsNoTransactionThatHasEnded` passes with and without the fix.
- **Cost:** a failover is reported as a plain abort, without a replay, if the home's leader has format version 4, or if a prepared participant forced the outcome first.
- **Test:** `TestDetachedCallReportsFailoverOnlyIfThatEndedIt` fails without the fix.
