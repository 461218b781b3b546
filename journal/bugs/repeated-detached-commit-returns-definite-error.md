# A repeated `CommitDetached` returned an error that means "no effects"

Found by a model tester, on real processes.

**Symptom.** The repetition of a committed transaction returned a bare `ErrUnknownPartition` on a client that reached no node, and a bare `ErrClosed` on one that was closed. A unit test then also got a retryable `*OverloadedError` and an `*InvalidError` from the same place.

**Cause.** `resumeTransaction` and `RefuseDetached` returned the errors of their requests unchanged, although an earlier call may have committed the transaction.

**Fix.** For a well-formed token, both return an `*OutcomeUnknownError` unless the home has reported an outcome. A token whose range does not match the cluster is an invalid call, so its `*InvalidError` follows a durable abort. A missing route [no longer ends the call](status-expired-after-upgrade-when-nodes-unreachable.md). Successful calls cost the same.

**Test.** `TestDetachedCallThatCannotResumeHasUnknownOutcome` and `TestTokenWithUnconfirmedRangeIsAnsweredByItsHome` in `client`.
