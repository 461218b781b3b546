# `txn status` freed a blocker's locks only on its home

Found by a model tester, on real processes.

**Symptom.** The status of an idle Go transaction was `aborted`, but its lock on another partition still blocked a put 27 s later.

**Cause.** The home does not know the participants of an open transaction. They asked it only about transactions without idle expiry, and the client kept renewing this one.

**Fix.** A leader asks the home about every idle holder that blocks a request.

**Cost.** One query per second for each such holder.

**Test.** `TestIdleHolderEndsOnceItsCoordinatorHasEnded` in `internal/txn`.
