# Locks outlasted their transaction

**Found by** a reading of the manual, which lists these cases. No row or answer is wrong.

If a rollback was lost and its client closed, the locks stayed until they expired, because `Close` did not wait for the repeated `Release`. `Close` now runs one round of the pending releases and unpins, which takes a round trip, or a second if a partition is silent. In `TestCloseRepeatsLostRollback` the next writer waits 6 ms, and over 4 s without the fix.

An outage of 8 s after the seal of a switch did not extend a transaction's timeout, with or without a crash of the target (`TestOutageAfterSealDoesNotExtendTimeout`).

A model tester then found that `Close` missed a release which a background round had taken. It now repeats rounds until none is pending or the second has passed (`TestCloseWaitsForReleaseOfBackgroundRound`).

**What remains.** Three further cases of the manual show. No fix was tried.

| Case | Result | Expected failure |
|---|---|---|
| Idle expiry during a switch | After an outage of 10 s that follows the seal, the next writer waits another 10 s. Without the switch it waits 5 ms | `TestKnownIssueOutageDuringSwitchDelaysIdleExpiry` |
| 65,536 pending rollbacks | The client repeats the 65,536th, but not the next | `TestKnownIssueRollbackBeyondPendingLimitIsNotRepeated` |
| A late first request | After one partition's refusal, the release on another has no fence. A statement that arrives 1 s after such a release blocks a writer for 9 to 11 s | `TestKnownIssueRefusedTransactionDoesNotFenceLateStatement` and `TestKnownIssueStatementAfterUnfencedReleaseLocksUntilExpiry` |

**The last two, again.** Leases have since narrowed both. An ended transaction is not renewed, so it blocks a waiter for 1.5 s, which is within the promise (`TestStatementAfterUnfencedReleaseLocksForOneLease`). That leaves clients of format version 3, transactions without idle expiry, and renewals that merge their ranges beyond 1,024. A connection that is replaced after a cut is reset, so its kernel delivers no late statement. These fixes were designed, and not built:

| Option | Why not |
|---|---|
| Fence every unanswered first statement | It logs an entry for most refusals of transactions on several partitions, in the overload that causes them |
| Keep the statement's mailbox, and fence only if it stays unanswered | Exact, but in a long queue it fences them all as well. It does not help released clients |
| Keep ended IDs in the leader for longer | That only moves the trigger |
| Drop no release, and refuse new transactions at the limit | The limit is reached mainly while a partition's replicas are all silent. Its calls would then fail as overloaded, after 10 s of reruns |
