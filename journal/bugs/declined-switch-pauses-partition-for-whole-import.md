# A declined switch paused its partition for a whole import

**Found by** a model tester who tried the fix of [SIGTERM to a switch's target](sigterm-of-switch-target-aborts-transactions.md).

**Symptom.** The target stopped at the seal of 8,000 transactions with 400 locks each. None aborted, but puts waited for 4.9 to 7.4 s.

**Cause.** The old leader won the next election, and imported the handoff again, since only the target had prebuilt the contexts.

**Fix.** The old leader keeps its frozen contexts until the first entry of the next term. If that entry is its own and consumes its handoff, the new manager takes the contexts and the lock table as they are, without waiters and without any state that a handoff omits. If an exported context has changed since the seal, it imports as before.

Building a second copy on the old leader was rejected, since every large switch would pay for it in CPU and memory.

**Cost.** The frozen contexts stay in memory until that entry, and count against no limit once the leader has stepped down. The case in which the third voter wins is [a bug of its own](third-voter-imports-handoff-after-election.md).

**Tests.** `internal/txn/reclaim_test.go`.
