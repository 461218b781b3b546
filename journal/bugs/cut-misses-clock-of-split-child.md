# A cut missed the clock of a split's child

**Found by** a model tester who tried the fix of [snapshots under clock skew](backup-has-credit-without-earlier-debit.md).

**How it showed.** A payer learned of a split outside a scan's range only during its commit, and the child's clock was ahead. The scan had a later put, but not that payment.

**Cause.** The cut read the clocks of the participants in the prepare record inside its range. That record lists the parent, and only the parent's record lists the child.

**Fix.** Each read of a clock also returns that partition's records of the writers, and the coordinator follows them until no new one appears. It follows only those transactions, so an unrelated outage does not block the snapshot.

**Cost.** While a payment is prepared on only some of its partitions, the hold lasts one more round. A snapshot of all keys needs none.

**Test.** `TestCutIncludesCommitWhoseTimestampComesFromUnlistedChild` failed before the fix. The reproduction passes.
