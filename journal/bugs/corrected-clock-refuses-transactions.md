# A partition refused transactions after its clock was corrected

**Found by** a reading of the simulator's faults, which capped a clock jump at a quarter of the retention.

**How it showed.** A leader and a client were an hour ahead for longer than the retention. After their correction, every commit there ended as expired.

**Cause.** The watermark was in the future, and new IDs began below it.

**Fix.** Nodes report the highest watermark with their routes and with an expired outcome. A client that is below it continues its start times from one retention above it. The watermark is never lowered: a new ID below it looks like one whose outcome was deleted.

**Cost.** Outcomes of such IDs are kept, on all partitions, until the true time has passed them. A client that is behind by more than the retention also moves its IDs.

**What remains.** Released clients are still refused (`TestKnownIssueCorrectedClockRefusesReleasedClient`, which sends a commit with an ID from the true time). A client that is already connected learns the watermark from a refusal, so the transactions that it has begun by then end as expired. So does the first one of a client whose node has just started and has no replica of that partition.

**Tests.** `TestCorrectedClockRefusesOnlyExpiredTransactions` extends the former expected failure. `TestClockSeeds` has no cap on jumps; 4 of its 15 seeds failed while only routes carried the watermark.

**Withdrawn once.** Its larger messages made seed 1 of `TestAdmittedPaymentsCommitDuringSwitchesInOverload` fail. That test failed for 13 of 40 seeds without this fix, because of a bug in permits, so the fix landed again after that bug's.
