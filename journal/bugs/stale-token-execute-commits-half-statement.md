# An `Execute` with a superseded token let half of a statement commit

Found by a model tester, on real processes.

**Symptom.** Two different `Execute` calls passed the same token, and `Commit` passed the second one's. All returned `OK`, but 24 of 40 payments had a debit without its credit.

**Cause.** The low bits of a sequence number are the statement's digest, and a leader refused only lower numbers. A second statement with a higher digest thus passed, and its token lacked the partitions of the first.

**Fix.** A leader aborts a context when it receives the same statement count with another digest, and refuses the request as stale. The number itself shows that the transaction is detached, so no flag in the header is needed, and released gateways are covered.

**Cost.** One comparison per request.

A caller that changes an unanswered `Execute` has [its own entry](changed-unanswered-execute.md).

**Test.** `TestSecondStatementFromOneTokenAbortsItsTransaction` in `internal/txn`.
