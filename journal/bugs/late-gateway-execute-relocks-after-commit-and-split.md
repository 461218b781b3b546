# A late `Execute` locked a key for a committed transaction

Found by a model tester, on real processes.

**Symptom.** A copy of an `Execute` arrived after the commit and a split. It got `ALREADY_EXISTS`, but its key stayed locked until the timeout.

**Cause.** Outcomes stay with the parent, so the child opened a context. It asked the home about it, but acted only on an abort.

**Fix.** Any final or expired answer of the home ends an open context.

**Cost.** None. The next writer still waits for about a second.

**Test.** `TestIdleHolderEndsOnceItsCoordinatorHasEnded` in `internal/txn`.
