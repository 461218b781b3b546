# A killed client's locks ended one per 100 ms

**Found by** a model tester.

**Symptom.** After the kill of a client with 100 open transactions, one call waited 9 to 10.5 s instead of at most 2 s. It either read their 100 keys, or queued behind them for one key.

**Cause.** Only the timer of a queue's head tested whether a holder had lost its lease, every 100 ms and for one key. A silent waiter was first granted the lock.

**Fix.** A request tests its blockers whenever it begins to wait for a lock. A woken waiter without a lease is aborted if another request is queued behind it. The same calls now wait 1.45 to 1.54 s, which is the lease's timeout.

**Cost.** One comparison per blocker of a queue's head. A request that does not wait pays nothing.

**Tests.** `TestStatementAbortsAllSilentHoldersOfItsKeysAtOnce`, `TestSilentWaitersAreAbortedInsteadOfGranted`.
