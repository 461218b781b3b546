# Admitted payments timed out during switches in an overload

**Found by** the simulator, with other seeds than the default. `TestAdmittedPaymentsCommitDuringSwitchesInOverload` failed for
11 of 30 seeds, and `TestOverloadKeepsGoodputAndRecovers` in 8 cases of 15 seeds. Traces of single payments showed five causes, all in the client.

| Cause | Fix |
|---|---|
| A call kept the permit of a loop whose leader had moved while it waited for another loop. When its other partition moved to the first loop, over 100 such calls were sent at once, and queued for 700 ms | After a wait, a call checks all its partitions again, and waits for any loop that it lacks |
| A switch restarted the half of the timeout that a call may wait, so one started with 616 ms of its 2 s | Only the time for which the previous leader was silent is excluded |
| Up to 64 unused grants per loop were kept without a time limit, and then used together | At most 4, which is what a node grants for later calls |
| Calls that held another loop's permit were served oldest first, and occupied the loops for 700 ms after an overload | They are served in the order of the others |
| After an overload, each new call took the permit that was requested for an older one. That call became stale, which kept the order at newest first | A grant of all requested permits goes to the oldest calls |

The first test then passed for 200 seeds, and the second for 15.

**Cost.** A call that has waited looks up its partitions twice.

**Tests.** `TestPermitOfPreviousLeaderDoesNotAdmitCall`, `TestSwitchDoesNotExtendWaitForPermit` and
`TestCompleteGrantServesOldestCallAfterOverload` in `internal/router`. With 64 spare grants, one of 60 seeds of the first simulator test fails.

**Failed.** The third and fourth fixes, with room in the window for parked requests, made 34 of 60 seeds fail without the first two.

**Remaining.** At twice the capacity, the fresh calls of cross-partition payments divide between two loops, and can stay below the
threshold of a lasting overload. The stale calls then occupy the loops for seconds, and one seed of an intermediate build had a payment of 266 ms instead
of at most 250. The threshold is unchanged, and 100 seeds of that case passed afterwards.
