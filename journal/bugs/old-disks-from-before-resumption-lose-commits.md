# Old disks from before a resumption lost commits silently

Found by a model tester who tried the fix of [two old disks](two-old-disks-diverge-silently.md).

**Symptom.** Two disks were copied while their nodes were the only voters. Later an operator resumed the partition from node 1, and a commit
followed. The copies then served while node 1 was down. After its return the commit stayed absent, and nothing was reported.

**Cause.** Histories are not comparable across a resumption, so the comparison was skipped. The copies adopted the resumed term from node 1,
and one of them won the next election with the superseded log.

**Fix.** A replica whose state precedes a resumption drops the messages of the new log until it has that descriptor. It then neither leads
nor campaigns, and reports a divergence in two cases:

- The descriptor lists it as a voter, although its recovery has ended without knowledge of the resumption. Only a replica with the new state is promoted.
- Its clock is above `Descriptor.resumption_clock`, so it has applied a commit after the resumption. This also covers nodes that were declared lost and started again.

Stopping whenever a superseded replica has a leader was rejected by reasoning: the survivors of an ordinary resumption have one.

**Cost.** The descriptor of a resumed partition is 11 bytes longer. A survivor waits for gossip before it gets its snapshot. A node that was declared lost and returns
stops the partition if its clock was ahead by more than the outage lasted, and it has commits that the resumed log lacks.

**Copies with slow clocks** that were no voters of the resumed partition still lost their own commits without a report. They hold what a disk that was declared lost may hold, so no rule can
stop only for them. Copies serve only after a restart, however, which logs a history point. The resumed descriptor now lists the points of the log that it continues, and a superseded
replica with another one reports a divergence.

**Cost of that.** A lost disk that is started against the manual now also stops the partition, if its voters had restarted together without the survivor. A second `partition recover --accept-loss` keeps
the resumed log (`TestLostDiskWithUnknownRestartStopsPartitionWithoutLoss`). The descriptor grows by 8 bytes for each of the last eight points, and for each one that was logged beside a learner.

**What remains.** Only the clock tells in these cases: before format version 3, for nodes that were declared lost and serve on without a restart, and for copies of all three voters
from before the last eight points.

**Tests.** `TestOldDisksFromBeforeResumptionAreReported` and `TestOldDisksWithSlowClocksAreReportedAfterResumption` fail without the fixes. `TestLostDiskWithPrefixOfResumedLogDoesNotStopPartition` checks
that a lagging replica is not reported.
