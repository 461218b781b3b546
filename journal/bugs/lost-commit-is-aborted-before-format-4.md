# Before format version 4 was active, a fast clock made a lost commit read as `aborted`

Found by a model developer, as a remainder of the [loss counts](../loss-counts.md).

**Symptom.** A payment committed while the nodes' clocks were an hour ahead, and an accepted loss discarded its record on one partition. The other participant then logged an abort.

The seeds of the loss counts had never run at version 3. They also showed a lost commit that a resent copy executed again, which the journal had called impossible.

**Cause.** Prepare records and status queries carried loss counts only once version 4 was active. Without them, the partition compared the prepare timestamp with the time of its loss.

**Fix.** They carry the counts at every version, and all four invariants apply. A node of version 3 keeps unknown fields and ignores them. A count that an earlier leader has omitted is 0, which is stale after any loss and so yields `expired`.
A query without a count gets `aborted` from a partition with a loss only if the tag of the ID proves that the transaction began later.

**Cost.** A status query has 3 more bytes before version 4 is active, as it has afterwards. While earlier nodes lead the other participant, an abort on a partition that has had a loss can be reported as `expired`.

**What cannot be fixed.** A node of an earlier release that answers the query, or logs the outcome, runs its own comparison of clocks, and no other node takes part in that.

**Tests.** `TestLostCommitIsReportedExpiredBeforeFormatVersion4` and `TestQueryWithoutLossCountDoesNotProveAbort` fail without the fix. So do 12 of the first 30 seeds of `TestFormatVersion3LossCountSeeds`, whose scenario now passes 2,000.
