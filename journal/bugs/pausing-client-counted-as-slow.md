# A client whose transactions paused counted as slow, and its reruns starved

**Found by** a model tester, in the [preemption of slow clients](slow-client-wins-every-conflict.md).

**Symptom.** A `Run` body paused for 600 ms before and after its first read, on loopback. Each younger credit aborted it, and it failed after 9 attempts.

**Cause.** The node took the time since `Begin` as the transit of the first request. That includes the application's work before its first statement.

**Fix.** The first requests carry `TransactionHeader.age_us`, the time since `Begin`, and the node subtracts it. Without the field, a late arrival is no evidence. All 17 orders now commit at their first attempt.

**Cost.** A few bytes in each first request, and 8 per context. A client without the field (format version 4, or Java) is measured only by the committed outcomes of its two-partition transactions, so its slow link is detected later or never.

**Failed attempt.** With the age rounded up to milliseconds, one seed of `TestSlowClientDelaysNoOtherClientAndCommitsAfterwards` drained its backlog in 2.45 s, against a limit of 2.2 s. Its reruns were spaced by a turn time that was estimated just after the recovery. That margin is thin without this fix too: 20 seeds took 0.8 to 2.05 s. In microseconds, the five seeds with a round trip of 200 ms give the same times as before.

**Test.** `TestClientThatPausesBeforeFirstStatementKeepsItsLocks`.
