# An invalid call with an expired or foreign token reported an abort

Found by a model tester, on real processes.

**Symptom.** An invalid `Commit` or `Execute` got `INVALID_ARGUMENT`, which says that the transaction has aborted, although it had committed before the retention or in another cluster.

**Cause.** `RefuseDetached` returned the reason for the refusal after every status but `committed`.

**Fix.** It returns the reason only after `aborted`. After `expired` it returns an `*OutcomeUnknownError` with `ErrOutcomeExpired`, which is `NOT_FOUND` at the gateway. The fix has no cost.

**Test.** `TestInvalidCallOfExpiredTransactionHasUnknownOutcome` in `client`.
