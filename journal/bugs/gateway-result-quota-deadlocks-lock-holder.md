# The quota of incomplete results deadlocked a lock's holder with its waiters

**Found by** a model tester. On one gateway connection, 48 statements each read 1 MB and waited for a lock. The holder
then read large rows, and hung until its timeout. No release had the bug.

**Cause.** The waiters held the [quota of incomplete results](incomplete-execute-results-escape-quota.md), and the
holder waited for it. The lock table does not see that wait, so no wound broke the cycle.

**Fix.** No call waits for that quota. A statement that does not fit drops its rows as they arrive, but runs to its end,
and so acquires all its locks. It then waits for the quota of complete responses and runs again, as any call does whose
response does not fit. In the reproduction the holder takes 0.1 s at most, also with 300 waiters.

**Rejected without a trial.** Revoking a reservation after 100 ms delays the holder in proportion to the number of
waiters, which read their rows again in each turn. Granting memory by age leaves unrelated younger statements behind
those that wait for a lock.

**Cost.** At the limit, a statement reads all its rows twice, instead of only the first ones. The peak in
`TestIncompleteResultsOfGatewayTakeBoundedMemory` was 346 MiB in one run; the earlier fix had measured 304 MiB.

**Test.** `TestLockHolderDoesNotWaitForResultQuotaOfItsWaiters` in `internal/server`.
