# The loss report called a half-lost commit from before a split `committed`

**Found by** a model tester's reading of the code. The simulator then showed it.

**Symptom.** A payment committed on one partition, a split separated its accounts, and all replicas of the upper half were lost. The report listed the payment as `committed` on its only partition, although one row was gone. The same happened if the upper half resumed from an ancestor's replica that had missed the commit. `TestAcceptedLossReportsTransactionFromBeforeSplit` even expected that state. No case was found in which this omits a payment.

**Cause.** A split leaves the records in the lower half. The report took such a record as proof that the rows exist.

**Fix.** The state is `unknown` if the participant may have held the lost range at the commit. Two things exclude that: the commit has another participant between the two, or its timestamp is above the partition's clock at its last split, which the state now records.

**Cost.** Records list no keys, so the whole commits from before the split are `unknown` too. So are later ones up to the partition's last split, and all if an earlier build has applied that split. A partition's state is 16 bytes longer.

**Tests.** `TestCommitThatPrecedesSplitOfEmptyChildIsNotReportedCommitted`, `TestReportOfEmptyGrandchildMarksOnlyParticipantThatHadItsRange` and `TestCommitThatPrecedesSplitOfChildResumedFromAncestorIsNotReportedCommitted` fail without the fix. The ledger of the random seeds now rejects a damaged transaction that is `committed` on all its partitions.
